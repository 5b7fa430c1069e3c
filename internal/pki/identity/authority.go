package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"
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
func (a *Authority) Issue(id Identity, validity time.Duration, hosts ...string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{
			Organization:       a.parsed.Leaf.Subject.Organization,
			OrganizationalUnit: []string{string(id.Role)},
			CommonName:         id.Name,
		},
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Role == Aggregator {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return sign(template, validity, &a.parsed)
}

// sign certifies a fresh key, by the issuer or else by itself.
func sign(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(validity)
	certDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		Cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		Key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
