package door

import (
	"net"
	"runtime"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/identity"
)

const (
	// laneLength is how many handshakes may be under way in a lane: about a second's work for a core.
	laneLength = 2048
	// slowRate is how many handshakes a second the sources without credit share.
	slowRate = 100
)

// lane bounds how many handshakes compute at once. Without it, a fleet that
// reconnects puts thousands of key exchanges ahead of the log's heartbeats.
// A handshake gives up its turn while it waits for the client.
type lane struct {
	turns   chan struct{}
	inside  atomic.Int32
	limiter *rate.Limiter
}

func newLane() *lane {
	return &lane{turns: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), limiter: rate.NewLimiter(rate.Inf, 0)}
}

func newSlowLane() *lane {
	return &lane{turns: make(chan struct{}, 1), limiter: rate.NewLimiter(slowRate, slowRate)}
}

// enter waits for a turn, or returns false at once if the lane is full.
func (l *lane) enter() bool {
	if l.inside.Load() >= laneLength || !l.limiter.Allow() {
		return false
	}
	l.inside.Add(1)
	l.turns <- struct{}{}
	return true
}

// conn is an accepted socket.
type conn struct {
	net.Conn
	guests *guests
	debtor
	// lane is set while the handshake holds a turn, and only its goroutine reads the socket.
	lane *lane
	// who is set once a collector is identified. guests.mu guards it.
	who identity.Identity
}

func (c *conn) Read(b []byte) (int, error) {
	if c.lane == nil {
		return c.Conn.Read(b)
	}
	// A client that stalls must not keep its place in the lane either.
	c.lane.inside.Add(-1)
	<-c.lane.turns
	n, err := c.Conn.Read(b)
	c.lane.inside.Add(1)
	c.lane.turns <- struct{}{}
	return n, err
}

func (c *conn) leaveLane() {
	if c.lane != nil {
		c.lane.inside.Add(-1)
		<-c.lane.turns
		c.lane = nil
	}
}

func (c *conn) Close() error {
	c.guests.leave(c)
	return c.Conn.Close()
}
