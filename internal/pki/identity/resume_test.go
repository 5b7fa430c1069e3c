package identity

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

// oneSession is a client's cache, whichever server it dials.
type oneSession struct{ *tls.ClientSessionState }

func (s *oneSession) Get(string) (*tls.ClientSessionState, bool) {
	return s.ClientSessionState, s.ClientSessionState != nil
}

func (s *oneSession) Put(_ string, session *tls.ClientSessionState) { s.ClientSessionState = session }

func TestWhereATicketIsGood(t *testing.T) {
	ca, collectorID := must.Get(NewAuthority("ours")), principal.Identity{Role: principal.Collector, Name: "edge"}
	issuer := node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "0"}, day)
	door := func(aggregator *Credentials, later time.Duration) *tls.Config {
		config := aggregator.ResumingTLS("p")
		config.Time = func() time.Time { return time.Now().Add(later) }
		return config
	}
	expired := &Credentials{roots: issuer.roots, current: node(ca, ca, issuer.id, -day).current}
	expired.current.PrivateKey = issuer.current.PrivateKey
	for name, c := range map[string]struct {
		validity time.Duration // of the collector's certificate
		servers  []*tls.Config // after the one that gives the ticket
		want     string
	}{
		"the same aggregator, restarted":  {day, []*tls.Config{door(issuer, 0)}, "resumed"},
		"another aggregator":              {day, []*tls.Config{door(node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "1"}, day), 0)}, "full"},
		"six days on":                     {30 * day, []*tls.Config{door(issuer, 6*day)}, "resumed"},
		"eight days on":                   {30 * day, []*tls.Config{door(issuer, 8*day)}, "full"},
		"the ticket of a resumed session": {day, []*tls.Config{door(issuer, 0), door(issuer, 0)}, "full"},
		"after a renewal":                 {day, []*tls.Config{door(node(ca, ca, issuer.id, day), 0)}, "full"},
		"a protocol of peers":             {day, []*tls.Config{issuer.ServerTLS("p")}, "full"},
		"the collector has expired":       {day, []*tls.Config{door(issuer, 2*day)}, "refused"},
		"the aggregator has expired":      {day, []*tls.Config{door(expired, 0)}, "refused"},
	} {
		client := node(ca, ca, collectorID, c.validity).ClientTLS("p")
		client.ClientSessionCache = &oneSession{}
		state, err := handshake(t, door(issuer, 0), client)
		for _, server := range c.servers {
			must.Do(err)
			state, err = handshake(t, server, client)
		}
		got := map[bool]string{true: "resumed", false: "full"}[state.DidResume]
		if who, _ := Peer(state); err != nil || who != collectorID {
			got = "refused"
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s (%v)", name, got, c.want, err)
		}
	}
}
