// Package identity says who is calling: nodes by their certificates, people
// and programs by their bearer tokens.
package identity

import (
	"crypto/tls"
	"crypto/x509"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// Peer returns the node at the other end of a connection that was made with
// ServerTLS or ClientTLS, if it presented a certificate.
func Peer(state tls.ConnectionState) (principal.Identity, bool) {
	if len(state.PeerCertificates) == 0 {
		return principal.Identity{}, false
	}
	return subject(state.PeerCertificates[0])
}

// subject reads the role from a certificate's unit and the name from its common name.
func subject(cert *x509.Certificate) (principal.Identity, bool) {
	units := cert.Subject.OrganizationalUnit
	if len(units) != 1 || (principal.Role(units[0]) != principal.Collector && principal.Role(units[0]) != principal.Aggregator) {
		return principal.Identity{}, false
	}
	return principal.Identity{Role: principal.Role(units[0]), Name: cert.Subject.CommonName}, true
}
