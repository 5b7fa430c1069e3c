package kafka

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"testing"
)

// toServer connects to a server of the test's own, whatever the address.
func toServer(server *httptest.Server) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
}

func TestOnlyLoopbackIsUnencryptedByDefault(t *testing.T) {
	plain := httptest.NewServer(nil)
	defer plain.Close()
	for address, local := range map[string]bool{"127.0.0.1:1": true, "[::1]:1": true, "localhost:1": true, "192.0.2.1:1": false, "localhost.example.com:1": false} {
		for encrypt, want := range map[Encryption]bool{BeyondLoopback: local, Always: false, Never: true} {
			conn, err := Config{Encrypt: encrypt, Dial: toServer(plain)}.dial(t.Context(), "tcp", address)
			if err == nil {
				_ = conn.Close()
			}
			if (err == nil) != want {
				t.Errorf("%s with encryption %d: %v", address, encrypt, err)
			}
		}
	}
}

func TestANewAuthorityNeedsNoRestart(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	trusted := x509.NewCertPool()
	config := Config{Dial: toServer(server), TLS: func() (*tls.Config, error) { return &tls.Config{RootCAs: trusted.Clone()}, nil }}
	if _, err := config.dial(t.Context(), "tcp", "example.com:1"); err == nil {
		t.Fatal("it trusted an unknown authority")
	}
	trusted.AddCert(server.Certificate())
	conn, err := config.dial(t.Context(), "tcp", "example.com:1")
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}
