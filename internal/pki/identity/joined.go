package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/url"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// The root key is offline, so an aggregator signs the certificate of a collector that has joined.
// Its signature gives only the dates. The name and the key rest on the claim (join_token.go), which the
// certificate carries, and which every aggregator checks for itself. The pin says which claim is the latest.

// JoinedValidity is how long such a certificate lasts.
const JoinedValidity = 30 * day

// claimScheme is that of the URI in which a certificate carries its claim.
const claimScheme = "quorvet-claim"

// A Request asks an aggregator for a certificate. A collector that joins gives its Claim, and one that renews its Chain.
type Request struct {
	Claim []byte   `json:"claim,omitempty"`
	Chain [][]byte `json:"chain,omitempty"`
	// Proof is the key's signature on this connection, so whoever sees a request cannot repeat it.
	Proof []byte `json:"proof"`
}

// An Applicant is a collector that wants a certificate.
type Applicant struct {
	trust   *Credentials
	key     crypto.Signer
	request Request
}

// Applicant returns who asks to renew these credentials, which may have expired.
func (c *Credentials) Applicant() *Applicant {
	current := c.certificate()
	return &Applicant{trust: c, key: current.PrivateKey.(crypto.Signer), request: Request{Chain: current.Certificate}}
}

// ClientTLS is Credentials.ClientTLS, but shows no certificate.
func (a *Applicant) ClientTLS(protocol string) *tls.Config {
	config := a.trust.ClientTLS(protocol)
	config.GetClientCertificate = nil
	return config
}

// Request returns what to send on a connection.
func (a *Applicant) Request(state tls.ConnectionState) (Request, error) {
	request := a.request
	digest, err := challenge(state)
	if err == nil {
		request.Proof, err = a.key.Sign(rand.Reader, digest, crypto.SHA256)
	}
	return request, err
}

func challenge(state tls.ConnectionState) ([]byte, error) {
	return state.ExportKeyingMaterial("EXPERIMENTAL quorvet join 1", nil, sha256.Size)
}

// Accept returns the text of cert.pem and its expiry, unless an aggregator's answer is of no use to this applicant.
func (a *Applicant) Accept(chain [][]byte) (text []byte, expires time.Time, _ error) {
	claim, err := a.trust.verifyRawChain(chain)
	if err != nil {
		return nil, expires, err
	}
	if key, ok := claim.key.(*ecdsa.PublicKey); !ok || !key.Equal(a.key.Public()) || claim.Collector != a.trust.id.Name {
		return nil, expires, errors.New("the certificate is another collector's")
	}
	leaf, _ := x509.ParseCertificate(chain[0]) // It has just been verified.
	return append(certificatePEM(chain[0]), certificatePEM(chain[1])...), leaf.NotAfter, nil
}

// VerifyRequest returns the claim of a request that came on a connection.
// If an aggregator has certified it before, issuer is that aggregator's certificate.
func (c *Credentials) VerifyRequest(request Request, state tls.ConnectionState) (claim Claim, issuer *x509.Certificate, err error) {
	if len(request.Chain) == 0 {
		claim, err = verifyClaim(request.Claim, c.root)
	} else if claim, err = c.verifyRawChain(request.Chain); err == nil {
		issuer, err = x509.ParseCertificate(request.Chain[1])
	}
	if err != nil {
		return Claim{}, nil, err
	}
	digest, err := challenge(state)
	if key, ok := claim.key.(*ecdsa.PublicKey); err != nil || !ok || !ecdsa.VerifyASN1(key, digest, request.Proof) {
		return Claim{}, nil, errors.New("the caller does not hold the key")
	}
	return claim, issuer, nil
}

// Certify has an aggregator make the chain for a claim: the collector's certificate, and then its own.
func (c *Credentials) Certify(claim Claim, now time.Time) ([][]byte, error) {
	own, template := c.certificate(), nodeTemplate(c.root, principal.Identity{Role: principal.Collector, Name: claim.Collector})
	template.NotBefore, template.NotAfter = now, now.Add(JoinedValidity)
	template.URIs = []*url.URL{{Scheme: claimScheme, Opaque: tokenEncoding.EncodeToString(claim.der)}}
	leaf, err := x509.CreateCertificate(rand.Reader, template, own.Leaf, claim.key, own.PrivateKey)
	return [][]byte{leaf, own.Leaf.Raw}, err
}

func claimIn(cert *x509.Certificate) []byte {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != claimScheme {
		return nil
	}
	der, _ := tokenEncoding.DecodeString(cert.URIs[0].Opaque) // A part of a claim does not verify.
	return der
}

// PinOf returns the pin that a certificate needs. It checks no signature.
func PinOf(cert *x509.Certificate) principal.Pin {
	var claim encodedClaim
	var grant Grant
	if der := claimIn(cert); der == nil || !fromDER(der, &claim) || !fromDER(claim.Signed.Grant, &grant) {
		return principal.Pin{}
	}
	return newPin(grant.Serial, cert.RawSubjectPublicKeyInfo)
}

func (c *Credentials) verifyRawChain(raw [][]byte) (Claim, error) {
	chain := make([]*x509.Certificate, len(raw))
	for i, der := range raw {
		var err error
		if chain[i], err = x509.ParseCertificate(der); err != nil {
			return Claim{}, err
		}
	}
	return c.verifyJoined(chain)
}

// verifyJoined checks what Certify made, whatever its dates. The aggregator may since have
// expired or been removed, which must not shut out its collectors.
func (c *Credentials) verifyJoined(chain []*x509.Certificate) (Claim, error) {
	if len(chain) < 2 {
		return Claim{}, errors.New("a collector that has joined must show both certificates of its " + CertFile)
	}
	leaf, issuer := chain[0], chain[1]
	claim, err := verifyClaim(claimIn(leaf), c.root)
	if err != nil {
		return Claim{}, err
	}
	if who, _ := subject(leaf); who != (principal.Identity{Role: principal.Collector, Name: claim.Collector}) || PinOf(leaf) != claim.pin {
		return Claim{}, errors.New("the certificate has another name or key than its join token gave")
	}
	if by, _ := subject(issuer); by.Role != principal.Aggregator || !signedBy(issuer, c.root) || !signedBy(leaf, issuer) {
		return Claim{}, errors.New("no aggregator of this cluster signed the certificate")
	}
	return claim, nil
}

func signedBy(cert, issuer *x509.Certificate) bool {
	return issuer.CheckSignature(cert.SignatureAlgorithm, cert.RawTBSCertificate, cert.Signature) == nil
}
