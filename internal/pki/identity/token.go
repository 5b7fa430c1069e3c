package identity

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strings"
)

// A token is tokenVersion, the role, the name and a MAC of those, joined by
// dots. The last two are in unpadded URL-safe base64.
const tokenVersion = "qv1"

var tokenEncoding = base64.RawURLEncoding

// ErrBadToken says that a token is not one that this cluster issued.
var ErrBadToken = errors.New("the token was not issued by this cluster")

// ErrKeyUnreadable refuses every token, since the keys that were last read may be those that were to end.
var ErrKeyUnreadable = errors.New("no token is accepted until the key file can be read")

// TokenKey signs and checks bearer tokens.
type TokenKey [32]byte

// Fingerprint tells keys apart, and gives nothing of them away.
func (k TokenKey) Fingerprint() string {
	sum := sha256.Sum256(append([]byte("fingerprint"), k[:]...))
	return tokenEncoding.EncodeToString(sum[:8])
}

// NewTokenKey returns a random key.
func NewTokenKey() TokenKey {
	var key TokenKey
	rand.Read(key[:]) //nolint:errcheck // It never fails.
	return key
}

// Issue returns the token of a reader or operator.
func (k TokenKey) Issue(id Identity) string {
	claim := tokenVersion + "." + string(id.Role) + "." + tokenEncoding.EncodeToString([]byte(id.Name))
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(claim))
	return claim + "." + tokenEncoding.EncodeToString(mac.Sum(nil))
}

// Verify returns whom a token was issued to. Whether it has since been revoked
// is for the caller to check.
func (k TokenKey) Verify(token string) (Identity, error) {
	parts := strings.SplitN(token, ".", 4)
	if len(parts) != 4 {
		return Identity{}, ErrBadToken
	}
	if parts[0] != tokenVersion {
		return Identity{}, errors.New("the token has a format version that this build does not know")
	}
	name, err := tokenEncoding.DecodeString(parts[2])
	id := Identity{Role(parts[1]), string(name)}
	if err != nil || (id.Role != Reader && id.Role != Operator) || !hmac.Equal([]byte(token), []byte(k.Issue(id))) {
		return Identity{}, ErrBadToken
	}
	return id, nil
}
