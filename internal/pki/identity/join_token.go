package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// Joining is a chain of two signatures:
//
//	the root key signs a grant:     "whoever holds this token's key may choose the key of collector NAME"
//	the token's key signs a claim:  "I choose this key"
//
// Only the claim is sent. The token's key stays on the collector's machine, so an aggregator that
// sees a claim in flight can drop it, but cannot put another key in it.

const (
	joinTokenPrefix = "qvjoin1."
	// These begin what is signed, so that a signature serves no other purpose.
	grantPurpose = "quorvet join grant 1\x00"
	claimPurpose = "quorvet join claim 1\x00"
)

var (
	errBadJoinToken = errors.New("the join token is cut short or damaged")
	errForeignClaim = errors.New("the join token was not made for this cluster")
)

// A Grant is what the root key has signed. Its times are in Unix microseconds.
type Grant struct {
	Collector string `asn1:"utf8"`
	// Serial is when the token was made. It orders a collector's tokens.
	Serial   int64
	Expires  int64
	TokenKey []byte
}

// signedGrant has a Grant in DER, like everything that is signed here.
type signedGrant struct{ Grant, Signature []byte }

func (s signedGrant) verify(root *x509.Certificate) (grant Grant, _ error) {
	if root.CheckSignature(x509.ECDSAWithSHA256, append([]byte(grantPurpose), s.Grant...), s.Signature) != nil ||
		!fromDER(s.Grant, &grant) || len(grant.TokenKey) != ed25519.PublicKeySize {
		return Grant{}, errForeignClaim
	}
	return grant, nil
}

// encodedToken is what follows joinTokenPrefix, in base64.
type encodedToken struct {
	Signed                    signedGrant
	Seed, Root                []byte
	Distrust, Addresses, Pass string `asn1:"utf8"`
	// Timing comes last, where 0.5.0 passes over it. Its tokens have none.
	Timing Timing `asn1:"optional"`
}

// Timing is a cluster's schedule. It is in a token so that no aggregator can write a false one into a collector's folder.
type Timing struct{ Window, Lag time.Duration }

// JoinToken makes a token that lets one machine become a collector. It is a secret until it is used.
func (a *Authority) JoinToken(collector string, serial int64, expires time.Time, addresses []string, timing Timing) (string, error) {
	public, private, _ := ed25519.GenerateKey(nil) // It never fails.
	grant, err := asn1.Marshal(Grant{collector, serial, expires.UnixMicro(), public})
	if err != nil {
		return "", err
	}
	signature, err := crypto.SignMessage(a.parsed.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(grantPurpose), grant...), crypto.SHA256)
	if err != nil {
		return "", err
	}
	pass, err := a.addPass(nil, principal.Identity{Role: principal.Collector, Name: collector})
	if err != nil {
		return "", err
	}
	der, err := asn1.Marshal(encodedToken{signedGrant{grant, signature}, private.Seed(), a.parsed.Leaf.Raw, DistrustIn(a.Cert).String(), strings.Join(addresses, " "), passIn(pass), timing})
	return joinTokenPrefix + tokenEncoding.EncodeToString(der), err
}

// A JoinToken is all that an empty folder needs to find its cluster, trust it, and be let in.
type JoinToken struct {
	Grant
	// CA is the text of ca.pem.
	CA        []byte
	Addresses []string

	encoded encodedToken
	text    string
}

// String returns the token in its one spelling, on one line.
func (t *JoinToken) String() string { return t.text }

// ParseJoinToken reads what Authority.JoinToken made.
func ParseJoinToken(text string) (*JoinToken, error) {
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), "") // So long a line is often wrapped.
	text, found := strings.CutPrefix(text, joinTokenPrefix)
	if !found {
		return nil, errors.New("that is no join token: those begin with " + joinTokenPrefix + " and come from `quorvet admin join-token`")
	}
	var e encodedToken
	der, err := tokenEncoding.DecodeString(text)
	if err != nil || !fromDER(der, &e) || len(e.Seed) != ed25519.SeedSize {
		return nil, errBadJoinToken
	}
	root, err := x509.ParseCertificate(e.Root)
	if err != nil {
		return nil, errBadJoinToken
	}
	grant, err := e.Signed.verify(root)
	if err != nil || !ed25519.PublicKey(grant.TokenKey).Equal(ed25519.NewKeyFromSeed(e.Seed).Public()) {
		return nil, errBadJoinToken
	}
	return &JoinToken{grant, ParseDistrust(e.Distrust).AddTo(certificatePEM(e.Root)), strings.Fields(e.Addresses), e, joinTokenPrefix + tokenEncoding.EncodeToString(der)}, nil
}

// Timing is zero if an earlier release made the token.
func (t *JoinToken) Timing() Timing { return t.encoded.Timing }

// NewKey returns the text of a new key.pem for the token's collector.
func (t *JoinToken) NewKey() ([]byte, error) {
	_, text, err := newPrivateKey()
	return append(text, passLabel+t.encoded.Pass+"\n"...), err
}

// Applicant returns who asks to join with this token, and a key from NewKey.
func (t *JoinToken) Applicant(keyText []byte) (*Applicant, error) {
	block, _ := pem.Decode(keyText)
	if block == nil {
		return nil, errors.New("it holds no PEM key")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, signs := parsed.(crypto.Signer)
	if !signs {
		return nil, errors.Join(errors.New("its key cannot sign"), err)
	}
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, err
	}
	trust, err := trusting(t.CA)
	if err != nil {
		return nil, err
	}
	trust.id, trust.pass = principal.Identity{Role: principal.Collector, Name: t.Collector}, t.encoded.Pass
	der, err := asn1.Marshal(encodedClaim{t.encoded.Signed, public, ed25519.Sign(ed25519.NewKeyFromSeed(t.encoded.Seed), append([]byte(claimPurpose), public...))})
	return &Applicant{trust: trust, key: key, request: Request{Claim: der}}, err
}

// IsFor reports whether the token is for the holder of some credentials, in the same cluster.
func (t *JoinToken) IsFor(c *Credentials) bool {
	_, err := t.encoded.Signed.verify(c.root)
	return err == nil && c.id == principal.Identity{Role: principal.Collector, Name: t.Collector}
}

type encodedClaim struct {
	Signed         signedGrant
	Key, Signature []byte
}

// A Claim shows that the holder of a join token chose a key.
type Claim struct {
	Grant
	key crypto.PublicKey
	pin principal.Pin
	der []byte
}

// Pin returns what the cluster records of the claim.
func (c Claim) Pin() principal.Pin { return c.pin }

func newPin(serial int64, publicKey []byte) principal.Pin {
	digest := sha256.Sum256(publicKey)
	return principal.Pin{Serial: serial, Key: tokenEncoding.EncodeToString(digest[:])}
}

func verifyClaim(der []byte, root *x509.Certificate) (Claim, error) {
	var e encodedClaim
	if !fromDER(der, &e) {
		return Claim{}, errForeignClaim
	}
	grant, err := e.Signed.verify(root)
	if err != nil {
		return Claim{}, err
	}
	if !ed25519.Verify(grant.TokenKey, append([]byte(claimPurpose), e.Key...), e.Signature) {
		return Claim{}, errors.New("the holder of the join token did not choose this key")
	}
	key, err := x509.ParsePKIXPublicKey(e.Key)
	return Claim{grant, key, newPin(grant.Serial, e.Key), der}, err
}

func fromDER(der []byte, value any) bool {
	rest, err := asn1.Unmarshal(der, value)
	return err == nil && len(rest) == 0
}
