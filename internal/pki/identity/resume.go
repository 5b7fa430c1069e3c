package identity

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// ticketPurpose keeps the key of tickets apart from any other use of the private key, and versions them.
const ticketPurpose = "quorvet session tickets 2"

// spentTicket is given to a connection that was itself resumed, since crypto/tls
// must give something. A usable one would let a chain of tickets outlast any
// proof of the private key, against the advice of RFC 8446, section 4.6.1.
var spentTicket = []byte{0}

// ResumingTLS is ServerTLS for a protocol that only collectors speak. A full
// handshake earns a ticket, with which a collector skips the signatures at this
// aggregator, for seven days at most. Whoever can seal a ticket can pass as any
// collector, so the key is derived from this aggregator's private key, and shared with nobody.
//
// A ticket holds the certificate, so the caller sees the same identity, and checks
// for revocation as ever. crypto/tls checks the certificate's dates again, and
// always runs a fresh key exchange, so the key opens no recorded traffic.
func (c *Credentials) ResumingTLS(protocol string) *tls.Config {
	config := c.ServerTLS(protocol)
	config.SessionTicketsDisabled = false
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		if state.DidResume {
			return spentTicket, nil
		}
		sealer, err := c.sealer()
		if err != nil {
			return nil, err
		}
		who, known := Peer(state)
		session.Extra = [][]byte{[]byte(who.Name)}
		if known {
			pin := PinOf(state.PeerCertificates[0])
			session.Extra = append(session.Extra, strconv.AppendInt(nil, Issued(state.PeerCertificates[0]), 10), strconv.AppendInt(nil, pin.Serial, 10), []byte(pin.Key))
		}
		return sealer.EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		// A resuming client never sees this aggregator's certificate, so could not tell that it has expired.
		if time.Now().After(c.Expires()) {
			return nil, nil //nolint:nilnil // That asks for a full handshake.
		}
		sealer, err := c.sealer()
		if err != nil {
			return nil, err
		}
		session, err := sealer.DecryptTicket(ticket, state)
		if session != nil && c.holdsEnded(session) {
			return nil, nil //nolint:nilnil // In a full handshake, the collector can show its new certificate.
		}
		return session, err
	}
	return config
}

// holdsEnded reads what WrapSession added. A ticket of an earlier release has only the name, and counts as the oldest.
func (c *Credentials) holdsEnded(session *tls.SessionState) bool {
	var extra [4][]byte
	copy(extra[:], session.Extra)
	issued, _ := strconv.ParseInt(string(extra[1]), 10, 64)
	serial, _ := strconv.ParseInt(string(extra[2]), 10, 64)
	return c.checkCurrent(principal.Identity{Role: principal.Collector, Name: string(extra[0])}, issued, principal.Pin{Serial: serial, Key: string(extra[3])}) != nil
}

// TicketHolder returns the collector to which this aggregator gave a ticket, or "". Tickets travel in the clear, so this proves no identity.
func (c *Credentials) TicketHolder(ticket []byte) string {
	if len(ticket) == 0 {
		return ""
	}
	sealer, err := c.sealer()
	if err != nil {
		return ""
	}
	session, _ := sealer.DecryptTicket(ticket, tls.ConnectionState{}) // It gives nil for any that is not ours.
	if session == nil || len(session.Extra) == 0 {
		return ""
	}
	return string(session.Extra[0])
}

// sealer returns a configuration that is good only for sealing and opening tickets.
func (c *Credentials) sealer() (*tls.Config, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.certificate().PrivateKey)
	if err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(ticketPurpose))
	var sealer tls.Config
	sealer.SetSessionTicketKeys([][32]byte{[32]byte(mac.Sum(nil))})
	return &sealer, nil
}
