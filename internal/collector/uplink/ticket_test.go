package uplink

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// issueTickets has the aggregators give and take tickets, and counts their full handshakes.
func (c *cluster) issueTickets(full *int) {
	for _, config := range c.tls {
		config.SessionTicketsDisabled = false
		config.ClientAuth = tls.RequestClientCert // So that a ticket follows the handshake, as a real one does.
		config.SetSessionTicketKeys([][32]byte{{1}})
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if !state.DidResume {
				c.locked(func() { *full++ })
			}
			return nil
		}
	}
}

func TestEachAggregatorsTicketIsKeptAndKeptFresh(t *testing.T) {
	lengthy.Test(t)
	full := 0
	prepare := func(c *cluster) {
		c.issueTickets(&full)
		c.nodes["d"].down, c.nodes["e"].down = true, true // The first seed is drawn at random, and would give a ticket too.
	}
	scenario(t, prepare, func(t *testing.T, c *cluster) {
		want := func(least, most int) {
			t.Helper()
			c.locked(func() {
				if full < least || full > most {
					t.Errorf("%d full handshakes, want %d to %d", full, least, most)
				}
				full = 0
			})
		}
		want(3, 3)
		c.locked(func() { c.nodes["d"].starting, c.nodes["d"].down, c.nodes["e"].down = true, false, false })
		c.kill("a")
		time.Sleep(time.Minute)
		c.wantLinks("bce")
		c.locked(func() { c.nodes["a"].down = false })
		time.Sleep(time.Minute)
		want(1, 1) // Only e is new.

		time.Sleep(2*ticketAge + time.Minute)
		c.wantLinks("abc")
		want(3, 6)

		c.certificate.Store(&tls.Certificate{}) // A renewal.
		c.kill("a")
		time.Sleep(time.Minute)
		want(1, 1)
	})
}
