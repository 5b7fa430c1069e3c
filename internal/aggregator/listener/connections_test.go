package listener

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

func visitor(g *connections, host byte) *conn {
	socket, _ := net.Pipe()
	return &conn{Conn: socket, connections: g, debtor: debtor{source: netip.AddrFrom4([4]byte{127, 0, 0, host})}}
}

func TestOneAddressCannotCrowdOutOthers(t *testing.T) {
	g := newConnections(time.Second, NewSockets())
	reader := visitor(g, 1)
	g.arrive(reader)
	g.trust(reader, "ana")
	for range MaxUnauthenticated {
		g.arrive(visitor(g, 1))
	}
	if g.arrive(visitor(g, 1)) || !g.arrive(visitor(g, 2)) || g.crowd != MaxUnauthenticated {
		t.Fatalf("a full house must turn away only the crowd's address; it has %d strangers", g.crowd)
	}
	if _, open := g.open[reader]; !open {
		t.Fatal("a trusted connection was closed")
	}
	if g.closeAll(); g.crowd+len(g.open)+len(g.unauthenticated) != 0 {
		t.Fatal("something was left")
	}
}

func TestACollectorHoldsFewConnectionsAndCannotLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newConnections(10*time.Second, NewSockets())
		connect := func(name string) bool {
			c := visitor(g, 1)
			admitted := g.arrive(c) && g.identify(c, principal.Identity{Role: principal.Collector, Name: name})
			if !admitted {
				c.Close()
			}
			return admitted
		}
		admitted := 0
		for connect("liar") {
			admitted++
		}
		if admitted != ConnectBurst || len(g.open) != MaxPerCollector || !connect("honest") {
			t.Fatalf("%d admitted, %d open", admitted, len(g.open))
		}
		if time.Sleep(2 * time.Second); !connect("liar") {
			t.Fatal("the limit did not ease")
		}
	})
}

func TestFruitlessHandshakesLeadToTheSlowLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newConnections(time.Second, NewSockets())
		noisy, other := visitor(g, 1).debtor, visitor(g, 2).debtor
		for range 10 * credit {
			g.chargeHandshake(noisy, false)
			g.chargeHandshake(other, false)
			g.chargeHandshake(other, true)
		}
		if g.inCredit(noisy) || !g.inCredit(other) {
			t.Fatal("only the noisy address should be out of credit")
		}
		if time.Sleep(2 * credit * creditEvery); !g.inCredit(noisy) {
			t.Fatal("credit did not return")
		}
	})
}

func TestCollectorsLeaveFilesForPeersAndTheDisk(t *testing.T) {
	g := newConnections(time.Second, NewSockets())
	g.sockets.capacity = 100
	admit := func(role principal.Role) (admitted int) {
		for i := range 200 {
			if c := visitor(g, 1); g.arrive(c) && g.identify(c, principal.Identity{Role: role, Name: string(rune(i))}) {
				admitted++
			} else {
				c.Close()
			}
		}
		return admitted
	}
	if collectors, peers := admit(principal.Collector), admit(principal.Aggregator); collectors != 75 || peers != 25 {
		t.Fatalf("%d collectors and %d peers got in", collectors, peers)
	}
}

func TestDialsCountAgainstTheFilesAndLeaveSomeForTheDisk(t *testing.T) {
	g := newConnections(time.Second, &Sockets{capacity: 120})
	var dialled []net.Conn
	dialAll := func() int {
		for {
			conn, err := g.sockets.Dial(func() (net.Conn, error) { return visitor(g, 1).Conn, nil })
			if err != nil {
				return len(dialled)
			}
			dialled = append(dialled, conn)
		}
	}
	for range 100 {
		g.arrive(visitor(g, 1))
	}
	if _, err := g.sockets.Dial(func() (net.Conn, error) { return nil, net.ErrClosed }); err == nil {
		t.Fatal("a failed dial gave a connection")
	}
	if n := dialAll(); n != 30 || g.arrive(visitor(g, 1)) {
		t.Fatalf("%d dials fitted, or a stranger still did", n)
	}
	for _, conn := range slices.Repeat(dialled, 2) {
		conn.Close()
	}
	if dialled = nil; dialAll() != 30 {
		t.Fatalf("%d dials fitted after the first had closed", len(dialled))
	}
}
