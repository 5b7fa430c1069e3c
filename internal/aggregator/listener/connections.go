package listener

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/principal"
)

const (
	// MaxUnauthenticated is how many connections may be open without a certificate or a valid token.
	MaxUnauthenticated = 8192
	// MaxPerCollector is how many connections one collector may hold. A new one closes its oldest.
	MaxPerCollector = 4
	// ConnectBurst is how many connections a collector may make at once. It
	// regains three a window, or one in two seconds if that is more.
	ConnectBurst = 20

	// credit is how many handshakes that prove no identity an address may make
	// on one route before it goes in the slow lane. It regains one for each
	// that does, and one every creditEvery.
	credit      = 16
	creditEvery = 2 * time.Second
	// requestCost is the credit that a request with no token takes, so an address
	// may make 128 at once and 4 a second. Beyond that, all share spareRequests a second.
	requestCost   = creditEvery / 8
	spareRequests = 200
	// idleGrace is how long a caller in a full house may take over its hello, or its first request.
	idleGrace = 250 * time.Millisecond
	// maxDebtors bounds the memory of addresses.
	maxDebtors = 1 << 16
)

// connections tracks every open connection.
type connections struct {
	sockets     *Sockets
	connectRate rate.Limit
	spare       *rate.Limiter

	mu   sync.Mutex
	open map[*conn]struct{}
	// unauthenticated has each address's connections that have proved nothing, oldest first.
	unauthenticated map[netip.Addr][]*conn
	crowd           int
	collectors      map[principal.Identity]*visits
	// holders has each token's connections, oldest first.
	holders map[string][]*conn
	// spares has the collectors' connections that began as spare links.
	spares map[*conn]struct{}
	// debts has when each debtor's credit will be whole again.
	debts map[debtor]time.Time
}

type visits struct {
	limiter *rate.Limiter
	conns   []*conn
	// account is charged for its reports and traffic, and background for the work that can wait.
	account, background account
}

// debtor is an address on one route, or a collector there that has shown its pass or ticket.
type debtor struct {
	source    netip.Addr
	route     int
	collector string
}

// requestRoute stands for an address's requests, whose credit is apart from its handshakes'.
const requestRoute = -1

func newConnections(window time.Duration, sockets *Sockets) *connections {
	return &connections{
		sockets:         sockets,
		connectRate:     rate.Every(min(2*time.Second, window/3)),
		spare:           rate.NewLimiter(spareRequests, spareRequests),
		open:            map[*conn]struct{}{},
		unauthenticated: map[netip.Addr][]*conn{},
		collectors:      map[principal.Identity]*visits{},
		holders:         map[string][]*conn{},
		spares:          map[*conn]struct{}{},
		debts:           map[debtor]time.Time{},
	}
}

// arrive admits an unauthenticated caller. In a full house, the address with the most unauthenticated callers loses one.
// If that is the newcomer's own, it is the newcomer, unless another is idle.
func (g *connections) arrive(c *conn) bool {
	var ousted *conn
	defer func() {
		if ousted != nil { // Before the next is accepted, or a rush would use the files that are kept in reserve.
			ousted.Conn.Close()
		}
	}()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.crowd >= MaxUnauthenticated || g.sockets.room() <= g.rushReserve() {
		most, surplus := g.unauthenticated[c.source], g.crowd-len(g.unauthenticated)
		for _, conns := range g.unauthenticated {
			if len(conns) > len(most) {
				most = conns
			}
			// In a fleet's rush nearly every address has one, and none that is left can have more than the surplus allows.
			if surplus -= len(conns) - 1; len(most) > surplus {
				break
			}
		}
		at, long := 0, time.Now().Add(-idleGrace)
		if len(most) == 0 || most[0].source == c.source {
			at = slices.IndexFunc(most, func(other *conn) bool { return other.idleBefore(long) })
		}
		if at < 0 {
			return false
		}
		ousted = most[at]
		g.forget(ousted)
	}
	g.open[c] = struct{}{}
	g.sockets.open.Add(1)
	g.unauthenticated[c.source] = append(g.unauthenticated[c.source], c)
	g.crowd++
	return true
}

// identify admits a connection that has shown a certificate, unless it is a collector's
// that connects too often, or finds no room.
func (g *connections) identify(c *conn, who principal.Identity) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, open := g.open[c]; !open {
		return false
	}
	if who.Role == principal.Collector {
		v := g.collectors[who]
		if v == nil {
			v = &visits{limiter: rate.NewLimiter(g.connectRate, ConnectBurst)}
			g.collectors[who] = v
		}
		if !g.fits(c) || !v.limiter.Allow() {
			return false
		}
		if len(v.conns) == MaxPerCollector {
			g.expel(v.conns[0])
		}
		for spare := range g.spares {
			if g.hasRoom() {
				break
			}
			g.expel(spare)
		}
		if c.who, v.conns = who, append(v.conns, c); c.spare {
			g.spares[c] = struct{}{}
		}
	}
	g.know(c)
	return true
}

// accountOf returns the account of a collector that identify has admitted.
func (g *connections) accountOf(who principal.Identity) *account {
	g.mu.Lock()
	defer g.mu.Unlock()
	return &g.collectors[who].account
}

// backgroundOf is accountOf for the work that can wait.
func (g *connections) backgroundOf(who principal.Identity) *account {
	g.mu.Lock()
	defer g.mu.Unlock()
	return &g.collectors[who].background
}

func (g *connections) leave(c *conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forget(c)
}

func (g *connections) closeAll() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for c := range g.open {
		g.expel(c)
	}
}

func (g *connections) inCredit(who debtor) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Until(g.debts[who]) < credit*creditEvery
}

// chargeHandshake charges an address for a handshake that proved no identity, or repays it for one that did.
func (g *connections) chargeHandshake(who debtor, good bool) {
	if good {
		g.charge(who, -creditEvery)
	} else {
		g.charge(who, creditEvery)
	}
}

// request reports whether an address may make one more request that proves no identity.
func (g *connections) request(source netip.Addr) bool {
	who := debtor{source: source, route: requestRoute}
	if !g.inCredit(who) {
		return g.spare.Allow()
	}
	g.charge(who, requestCost)
	return true
}

func (g *connections) charge(who debtor, amount time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	debt := min(max(0, g.debts[who].Sub(now)), 2*credit*creditEvery) + amount
	if len(g.debts) >= maxDebtors {
		maps.DeleteFunc(g.debts, func(_ debtor, whole time.Time) bool { return whole.Before(now) })
	}
	if debt <= 0 || len(g.debts) >= maxDebtors {
		delete(g.debts, who)
		return
	}
	g.debts[who] = now.Add(debt)
}

func (g *connections) roomForCollector(c *conn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.fits(c)
}

// The rest needs g.mu.

// rushReserve is the files that a long queue leaves besides the usual reserve, since a leader dials most in a rush.
func (g *connections) rushReserve() int { return min(max(0, g.crowd-1000), 1000) }

// hasRoom keeps the last places for peers and readers: a collector can go to another aggregator.
func (g *connections) hasRoom() bool {
	return len(g.open)-g.crowd < g.sockets.capacity-min(g.sockets.capacity/4, 200)
}

// fits reports whether a collector's connection has room, or is a first link that can take a spare's.
func (g *connections) fits(c *conn) bool { return g.hasRoom() || !c.spare && len(g.spares) > 0 }

// expel closes the socket without waiting: Close waits for the socket's reader.
func (g *connections) expel(c *conn) {
	g.forget(c)
	go c.Conn.Close()
}

func (g *connections) forget(c *conn) {
	if _, open := g.open[c]; open {
		delete(g.open, c)
		delete(g.spares, c)
		g.release(c)
		g.sockets.open.Add(-1)
	}
	g.know(c)
	if v := g.collectors[c.who]; v != nil {
		v.conns = slices.DeleteFunc(v.conns, func(other *conn) bool { return other == c })
	}
}

// know removes a connection from the unauthenticated callers.
func (g *connections) know(c *conn) (wasUnauthenticated bool) {
	conns := g.unauthenticated[c.source]
	i := slices.Index(conns, c)
	if i < 0 {
		return false
	}
	g.crowd--
	if g.unauthenticated[c.source] = slices.Delete(conns, i, i+1); len(conns) == 1 {
		delete(g.unauthenticated, c.source)
	}
	return true
}
