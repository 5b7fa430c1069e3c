package identity

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// Whoever stole one aggregator's key could tell its callers that the true aggregators have been removed.
// So a caller believes a Distrust only as far as a proof bears it out. A proof is some notices, with spaces
// between them. Each is a Distrust that an aggregator or the root key has signed.

const (
	noticePurpose = "quorvet distrust 1\x00"
	// mostNotices bounds the work that a proof can cause. The cluster's own has three at most.
	mostNotices = 4
	// MaxNotice is the length of a notice with room for some hundreds of aggregators.
	MaxNotice = 8 << 10
)

type notice struct{ Signer, Distrust, Signature []byte }

// SignNotice returns an aggregator's word for a Distrust.
func (c *Credentials) SignNotice(d Distrust) (string, error) { return signNotice(c.certificate(), d) }

// SignNotice returns the root key's word for a Distrust, which needs no other.
func (a *Authority) SignNotice(d Distrust) (string, error) { return signNotice(&a.parsed, d) }

func signNotice(signer *tls.Certificate, d Distrust) (string, error) {
	signature, err := crypto.SignMessage(signer.PrivateKey.(crypto.Signer), rand.Reader, []byte(noticePurpose+d.String()), crypto.SHA256)
	if err != nil {
		return "", err
	}
	der, err := asn1.Marshal(notice{signer.Leaf.Raw, []byte(d.String()), signature})
	return tokenEncoding.EncodeToString(der), err
}

// readNotice returns who signed what. The signer is nil unless it belongs to the cluster.
func readNotice(text string, root *x509.Certificate) (*x509.Certificate, Distrust) {
	var n notice
	if der, err := tokenEncoding.DecodeString(text); err != nil || !fromDER(der, &n) {
		return nil, nil
	}
	signer, err := x509.ParseCertificate(n.Signer)
	if err != nil || !signedBy(signer, root) || signer.CheckSignature(x509.ECDSAWithSHA256, append([]byte(noticePurpose), n.Distrust...), n.Signature) != nil {
		return nil, nil
	}
	return signer, ParseDistrust(string(n.Distrust))
}

// Proven returns what the root key or two aggregators have signed. Alone, an aggregator ends only its own
// older certificates. A signer that is already distrusted can only confirm that.
func Proven(proof string, root *x509.Certificate, distrusted Distrust) Distrust {
	proven, words := Distrust{}, map[int]Distrust{}
	notices := strings.Fields(proof)
	for _, text := range notices[:min(len(notices), mostNotices)] {
		signer, word := readNotice(text, root)
		if signer == nil {
			continue
		}
		if signer.Equal(root) {
			proven = proven.With(word)
		} else if who, _ := subject(signer); who.Role == principal.Aggregator {
			own, _ := strconv.Atoi(who.Name) // The authority names every aggregator by its index.
			if distrusted.Check(signer, "") != nil {
				word = word.Within(Distrust{own: distrusted[own]})
			}
			proven = proven.With(word.Within(Distrust{own: Issued(signer)}))
			for other, theirs := range words {
				if other != own {
					proven = proven.With(word.Within(theirs))
				}
			}
			words[own] = words[own].With(word)
		}
	}
	return proven
}

// Proven is the function of that name, for the holder's cluster.
func (c *Credentials) Proven(proof string, distrusted Distrust) Distrust {
	return Proven(proof, c.root, distrusted)
}

// Hear has a collector refuse what its assignment claims, as far as that is proved now or was before.
// What is no longer claimed is forgotten, since a restore can bring an aggregator back.
func (c *Credentials) Hear(claimed Distrust, proof string) {
	known := c.distrust.With(c.Told())
	if !known.Covers(claimed) {
		known = known.With(c.Proven(proof, known))
	}
	c.AlsoDistrust(claimed.Within(known), "the assignment")
}

// Told returns what a collector refuses besides what its ca.pem lists.
func (c *Credentials) Told() Distrust {
	if told := c.told.Load(); told != nil {
		return told.Distrust
	}
	return nil
}

// CheckDistrust refuses the certificate of an aggregator that a collector knows to have ended.
func (c *Credentials) CheckDistrust(server *x509.Certificate) error {
	if told := c.told.Load(); told != nil {
		if err := told.Check(server, told.source); err != nil {
			return err
		}
	}
	return c.distrust.Check(server, CAFile)
}
