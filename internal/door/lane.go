package door

import (
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/identity"
)

const (
	// laneLength is how many handshakes may wait to begin in a lane: a few seconds'
	// work. Turning a whole fleet away only has it ask again, which costs more.
	laneLength = 6000
	// laneWait keeps a lane from spending all its turns on clients that have given up.
	laneWait = 8 * time.Second
	// slowRate is how many handshakes a second the sources without credit share.
	slowRate = 100
)

// lane bounds how many handshakes compute at once. Without it, a fleet that
// reconnects puts thousands of key exchanges ahead of the log's heartbeats.
//
// A handshake gives up its turn while it waits for the client, and then takes a
// turn to finish, so that it does not queue behind all that have yet to begin.
type lane struct {
	begin, finish chan struct{}
	waiting       atomic.Int32
	limiter       *rate.Limiter
}

func newLane() *lane {
	turns := max(1, runtime.GOMAXPROCS(0)/4)
	return &lane{begin: make(chan struct{}, turns), finish: make(chan struct{}, turns), limiter: rate.NewLimiter(rate.Inf, 0)}
}

func newSlowLane() *lane {
	turn := make(chan struct{}, 1)
	return &lane{begin: turn, finish: turn, limiter: rate.NewLimiter(slowRate, slowRate)}
}

// enter waits for a turn, or returns false if the lane is full or too slow.
func (c *conn) enter(l *lane) bool {
	defer l.waiting.Add(-1)
	if l.waiting.Add(1) > laneLength || !l.limiter.Allow() {
		return false
	}
	select {
	case l.begin <- struct{}{}:
		c.lane, c.turn = l, l.begin
		return true
	case <-time.After(laneWait):
		return false
	}
}

// conn is an accepted socket.
type conn struct {
	net.Conn
	guests *guests
	debtor
	// lane is set while the handshake holds a turn, and only its goroutine reads the socket.
	lane *lane
	turn chan struct{}
	// who is set once a collector is identified. guests.mu guards it.
	who identity.Identity
}

func (c *conn) Read(b []byte) (int, error) {
	if c.lane == nil {
		return c.Conn.Read(b)
	}
	<-c.turn
	n, err := c.Conn.Read(b)
	c.turn = c.lane.finish
	c.turn <- struct{}{}
	return n, err
}

func (c *conn) leaveLane() {
	if c.lane != nil {
		<-c.turn
		c.lane = nil
	}
}

func (c *conn) Close() error {
	c.guests.leave(c)
	return c.Conn.Close()
}
