//go:build integration

package admin_test

import (
	"sync"
	"time"
)

// stalls has the times in which this whole process stood still. A collector that only waits leaves none.
var stalls struct {
	sync.Mutex
	all [][2]time.Time
}

var watchStalls = sync.OnceFunc(func() {
	go func() {
		for last := time.Now(); ; time.Sleep(time.Millisecond) {
			now := time.Now()
			if now.Sub(last) > 20*time.Millisecond {
				stalls.Lock()
				stalls.all = append(stalls.all, [2]time.Time{last, now})
				stalls.Unlock()
			}
			last = now
		}
	}()
})

// stoodStill returns how much of a period was in stalls.
func stoodStill(from, to time.Time) (total time.Duration) {
	stalls.Lock()
	defer stalls.Unlock()
	for _, stall := range stalls.all {
		total += max(0, min(stall[1].Sub(from), to.Sub(from))-max(stall[0].Sub(from), 0))
	}
	return total
}
