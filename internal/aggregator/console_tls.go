package aggregator

import (
	"crypto/tls"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

// The operator's own certificate goes by the host name that a client asks for. A name in the cluster's certificate
// always gets that one, since curl, Prometheus and collectors that report in JSON look just like browsers.

// consoleTLS returns the configuration for a client that asks for the operator's certificate, or nil.
func (s *node) consoleTLS(hello *tls.ClientHelloInfo) *tls.Config {
	if s.ConsoleCertificate == nil || hello.ServerName == "" || slices.Contains(hello.SupportedProtos, identity.ClientHint) || !s.isSpareName(hello.ServerName) {
		return nil
	}
	own := s.ConsoleCertificate.Certificate()
	if own.Leaf.VerifyHostname(hello.ServerName) != nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{"h2", "http/1.1"}, Certificates: []tls.Certificate{*own}, SessionTicketsDisabled: true}
}

func (c *Config) isSpareName(host string) bool {
	return c.Folder.Credentials.Leaf().VerifyHostname(host) != nil
}

// checkConsoleCertificate refuses one that nobody would ever be shown.
func (c *Config) checkConsoleCertificate() error {
	if c.ConsoleCertificate == nil || slices.ContainsFunc(c.ConsoleCertificate.Certificate().Leaf.DNSNames, c.isSpareName) {
		return nil
	}
	return fmt.Errorf("the console's certificate needs a DNS name of its own: IP addresses and %q keep the cluster's certificate, which collectors expect", c.Folder.Credentials.Leaf().DNSNames)
}
