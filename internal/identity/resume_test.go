package identity

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/must"
)

// oneSession is a client's cache, whichever server it dials.
type oneSession struct{ *tls.ClientSessionState }

func (s *oneSession) Get(string) (*tls.ClientSessionState, bool) {
	return s.ClientSessionState, s.ClientSessionState != nil
}

func (s *oneSession) Put(_ string, session *tls.ClientSessionState) { s.ClientSessionState = session }

func TestWhereATicketIsGood(t *testing.T) {
	ca, key, collectorID := must.Get(NewAuthority("ours")), NewTokenKey(), Identity{Collector, "edge"}
	door := func(name string, validity time.Duration, key TokenKey, later time.Duration) *tls.Config {
		config := node(ca, ca, Identity{Aggregator, name}, validity).ResumingTLS("p", func() TokenKey { return key })
		config.Time = func() time.Time { return time.Now().Add(later) }
		return config
	}
	other := door("1", day, key, 0)
	for name, c := range map[string]struct {
		validity time.Duration // of the collector's certificate
		servers  []*tls.Config // after the one that gives the ticket
		want     string
	}{
		"another aggregator":                     {day, []*tls.Config{other}, "resumed"},
		"six days on":                            {30 * day, []*tls.Config{door("1", day, key, 6*day)}, "resumed"},
		"eight days on":                          {30 * day, []*tls.Config{door("1", day, key, 8*day)}, "full"},
		"the ticket of a resumed session":        {day, []*tls.Config{other, other}, "full"},
		"after a change of key":                  {day, []*tls.Config{door("1", day, NewTokenKey(), 0)}, "full"},
		"a protocol of peers, or an older build": {day, []*tls.Config{node(ca, ca, Identity{Aggregator, "1"}, day).ServerTLS("p")}, "full"},
		"the collector has expired":              {day, []*tls.Config{door("1", day, key, 2*day)}, "refused"},
		"the aggregator has expired":             {day, []*tls.Config{door("1", -day, key, 0)}, "refused"},
	} {
		client := node(ca, ca, collectorID, c.validity).ClientTLS("p")
		client.ClientSessionCache = &oneSession{}
		state, err := handshake(t, door("0", day, key, 0), client)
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
