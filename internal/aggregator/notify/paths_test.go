package notify_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/support/must"
)

// peers are other aggregators, by id.
type peers map[uint64]*notify.Notifier

func (p peers) Paths(context.Context) map[uint64][]notify.Path {
	paths := map[uint64][]notify.Path{}
	for id, n := range p {
		paths[id] = n.Paths()
	}
	return paths
}

func (p peers) Relay(ctx context.Context, id uint64, request notify.Request) (notify.Response, error) {
	return p[id].Relay(ctx, request)
}

func TestAPageGoesOutIfAnyAggregatorCanSendIt(t *testing.T) {
	for name, own := range map[string][]string{"a cut path": {"a"}, "a wrong URL": {"wrong"}, "no URL": nil, "one URL of two": {"b"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := incidentstest.New(t)
				leader, cut := newNotifier(t, c, own...)
				for host, m := range cut {
					if host != "b" {
						m.answer(-1)
					}
				}
				first, unreachable := newNotifier(t, c, "a")
				unreachable["a"].answer(http.StatusBadGateway)
				second, managers := newNotifier(t, c, "a", "b")
				leader.Peers = peers{2: first, 3: second}
				for _, n := range []*notify.Notifier{leader, first, second} {
					c.Go(n.Probe)
				}
				c.Lead()
				c.Go(leader.Lead)
				c.Play(3, port...)
				managers["a"].expect(t, []string{critical}, critical)
				c.Must(t, acknowledgement(1))
				managers["a"].expect(t, nil, critical)
				c.Play(20)
				if managers["a"].expect(t, nil, critical); leader.Failing() || first.Paths()[0].Trouble == "" {
					t.Errorf("failing: %v, with the paths %v", leader.Failing(), first.Paths())
				}
			})
		})
	}
}

// severed is a leader's way to some managers, of which one can be cut off from it alone.
type severed struct {
	network
	host  string
	cut   *atomic.Bool
	hangs bool
}

func (s severed) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.URL.Host != s.host || !s.cut.Load():
		return s.network.RoundTrip(r)
	case s.hangs:
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

// The slower manager is no witness of so short a page.
func TestALeaderThatMustTurnToAPeerForAPagesOnlyWitnessRingsNothingAgain(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		for wait := time.Second; wait < time.Minute; wait += 6500 * time.Millisecond {
			withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
				c.stop()
				peer, _ := newNotifier(t, c.Cluster, "a", "b")
				peer.Transport = c.managers
				path := severed{c.managers, "a", new(atomic.Bool), hangs}
				c.notifier.Transport, c.notifier.Peers = path, peers{2: peer}
				c.managers["b"].with(func() { c.managers["b"].delay = 100 * time.Millisecond })
				c.failOver()
				c.Play(3)
				c.Play(1, port...)
				time.Sleep(2 * time.Second)
				c.Must(t, acknowledgement(1))
				time.AfterFunc(wait, func() { path.cut.Store(true) })
				c.Play(15, port...)
				for _, m := range c.managers {
					m.expect(t, nil, critical)
					m.expectOpen(t, warning)
				}
			})
		}
	}
}

// stalled are peers that hold the next request after stall is set, until resumed is closed.
type stalled struct {
	peers
	stall   *atomic.Bool
	resumed chan struct{}
}

func (s stalled) Relay(ctx context.Context, id uint64, request notify.Request) (notify.Response, error) {
	if !s.stall.CompareAndSwap(true, false) {
		return s.peers.Relay(ctx, id, request)
	}
	go func() {
		<-s.resumed
		_, _ = s.peers.Relay(context.WithoutCancel(ctx), id, request) // Nobody waits for the answer.
	}()
	<-ctx.Done()
	return notify.Response{}, ctx.Err()
}

func TestAlertsThatAStalledPeerRelaysLatePageNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		leader, _ := newNotifier(t, c)
		peer, managers := newNotifier(t, c, "a")
		path := stalled{peers{2: peer}, new(atomic.Bool), make(chan struct{})}
		leader.Peers = path
		c.Lead()
		c.Go(leader.Lead)
		c.Play(3, port...)
		synctest.Wait()
		path.stall.Store(true)
		c.Play(25)
		m := managers["a"]
		m.expect(t, nil, critical)
		close(path.resumed)
		m.expect(t, nil, critical)
	})
}

type transport func(*http.Request) *http.Response

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r), nil }

func TestOnlyARealSuccessCountsAsDelivered(t *testing.T) {
	for name, answer := range map[string]http.Response{
		"plain HTTP to a TLS port": {StatusCode: http.StatusBadRequest},
		"a page to sign in":        {StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/html; charset=utf-8"}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			n, _ := newNotifier(t, c, "a")
			n.Peers, n.Transport = peers{}, transport(func(*http.Request) *http.Response {
				response := answer
				response.Body = io.NopCloser(strings.NewReader(""))
				return &response
			})
			c.Lead()
			c.Go(n.Lead)
			if c.Play(2, port...); !n.Failing() {
				t.Errorf("%s counts as delivered", name)
			}
		})
	}
}

// A firewall forgets a connection without a word, and new ones work.
func TestAConnectionThatHasDiedIsNotUsedAgain(t *testing.T) {
	first, giveUp := context.WithCancel(t.Context())
	var once sync.Once
	var dead string
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		once.Do(func() {
			dead = r.RemoteAddr
			giveUp()
			<-r.Context().Done()
		})
		if r.RemoteAddr == dead {
			w.WriteHeader(http.StatusGatewayTimeout)
		}
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	transport := notify.NewTransport()
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	n := &notify.Notifier{Targets: make([]notify.Target, 1), Transport: transport}
	must.Do(n.Targets[0].UnmarshalText([]byte(server.URL)))
	request := notify.Request{URL: n.Paths()[0].URL, Method: http.MethodPost, Path: "alerts", Asked: time.Now()}
	if _, err := n.Relay(first, request); err == nil {
		t.Fatal("the first request was answered")
	}
	if response, err := n.Relay(t.Context(), request); err != nil || response.Status != http.StatusOK {
		t.Fatalf("%+v, %v", response, err)
	}
}

// A plain close would leave what is unsent with the kernel, to arrive whenever the path is back.
func TestARequestThatIsGivenUpIsResetAndNotSentOn(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	n := &notify.Notifier{Targets: make([]notify.Target, 1), Transport: notify.NewTransport()}
	must.Do(n.Targets[0].UnmarshalText([]byte("http://" + listener.Addr().String())))
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go n.Relay(ctx, notify.Request{URL: n.Paths()[0].URL, Method: http.MethodPost, Path: "alerts", Asked: time.Now()}) //nolint:errcheck // It is given up.
	conn := must.Get(listener.Accept())
	defer conn.Close()
	must.Get(conn.Read(make([]byte, 1)))
	giveUp()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with the error %v", err)
	}
}

func TestASlowAlertmanagerStillGetsAnAcknowledgement(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		m.with(func() { m.delay = 3 * time.Second })
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		c.Play(3, port...)
		m.expect(t, nil, critical)
	})
}

func TestACrashThatOnlyAnotherURLSeesLeavesNoPageOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		leader, managers := newNotifier(t, c, "a")
		lender, _ := newNotifier(t, c, "alias")
		m := managers["a"]
		var cut atomic.Bool
		lender.Transport, leader.Peers = network{"alias": m}, peers{2: lender}
		leader.Transport = transport(func(r *http.Request) *http.Response {
			if cut.Load() {
				return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}
			}
			return must.Get(managers.RoundTrip(r))
		})
		c.Lead()
		c.Go(leader.Lead)
		c.Play(3, port...)
		cut.Store(true)
		m.crash()
		c.Must(t, acknowledgement(1))
		c.Play(4, port...)
		m.expectOpen(t, warning)
		c.Play(20)
		m.expectOpen(t)
	})
}

func TestPagesEndThoughOneAddressStandsForSeveralAlertmanagers(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		m.with(func() { m.run = "" })
		c.Play(3, port...)
		c.Play(22)
		m.expect(t, nil, critical)
		m.expectOpen(t)
	})
}
