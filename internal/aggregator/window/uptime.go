package window

import (
	"sync"
	"time"
)

// Outage is the longest time without a leader that still counts as an election.
const Outage = 3 * time.Second

// QuorumUptime measures how long the cluster has had a majority that takes reports. Unlike a term, it
// outlasts elections, and aggregators pass it on to those that restart. The zero
// value is ready, and it is safe for concurrent use.
type QuorumUptime struct {
	mu          sync.Mutex
	began, last time.Time
}

// Extend notes that there is a leader and reports are taken now, and that the uptime is at least so
// long. It returns the uptime. Call it well within each Outage.
func (u *QuorumUptime) Extend(atLeast time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if now.Sub(u.last) > Outage || now.Sub(u.began) < atLeast {
		u.began = now.Add(-atLeast)
	}
	u.last = now
	return now.Sub(u.began)
}
