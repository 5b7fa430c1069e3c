//go:build integration

package admin_test

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// A drill needs up to a core. Collectors that get less fall ever further behind, until they miss every cutoff.
var cores = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// takeCores waits until the machine has room for another drill.
func takeCores(t *testing.T) {
	cores <- struct{}{}
	t.Cleanup(func() { <-cores })
}

// stalls are the times at which this process waited for a processor, as seen by a goroutine that only sleeps.
var stalls stallLog

type stallLog struct {
	mu  sync.Mutex
	all []stall
}

type stall struct{ from, to time.Time }

func (s *stallLog) watch() {
	const nap = 2 * time.Millisecond
	for due := time.Now(); ; {
		time.Sleep(time.Until(due))
		now := time.Now()
		if now.Sub(due) > nap {
			s.mu.Lock()
			s.all = append(s.all, stall{due, now})
			s.mu.Unlock()
		}
		due = now.Add(nap)
	}
}

// held reports whether stalls took over a tenth of a period.
func (s *stallLog) held(from, to time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lost time.Duration
	for _, one := range s.all {
		lost += max(0, min(one.to.Sub(from), to.Sub(from))-max(one.from.Sub(from), 0))
	}
	return lost > to.Sub(from)/10
}
