package gather

import (
	"sync"
	"time"
)

// lapse is the longest time without a leader that counts as an election, and not as an outage.
const lapse = 3 * time.Second

// Streak measures how long the cluster has had a majority. Unlike a term, it
// outlasts elections, and aggregators pass it on to those that restart. The zero
// value is ready, and it is safe for concurrent use.
type Streak struct {
	mu          sync.Mutex
	began, last time.Time
}

// Extend notes that there is a leader now, and that the streak is at least so
// long. It returns the streak's length. Call it well within each lapse.
func (s *Streak) Extend(atLeast time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.last) > lapse || now.Sub(s.began) < atLeast {
		s.began = now.Add(-atLeast)
	}
	s.last = now
	return now.Sub(s.began)
}
