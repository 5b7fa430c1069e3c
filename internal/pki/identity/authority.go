package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

const (
	day = 24 * time.Hour
	// DefaultValidity is how long a node's certificate lasts.
	DefaultValidity   = 3 * 365 * day
	authorityValidity = 30 * 365 * day
	// backdating lets a node whose clock is slow accept a new certificate.
	backdating = 30 * day
)

// KeyPair is a certificate and its private key, each in PEM.
type KeyPair struct{ Cert, Key []byte }

// Authority signs the certificates of one cluster. It is safe for concurrent use.
type Authority struct {
	KeyPair
	parsed tls.Certificate
}

// NewAuthority creates the root of trust for a cluster.
func NewAuthority(cluster string) (*Authority, error) {
	pair, err := sign(&x509.Certificate{
		Subject:               pkix.Name{Organization: []string{cluster}, CommonName: "Quorvet cluster " + cluster},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(pair)
}

// ParseAuthority returns the authority that was saved as pair.
func ParseAuthority(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Cert, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	return &Authority{pair, parsed}, nil
}

// Issue makes a new key and certificate for a node. An aggregator's is also a
// server certificate for hosts, so that ordinary HTTPS clients accept it.
func (a *Authority) Issue(id principal.Identity, validity time.Duration, hosts ...string) (KeyPair, error) {
	return a.Renew(nil, id, validity, hosts...)
}

// Issued returns when a certificate was made, in Unix seconds. That orders a node's certificates.
func Issued(cert *x509.Certificate) int64 { return cert.NotBefore.Add(backdating).Unix() }

// ParseCertificate reads the first certificate of a PEM text.
func ParseCertificate(text []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, errors.New("it holds no PEM certificate")
	}
	return x509.ParseCertificate(block.Bytes)
}

// Renew is Issue for a node that may have a certificate, in PEM. The new one is later than that, whatever the clock says.
func (a *Authority) Renew(previous []byte, id principal.Identity, validity time.Duration, hosts ...string) (KeyPair, error) {
	template := nodeTemplate(a.parsed.Leaf, id)
	if cert, err := ParseCertificate(previous); err == nil && slices.Equal(cert.Subject.Organization, template.Subject.Organization) {
		template.NotBefore = cert.NotBefore.Add(time.Second)
	}
	if id.Role == principal.Aggregator {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	addHosts(template, hosts)
	pair, err := sign(template, validity, &a.parsed)
	if err == nil {
		pair.Key, err = a.addPass(pair.Key, id)
	}
	return pair, err
}

func nodeTemplate(root *x509.Certificate, id principal.Identity) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{Organization: root.Subject.Organization, OrganizationalUnit: []string{string(id.Role)}, CommonName: id.Name},
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

// SelfSigned makes a server's certificate that belongs to no cluster, and can sign no other.
func SelfSigned(name string, hosts ...string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: name, SerialNumber: rand.Text()}, // OpenSSL looks up trusted certificates by their subject.
		BasicConstraintsValid: true,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	addHosts(template, hosts)
	return sign(template, authorityValidity, nil)
}

func addHosts(template *x509.Certificate, hosts []string) {
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// sign certifies a fresh key, by the issuer or else by itself.
func sign(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	key, keyText, err := newPrivateKey()
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	if template.NotAfter = now.Add(validity); template.NotBefore.Before(now.Add(-backdating)) {
		template.NotBefore = now.Add(-backdating)
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{Cert: certificatePEM(certDER), Key: keyText}, nil
}

// newPrivateKey returns a fresh key, and the same in PEM.
func newPrivateKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
