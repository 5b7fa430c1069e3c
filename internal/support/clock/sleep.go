package clock

import (
	"sync"
	"time"
)

// WatchSleep returns what tells how long this machine has been suspended since the call, to within a second.
func WatchSleep() func() time.Duration { return watchSleep(Wall, sinceBoot) }

func watchSleep(wall func() time.Time, sinceBoot func() time.Duration) func() time.Duration {
	var mu sync.Mutex
	var slept time.Duration
	origin, booted, skew := time.Now(), sinceBoot(), wall().UnixNano()
	return func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		if now := wall().UnixNano() - int64(time.Since(origin)); !near(now, skew) {
			skew, slept = now, max(slept, sinceBoot()-booted-time.Since(origin))
		}
		return slept
	}
}
