package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// A token is a version, the role, the name and a proof of those, joined by dots. The last two are in
// unpadded URL-safe base64. The proof is an Ed25519 signature, or a MAC if the key is a shared one.
// A token that expires has its end before the proof, in seconds since 1970.
const (
	sharedToken   = "qv1"
	signedToken   = "qv2"
	expiringToken = "qv3" // under either kind of key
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

func (k TokenKey) claim(id principal.Identity, expires time.Time) string {
	holder := string(id.Role) + "." + tokenEncoding.EncodeToString([]byte(id.Name))
	switch {
	case !expires.IsZero():
		return fmt.Sprintf("%s.%s.%d", expiringToken, holder, expires.Unix())
	case k.kind == sharedKey:
		return sharedToken + "." + holder
	}
	return signedToken + "." + holder
}

// Expiry returns when a token says that it ends, or zero if it never does. Only Verify shows that to be true.
func Expiry(token string) time.Time {
	parts := strings.SplitN(token, ".", 5)
	if len(parts) < 5 || parts[0] != expiringToken && parts[0] != sessionToken {
		return time.Time{}
	}
	seconds, _ := strconv.ParseInt(parts[3], 10, 64) // Verify refuses any other spelling.
	return time.Unix(seconds, 0).UTC()
}

// CheckExpiry refuses a token that has ended.
func CheckExpiry(token string, now time.Time) error {
	if end := Expiry(token); !end.IsZero() && !now.Before(end) {
		return fmt.Errorf("the token expired at %s", end.Format(time.RFC3339))
	}
	return nil
}

// Issue returns a token that never expires.
func (k TokenKey) Issue(id principal.Identity) string { return k.IssueUntil(id, time.Time{}) }

// IssueUntil returns a token that ends at a time, unless that is zero. No cluster accepts it unless the key Signs.
func (k TokenKey) IssueUntil(id principal.Identity, expires time.Time) string {
	claim := k.claim(id, expires)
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

// Verify returns whom a token was issued to. Whether it has since expired or been revoked
// is for the caller to check.
func (k TokenKey) Verify(token string) (principal.Identity, error) {
	parts := strings.SplitN(token, ".", 4)
	if len(parts) != 4 {
		return principal.Identity{}, ErrBadToken
	}
	if !slices.Contains([]string{sharedToken, signedToken, expiringToken}, parts[0]) {
		return principal.Identity{}, errors.New("the token has a format version that this build does not know")
	}
	name, err := tokenEncoding.DecodeString(parts[2])
	id := principal.Identity{Role: principal.Role(parts[1]), Name: string(name)}
	if err != nil || !id.Role.Includes(principal.Reader) || !k.proves(token, id) {
		return principal.Identity{}, ErrBadToken
	}
	return id, nil
}

func (k TokenKey) proves(token string, id principal.Identity) bool {
	if k.kind == sharedKey {
		return hmac.Equal([]byte(token), []byte(k.IssueUntil(id, Expiry(token))))
	}
	digest := sha256.Sum256([]byte(token))
	if _, passed := k.passed.Load(digest); passed {
		return true
	}
	// A token has one spelling, so its holder cannot fill passed.
	claim := k.claim(id, Expiry(token))
	signature, _ := tokenEncoding.DecodeString(strings.TrimPrefix(token, claim+"."))
	if token != claim+"."+tokenEncoding.EncodeToString(signature) || !ed25519.Verify(k.public, []byte(claim), signature) {
		return false
	}
	k.passed.Store(digest, true)
	return true
}
