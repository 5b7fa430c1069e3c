// Package identity says who is calling: nodes by their certificates, people
// and programs by their bearer tokens.
package identity

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// Role is what a caller may do.
type Role string

// Collectors and aggregators hold certificates; the others, tokens.
const (
	Collector  Role = "collector"
	Aggregator Role = "aggregator"
	Reader     Role = "reader"
	Responder  Role = "responder" // a reader who may also acknowledge, note and silence
	Editor     Role = "editor"    // a responder who may also edit the inventory
	Operator   Role = "operator"
)

// TokenRoles are the roles of tokens. Each may do all that those before it may.
var TokenRoles = []Role{Reader, Responder, Editor, Operator}

// Includes reports whether a token of this role may do all that one of another may.
func (r Role) Includes(other Role) bool {
	least := slices.Index(TokenRoles, other)
	return least >= 0 && slices.Index(TokenRoles, r) >= least
}

// Identity is an authenticated caller. An aggregator's name is its index.
type Identity struct {
	Role Role
	Name string
}

func (id Identity) String() string { return string(id.Role) + " " + id.Name }

// Peer returns the node at the other end of a connection that was made with
// ServerTLS or ClientTLS, if it presented a certificate.
func Peer(state tls.ConnectionState) (Identity, bool) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, false
	}
	return subject(state.PeerCertificates[0])
}

// subject reads the role from a certificate's unit and the name from its common name.
func subject(cert *x509.Certificate) (Identity, bool) {
	units := cert.Subject.OrganizationalUnit
	if len(units) != 1 || (Role(units[0]) != Collector && Role(units[0]) != Aggregator) {
		return Identity{}, false
	}
	return Identity{Role(units[0]), cert.Subject.CommonName}, true
}
