package listener

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALongChainOfCertificatesIsRefusedUnchecked(t *testing.T) {
	p := newPorch(t, nil, nil)
	for copies, welcome := range map[int]bool{2: true, 100: false} {
		config := p.collector.ClientTLS(wire.ReportProtocol)
		chain := *must.Get(config.GetClientCertificate(nil))
		chain.Certificate = slices.Repeat(chain.Certificate, copies)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &chain, nil }
		conn := tls.Client(p.dial(), config)
		if _, err := io.ReadFull(conn, make([]byte, 1)); (err == nil) != welcome {
			t.Errorf("a chain of %d: %v", copies, err)
		}
		conn.Close()
	}
}

// answering returns a handshake that has begun in a lane, and whose client has sent a byte of its answer.
func answering(g *connections, in, slow *lane, host byte) *conn {
	c := visitor(g, host)
	near, far := net.Pipe()
	c.Conn, c.lane, c.slow, c.handshake = far, in, slow, new(handshake)
	c.expect(finishRoom)
	go near.Write([]byte{0}) //nolint:errcheck // The test reads it.
	return c
}

func TestABurstOfFailingHandshakesLeavesTheLaneToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work = 20 * time.Millisecond
		g, ordinary, slow := newConnections(time.Second, NewSockets()), newLane(), newSlowLane()
		ordinary.finish = make(chan struct{}, 1)
		var burst sync.WaitGroup
		var worked atomic.Int64
		began := time.Now()
		for range 600 {
			burst.Go(func() {
				c := answering(g, ordinary, slow, 2)
				if _, err := c.Read(make([]byte, 1)); err == nil {
					time.Sleep(work)
					worked.Add(int64(work))
				}
				g.chargeHandshake(c.debtor, false)
				c.endTurn()
			})
		}
		synctest.Wait()
		reader := answering(g, ordinary, slow, 1)
		if _, err := reader.Read(make([]byte, 1)); err != nil || time.Since(began) > 2*credit*work {
			t.Errorf("a reader waited %v: %v", time.Since(began), err)
		}
		reader.endTurn()
		burst.Wait()
		if took, used := time.Since(began), time.Duration(worked.Load()); took > handshakeTimeout+work || used > took/3 {
			t.Errorf("the burst lasted %v, and computed for %v", took, used)
		}
		time.Sleep(longestRest)
	})
}

func TestAFirstLinkTakesTheRoomOfASpare(t *testing.T) {
	g := newConnections(time.Second, &Sockets{capacity: 100})
	next := 0
	admit := func(spare bool) (admitted int) {
		for range 100 {
			c := visitor(g, 1)
			c.spare = spare
			if next++; g.arrive(c) && g.roomForCollector(c) && g.identify(c, principal.Identity{Role: principal.Collector, Name: fmt.Sprint(next)}) {
				admitted++
			} else {
				c.Close()
			}
		}
		return admitted
	}
	if spares, firsts, later := admit(true), admit(false), admit(true); spares != 75 || firsts != 75 || later != 0 || len(g.open) != 75 {
		t.Fatalf("%d spare links, then %d first links, then %d spare links got in, and %d are open", spares, firsts, later, len(g.open))
	}
}

func TestBackgroundWorkKeepsToItsShareAndServesLightUsersFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dear, most, lasts = 90 * time.Millisecond, 100 * time.Millisecond, 2 * time.Minute
		b, end := newBackgroundBudget(), time.Now().Add(lasts)
		b.mu.Lock()
		b.cores = backgroundPerCore
		b.mu.Unlock()
		var liars sync.WaitGroup
		var worked atomic.Int64
		for range 120 {
			liars.Go(func() {
				for a := new(account); time.Now().Before(end); {
					b.run(a, most, func() {
						worked.Add(int64(dear))
						time.Sleep(dear)
					})
				}
			})
		}
		time.Sleep(lasts - longestWait)
		if began := time.Now(); !b.run(new(account), most, func() {}) || time.Since(began) > time.Second {
			t.Errorf("an honest collector waited %v", time.Since(began))
		}
		liars.Wait()
		if share := float64(worked.Load()) / float64(lasts+longestWait); share > 1.01*backgroundPerCore {
			t.Errorf("liars took %.2f of a core", share)
		}
		time.Sleep(time.Second)
	})
}

func TestOnlyAggregatorsAreUnmeteredOnAnyRoute(t *testing.T) {
	d := &server{budget: newBudget(time.Second), connections: newConnections(time.Second, NewSockets())}
	for _, role := range []principal.Role{"", principal.Collector, principal.Aggregator, "any other"} {
		who, c := principal.Identity{Role: role, Name: "0"}, visitor(d.connections, 1)
		if !d.connections.arrive(c) || !d.connections.identify(c, who) {
			t.Fatal("not admitted")
		}
		for _, route := range []Route{{}, {Role: role}} {
			if free := d.tariffOf(who, route) == nil; free != (role == principal.Aggregator) {
				t.Errorf("role %q on a route for %q: unmetered is %v", role, route.Role, free)
			}
		}
	}
}
