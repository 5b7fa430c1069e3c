package identity

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

// sessionToken is laid out as expiringToken. But aggregators cannot sign, so its proof is random, and the log holds its digest.
const sessionToken = "qvs1"

// NewSession returns the token of a person who has signed on. It opens nothing until its SessionKey is committed.
func NewSession(who Identity, expires time.Time) string {
	return fmt.Sprintf("%s.%s.%s.%d.%s", sessionToken, who.Role, tokenEncoding.EncodeToString([]byte(who.Name)), expires.Unix(), rand.Text())
}

// IsSession reports whether a token says that it came from NewSession.
func IsSession(token string) bool { return strings.HasPrefix(token, sessionToken+".") }

// SessionKey names a session, and gives nothing of its token away.
func SessionKey(token string) string {
	digest := sha256.Sum256([]byte(token))
	return tokenEncoding.EncodeToString(digest[:])
}

// SealWithSession encrypts a secret so that only the holder of a session's token can have it read. The log and the backups then hold no secret.
func SealWithSession(token string, secret []byte) string {
	return tokenEncoding.EncodeToString(sessionCipher(token).Seal(nil, nil, secret, nil))
}

// OpenWithSession is the inverse of SealWithSession.
func OpenWithSession(token, sealed string) ([]byte, error) {
	data, err := tokenEncoding.DecodeString(sealed)
	if err != nil {
		return nil, err
	}
	return sessionCipher(token).Open(nil, nil, data, nil)
}

func sessionCipher(token string) cipher.AEAD {
	key := sha256.Sum256([]byte("quorvet session seal 1\x00" + token))
	block, _ := aes.NewCipher(key[:])              // The size is valid.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It takes any AES.
	return aead
}
