package listener

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/support/cores"
)

const (
	// laneLength is how many handshakes may wait to begin in a lane: a few seconds'
	// work. Turning a whole fleet away only has it ask again, which costs more.
	laneLength = 7000
	// spareLength is how long a lane may be and still keep spare links waiting.
	spareLength = 5000
	// laneWait keeps a lane from spending all its turns on clients that have given up.
	laneWait = 8 * time.Second
	// queuedAfter is how long a collector waits before it is told why. It would soon dial another aggregator.
	queuedAfter = 250 * time.Millisecond
	// slowRate is how many handshakes a second the sources without credit share.
	slowRate = 100
	// slowRest is how many times as long as a turn to finish the slow lane then rests, up to longestRest.
	slowRest    = 3
	longestRest = 100 * time.Millisecond
	// poll is how often a handshake at the front of its queue looks whether it may go.
	poll = 10 * time.Millisecond
)

// lane bounds how many handshakes compute at once. Without it, a fleet that
// reconnects puts thousands of key exchanges ahead of the log's heartbeats.
//
// A handshake gives up its turn while it waits for the client, and then takes a
// turn to finish, so that it does not queue behind all that have yet to begin.
type lane struct {
	begin, finish chan struct{}
	// nextSpare is held by the spare link at the front of their queue.
	nextSpare       chan struct{}
	waiting, spares atomic.Int32
	limiter         *rate.Limiter
}

func newLane() *lane {
	turns := max(1, cores.Count()/4)
	return &lane{
		begin: make(chan struct{}, turns), finish: make(chan struct{}, turns),
		nextSpare: make(chan struct{}, 1), limiter: rate.NewLimiter(rate.Inf, 0),
	}
}

func newSlowLane() *lane {
	turn := make(chan struct{}, 1)
	return &lane{begin: turn, finish: turn, nextSpare: make(chan struct{}, 1), limiter: rate.NewLimiter(slowRate, slowRate)}
}

// enter waits for a turn to begin, or returns false if the lane is full or too slow.
func (l *lane) enter(timeout <-chan time.Time) bool {
	defer l.waiting.Add(-1)
	return l.waiting.Add(1) <= laneLength && l.limiter.Allow() && take(l.begin, timeout)
}

// enterLast is enter for a spare link. It waits until no other handshake does
// and hold, if set, is false, and gives up its place when the lane fills.
func (l *lane) enterLast(timeout <-chan time.Time, hold func() bool) bool {
	defer l.spares.Add(-1)
	if l.spares.Add(1); l.overfull() || !l.limiter.Allow() || !take(l.nextSpare, timeout) {
		return false
	}
	defer func() { <-l.nextSpare }()
	for l.waiting.Load() > 0 || hold != nil && hold() {
		if l.overfull() || !pause(timeout) {
			return false
		}
	}
	return take(l.begin, timeout)
}

func (l *lane) overfull() bool { return l.waiting.Load()+l.spares.Load() > spareLength }

func take(turn chan<- struct{}, timeout <-chan time.Time) bool {
	select {
	case turn <- struct{}{}:
		return true
	case <-timeout:
		return false
	}
}

// pause waits for one poll, or returns false at the timeout.
func pause(timeout <-chan time.Time) bool {
	select {
	case <-time.After(poll):
		return true
	case <-timeout:
		return false
	}
}
