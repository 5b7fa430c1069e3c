package window

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Outage is the longest time without a leader that still counts as an election.
const Outage = 3 * time.Second

// QuorumUptime measures how long the cluster has had a majority that takes reports. Unlike a term, it
// outlasts elections, and aggregators pass it on to those that restart. The zero
// value is ready, and it is safe for concurrent use.
type QuorumUptime struct {
	mu          sync.Mutex
	began, last time.Time
	// interrupted is when an outage was last seen that left the leader in place.
	interrupted time.Time
	// clock, if set, is the cluster's. lastTime is what it showed at last.
	clock    *clock.Clock
	lastTime time.Time
}

// Extend notes that there is a leader and reports are taken now, and that the uptime is at least so
// long. It returns the uptime. Call it well within each Outage.
//
// A jump of the cluster's time, as after a suspension, closes windows whose reports had no chance to come.
// So it is an outage too, whatever peers say that have yet to jump.
func (u *QuorumUptime) Extend(atLeast time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.extend(time.Now(), atLeast)
}

// Adopt is Extend for a peer's answer, unless that has expired. One reading of the time serves
// for both, or a process that was paused in between would carry the answer across an outage.
func (u *QuorumUptime) Adopt(uptime time.Duration, expires time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now := time.Now(); now.Before(expires) {
		u.extend(now, uptime)
	}
}

// Interrupt notes that there is a leader, but that it has long been unable to commit a window. That is an outage too,
// whatever peers say that have yet to hear of it.
func (u *QuorumUptime) Interrupt() {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	u.began, u.interrupted = now, now
}

func (u *QuorumUptime) extend(now time.Time, atLeast time.Duration) time.Duration {
	if u.clock != nil && u.clock.Known() {
		shown := u.clock.Now()
		if !u.lastTime.IsZero() && shown.Sub(u.lastTime)-now.Sub(u.last) > Outage {
			u.began, u.interrupted = now, now
		}
		u.lastTime = shown
	}
	if now.Sub(u.interrupted) < wire.Cutoff {
		atLeast = 0
	}
	if now.Sub(u.last) > Outage || now.Sub(u.began) < atLeast {
		u.began = now.Add(-atLeast)
	}
	u.last = now
	return now.Sub(u.began)
}
