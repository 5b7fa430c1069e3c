package listener

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A site has collectors that all dial from one address.
type site struct {
	authority *identity.Authority
	host      *simnet.Process
}

const siteAggregator = "aggregator:7400"

func onSite(t *testing.T, test func(site)) {
	synctest.Test(t, func(*testing.T) {
		network := simnet.New(simnet.Conditions{RoundTrip: 2 * time.Millisecond}, 1)
		s := site{must.Get(identity.NewAuthority("test")), network.Start("site")}
		ctx, stop := context.WithCancel(context.Background())
		admit := func(conn net.Conn, _ principal.Identity) {
			_, _ = conn.Write([]byte{1})
			conn.Close()
		}
		go Serve(ctx, network.Start("aggregator").Listen(siteAggregator), Config{
			Credentials: s.node(principal.Aggregator, "0"), Window: time.Second, Refused: func(string) {}, Logger: slog.New(slog.DiscardHandler),
			Routes: []Route{{Protocol: wire.ReportProtocol, Role: principal.Collector, Resume: true, Serve: admit}, {Protocol: "http/1.1", Serve: admit}},
		})
		test(s)
		stop()
		network.Close()
		time.Sleep(time.Minute)
	})
}

func (s site) node(role principal.Role, name string) *identity.Credentials {
	return must.Get(identity.New(must.Get(s.authority.Issue(principal.Identity{Role: role, Name: name}, time.Hour)), s.authority.Cert))
}

// firstTicket keeps the ticket of a full handshake, as a collector does.
type firstTicket struct{ session *tls.ClientSessionState }

func (f *firstTicket) Get(string) (*tls.ClientSessionState, bool) { return f.session, f.session != nil }

func (f *firstTicket) Put(_ string, session *tls.ClientSessionState) {
	if f.session == nil {
		f.session = session
	}
}

// collector returns a function that connects, and reports whether it was let in.
func (s site) collector(name string) func() bool {
	return s.caller(s.node(principal.Collector, name).ClientTLS(wire.ReportProtocol))
}

// passless is collector for one whose key has no pass, or whose program cannot offer it.
func (s site) passless(name, protocol string) func() bool {
	config := s.node(principal.Collector, name).ClientTLS(protocol)
	config.NextProtos = []string{protocol}
	return s.caller(config)
}

func (s site) caller(config *tls.Config) func() bool {
	config.ClientSessionCache = new(firstTicket)
	return func() bool {
		conn := tls.Client(must.Get(s.host.Dial(context.Background(), "tcp", siteAggregator)), config)
		defer conn.Close()
		_, err := io.ReadFull(conn, make([]byte, 1))
		return err == nil
	}
}

// flood connects until the liar's own credit, its address's and the slow lane are all used up.
func flood(liar func() bool) {
	for range 4 {
		for range 2 * slowRate {
			go liar()
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// admittedInFlood counts how many of ten attempts get in, each just behind more of the liar's.
func admittedInFlood(liar, neighbour func() bool) (admitted int) {
	flood(liar)
	for range 10 {
		for range 10 {
			go liar()
		}
		if time.Sleep(100 * time.Microsecond); neighbour() {
			admitted++
		}
	}
	return admitted
}

func TestALiarCannotKeepItsNeighboursFromReconnecting(t *testing.T) {
	onSite(t, func(s site) {
		liar, neighbour := s.passless("liar", wire.ReportProtocol), s.passless("neighbour", wire.ReportProtocol)
		if !liar() || !neighbour() {
			t.Error("the first connections failed")
		}
		if admitted := admittedInFlood(liar, neighbour); admitted != 10 {
			t.Errorf("the neighbour got in %d times of 10", admitted)
		}
	})
}

func TestALiarCannotDelayTheFirstConnectionsFromItsAddress(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, protocol := range []string{wire.ReportProtocol, "http/1.1"} {
		onSite(t, func(s site) {
			start := func(name string) func() bool { return s.caller(s.node(principal.Collector, name).ClientTLS(protocol)) }
			if admitted := admittedInFlood(start("liar"), func() bool { return start("new")() }); admitted != 10 {
				t.Errorf("%s: a collector that has just started got in %d times of 10", protocol, admitted)
			}
		})
	}
}

// Take two worlds with the same flood of hellos from one address, none with a pass or a ticket. In the first, one of them is an
// honest caller's, and in the second all are the liar's. Only a handshake tells them apart. The honest one may be any of them,
// so the first world needs every hello answered, and the second needs a bound on handshakes, or the liar stalls the windows.
func TestLimitACallerWithoutAPassSharesTheCreditOfItsAddress(t *testing.T) {
	t.Parallel()
	onSite(t, func(s site) {
		if admitted := admittedInFlood(s.passless("liar", "http/1.1"), s.passless("new", "http/1.1")); admitted >= 5 {
			t.Errorf("it got in %d times of 10, so the liar's handshakes have no bound", admitted)
		}
	})
}

func TestIdleConnectionsMakeWayForANeighbour(t *testing.T) {
	onSite(t, func(s site) {
		for range MaxUnauthenticated {
			go s.host.Dial(context.Background(), "tcp", siteAggregator) //nolint:errcheck // It ends with the network.
		}
		if time.Sleep(time.Second); !s.collector("neighbour")() {
			t.Error("it was turned away")
		}
	})
}

func FuzzOfferedTicket(f *testing.F) {
	hello := append(make([]byte, 43), 0, 0, 0, 0, 0, 10, 0, 41, 0, 6, 0, 4, 0, 2, 'o', 'k')
	if got := offeredTicket(hello); string(got) != "ok" {
		f.Errorf("got %q", got)
	}
	for size := range hello {
		f.Add(hello[:size])
	}
	f.Fuzz(func(t *testing.T, hello []byte) {
		if ticket := offeredTicket(hello); len(ticket) > 0 && len(ticket) >= len(hello) {
			t.Errorf("%d bytes gave a ticket of %d", len(hello), len(ticket))
		}
	})
}
