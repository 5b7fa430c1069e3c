package listener

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	reportSize = 14_000
	// parseCost is what the test's server spends on each request.
	parseCost = 250 * time.Microsecond
)

// A meteredServer is a listener in memory on two cores, which counts what it lets through.
type meteredServer struct {
	socket           *Listener
	authority        *identity.Authority
	collectors       int
	busy             atomic.Bool
	frameBytes, work atomic.Int64
}

func newMeteredServer(t *testing.T) *meteredServer {
	before := runtime.GOMAXPROCS(2)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	d, web := &meteredServer{socket: NewListener(), authority: must.Get(identity.NewAuthority("test"))}, NewListener()
	server := &http.Server{ConnContext: WithConn, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, Bulk(r.Context(), r.Body)); err == nil && Spend(r.Context(), parseCost) == nil {
			d.work.Add(int64(parseCost))
		}
	})}
	go server.Serve(web) //nolint:errcheck // It ends by Close.
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() {
		stop()
		server.Close()
		time.Sleep(2 * longestWait)
	})
	go Serve(ctx, d.socket, Config{
		Credentials: d.node(principal.Aggregator), Window: 10 * time.Second, Refused: func(string) {}, Logger: slog.New(slog.DiscardHandler),
		LargestReport: func() int { return reportSize }, Busy: d.busy.Load,
		Routes: []Route{{Protocol: "http/1.1", Serve: web.Admit}, {Protocol: wire.ReportProtocol, Role: principal.Collector, Serve: d.readFrames}},
	})
	return d
}

// readFrames answers each report with a byte.
func (d *meteredServer) readFrames(conn net.Conn, _ principal.Identity) {
	defer conn.Close()
	for body, got := make([]byte, reportSize), 0; ; {
		n, err := conn.Read(body[got:])
		if d.frameBytes.Add(int64(n)); err != nil {
			return
		}
		if got = (got + n) % reportSize; got == 0 {
			_, _ = conn.Write([]byte{1})
		}
	}
}

func (d *meteredServer) node(role principal.Role) *identity.Credentials {
	d.collectors++
	who := principal.Identity{Role: role, Name: fmt.Sprint(d.collectors)}
	return must.Get(identity.New(must.Get(d.authority.Issue(who, time.Hour)), d.authority.Cert))
}

// connect returns the connection of a new collector.
func (d *meteredServer) connect(protocol string) *tls.Conn {
	near, far := net.Pipe()
	d.socket.Admit(far, principal.Identity{})
	conn := tls.Client(near, d.node(principal.Collector).ClientTLS(protocol))
	must.Do(conn.Handshake())
	return conn
}

func post(size int) []byte {
	return fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", size, bytes.Repeat([]byte{' '}, size))
}

// roundTrip returns how long a message takes to be answered.
func roundTrip(conn net.Conn, message []byte) time.Duration {
	began := time.Now()
	must.Get(conn.Write(message))
	must.Get(conn.Read(make([]byte, 1000)))
	return time.Since(began)
}

func TestLiarsShareOneBudgetOnEveryRouteAndWaitBehindHonestCollectors(t *testing.T) {
	const liars, span = 40, 100 * time.Millisecond
	for name, attack := range map[string]struct {
		protocol string
		message  []byte
		repeats  int
		// perByte is the least that a byte of these frames costs.
		perByte time.Duration
	}{
		"repeated JSON":   {protocol: "http/1.1", message: post(8000), repeats: 56},
		"repeated frames": {wire.ReportProtocol, make([]byte, reportSize), 200, bulkByteCost},
		"single bytes":    {wire.ReportProtocol, []byte{0}, reportSize, syscallCost},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newMeteredServer(t)
				link, web := d.connect(wire.ReportProtocol), d.connect("http/1.1")
				for range liars {
					conn := d.connect(attack.protocol)
					go io.Copy(io.Discard, conn) //nolint:errcheck // It ends with the listener.
					time.AfterFunc(time.Second, func() {
						for range attack.repeats {
							_, _ = conn.Write(attack.message)
						}
					})
				}
				time.Sleep(time.Second + span)
				spent := time.Duration(d.work.Load()) + time.Duration(d.frameBytes.Load())*attack.perByte
				if spent > span || spent < span/4 {
					t.Errorf("in %v the liars took %v of two cores", span, spent)
				}
				if took := roundTrip(link, make([]byte, reportSize)); took > 0 {
					t.Errorf("an honest report of the largest size waited %v", took)
				}
				if took := roundTrip(web, post(500)); took > 3*time.Millisecond {
					t.Errorf("an honest JSON report waited %v", took)
				}
			})
		})
	}
}

func TestHandshakesShareTheBudgetOnlyWhileAWindowNeedsTheProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakes = 30
		d := newMeteredServer(t)
		for _, busy := range []bool{false, true} {
			d.busy.Store(busy)
			began := time.Now()
			for range handshakes {
				d.connect("http/1.1")
			}
			if took := time.Since(began); busy != (took > handshakes*handshakeCost/2) {
				t.Errorf("busy is %v, and they took %v", busy, took)
			}
		}
	})
}

func TestALargeJSONReportIsNotChargedAsHTTP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		if took := roundTrip(newMeteredServer(t).connect("http/1.1"), post(size)); took > size*httpByteCost/5 {
			t.Errorf("it took %v", took)
		}
	})
}

func TestWorkThatOverrunsItsPriceIsChargedForThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(conn)
		b := newBudget(time.Second)
		b.mu.Lock()
		b.cores = 0.5
		b.mu.Unlock()
		c.tariff.Store(&tariff{budget: b, account: new(account), allowance: func() time.Duration { return 0 }})
		request, began := context.WithValue(t.Context(), connKey{}, c), time.Now()
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() { must.Do(Compute(request, time.Millisecond, func() { time.Sleep(5 * time.Millisecond) })) })
		}
		if callers.Wait(); time.Since(began) < 1900*time.Millisecond {
			t.Errorf("a second of work was done in %v, on half a core", time.Since(began))
		}
	})
}

func TestWorkThatNeverGetsItsTurnIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(time.Second)
		time.Sleep(time.Second)
		if first, second := b.wait(0, time.Hour), b.wait(0, 1); !first || second || len(b.queue) > 0 {
			t.Errorf("admitted %v and %v, with %d still waiting", first, second, len(b.queue))
		}
	})
}

func TestRecordsAreCountedHoweverTheyAreSplit(t *testing.T) {
	var stream []byte
	sizes := []int{0, 1, 300, 17, 16400}
	for _, size := range sizes {
		stream = append(append(stream, 23, 3, 3, byte(size>>8), byte(size)), bytes.Repeat([]byte{0xff}, size)...)
	}
	for _, step := range []int{1, 2, 7, len(stream)} {
		var counter recordCounter
		records := 0
		for at := 0; at < len(stream); at += step {
			records += counter.count(stream[at:min(at+step, len(stream))])
		}
		if records != len(sizes) {
			t.Errorf("in steps of %d: %d records", step, records)
		}
	}
}
