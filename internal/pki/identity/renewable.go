package identity

import (
	"bytes"
	"crypto/tls"
	"errors"
	"os"
	"sync"
)

// ClientHint, among a client's ALPN names, asks for the cluster's certificate even under the console's own name.
const ClientHint = "quorvet-client"

// Renewable is a certificate from outside the cluster, whose files may be replaced while it is in use.
type Renewable struct {
	certPath, keyPath string

	mu      sync.Mutex
	read    KeyPair // what the files last held, usable or not
	current *tls.Certificate
}

// LoadRenewable reads a certificate and its key, each in PEM.
func LoadRenewable(certPath, keyPath string) (*Renewable, error) {
	r := &Renewable{certPath: certPath, keyPath: keyPath}
	return r, r.reload()
}

// Certificate returns the newest usable one. Files that are half copied leave the old one in use.
func (r *Renewable) Certificate() *tls.Certificate {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = r.reload()
	return r.current
}

func (r *Renewable) reload() error {
	cert, certErr := os.ReadFile(r.certPath)
	key, keyErr := os.ReadFile(r.keyPath)
	if err := errors.Join(certErr, keyErr); err != nil || r.current != nil && bytes.Equal(cert, r.read.Cert) && bytes.Equal(key, r.read.Key) {
		return err
	}
	r.read = KeyPair{Cert: cert, Key: key}
	pair, err := tls.X509KeyPair(cert, key)
	if err == nil {
		r.current = &pair
	}
	return err
}
