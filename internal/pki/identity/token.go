package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"strings"
	"sync"
)

// A token is a version, the role, the name and a proof of those, joined by dots. The last two are in
// unpadded URL-safe base64. The proof is an Ed25519 signature, or a MAC if the key is a shared one.
const (
	sharedToken = "qv1"
	signedToken = "qv2"
)

// As text, a key is one of these, and 32 bytes in hex.
const (
	sharedKey   = "qvkey1"   // from an earlier release: whoever can check a token can make one
	signingKey  = "qvsign2"  // the operator's
	checkingKey = "qvcheck2" // an aggregator's
)

const keySize = 32

var tokenEncoding = base64.RawURLEncoding

// ErrBadToken says that a token is not one that this cluster issued.
var ErrBadToken = errors.New("the token was not issued by this cluster")

// ErrKeyUnreadable refuses every token, since the keys that were last read may be those that were to end.
var ErrKeyUnreadable = errors.New("no token is accepted until the key file can be read")

// TokenKey checks bearer tokens, and may be able to sign them. It is safe for concurrent use.
type TokenKey struct {
	kind   string
	bytes  []byte
	public ed25519.PublicKey
	// passed has the digests of the tokens whose signatures were good, since each request checks its token again.
	passed *sync.Map
}

// NewTokenKey returns a random key that signs.
func NewTokenKey() TokenKey {
	seed := make([]byte, keySize)
	rand.Read(seed) //nolint:errcheck // It never fails.
	return newKey(signingKey, seed)
}

// NewSharedTokenKey returns a random key of the kind that earlier releases made.
func NewSharedTokenKey() TokenKey { return newKey(sharedKey, NewTokenKey().bytes) }

func newKey(kind string, bytes []byte) TokenKey {
	k := TokenKey{kind: kind, bytes: bytes, passed: new(sync.Map)}
	switch kind {
	case signingKey:
		k.public = ed25519.NewKeyFromSeed(bytes).Public().(ed25519.PublicKey)
	case checkingKey:
		k.public = bytes
	}
	return k
}

// ParseTokenKey reads what Text wrote.
func ParseTokenKey(text string) (_ TokenKey, ok bool) {
	kind, digits, _ := strings.Cut(text, ":")
	bytes, err := hex.DecodeString(digits)
	if err != nil || len(bytes) != keySize || kind != sharedKey && kind != signingKey && kind != checkingKey {
		return TokenKey{}, false
	}
	return newKey(kind, bytes), true
}

// Text returns the key as a row of a file.
func (k TokenKey) Text() string { return k.kind + ":" + hex.EncodeToString(k.bytes) }

// ForChecking returns the least that checks this key's tokens.
func (k TokenKey) ForChecking() TokenKey {
	if k.kind == signingKey {
		return newKey(checkingKey, k.public)
	}
	return k
}

// Signs reports whether the key can make tokens.
func (k TokenKey) Signs() bool { return k.kind != checkingKey }

// Fingerprint tells keys apart, and gives nothing of them away.
func (k TokenKey) Fingerprint() string {
	sum := sha256.Sum256(append([]byte("fingerprint"), k.ForChecking().bytes...))
	return tokenEncoding.EncodeToString(sum[:8])
}

func (k TokenKey) claim(id Identity) string {
	version := signedToken
	if k.kind == sharedKey {
		version = sharedToken
	}
	return version + "." + string(id.Role) + "." + tokenEncoding.EncodeToString([]byte(id.Name))
}

// Issue returns the token of a reader or operator. No cluster accepts it unless the key Signs.
func (k TokenKey) Issue(id Identity) string {
	claim := k.claim(id)
	var proof []byte
	switch k.kind {
	case sharedKey:
		mac := hmac.New(sha256.New, k.bytes)
		mac.Write([]byte(claim))
		proof = mac.Sum(nil)
	case signingKey:
		proof = ed25519.Sign(ed25519.NewKeyFromSeed(k.bytes), []byte(claim))
	}
	return claim + "." + tokenEncoding.EncodeToString(proof)
}

// Verify returns whom a token was issued to. Whether it has since been revoked
// is for the caller to check.
func (k TokenKey) Verify(token string) (Identity, error) {
	parts := strings.SplitN(token, ".", 4)
	if len(parts) != 4 {
		return Identity{}, ErrBadToken
	}
	if parts[0] != sharedToken && parts[0] != signedToken {
		return Identity{}, errors.New("the token has a format version that this build does not know")
	}
	name, err := tokenEncoding.DecodeString(parts[2])
	id := Identity{Role(parts[1]), string(name)}
	if err != nil || (id.Role != Reader && id.Role != Operator) || !k.proves(token, id, parts[3]) {
		return Identity{}, ErrBadToken
	}
	return id, nil
}

func (k TokenKey) proves(token string, id Identity, proof string) bool {
	if k.kind == sharedKey {
		return hmac.Equal([]byte(token), []byte(k.Issue(id)))
	}
	digest := sha256.Sum256([]byte(token))
	if _, passed := k.passed.Load(digest); passed {
		return true
	}
	// A token has one spelling, so its holder cannot fill passed.
	claim := k.claim(id)
	signature, _ := tokenEncoding.DecodeString(proof)
	if token != claim+"."+tokenEncoding.EncodeToString(signature) || !ed25519.Verify(k.public, []byte(claim), signature) {
		return false
	}
	k.passed.Store(digest, true)
	return true
}
