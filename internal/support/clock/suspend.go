package clock

import "time"

// A suspended machine's monotonic clock stands still, so on waking its wall clock seems to have
// jumped. To doubt that jump would date windows in the past, and call them on time.
// The kernel knows how long the machine slept, and is asked whenever the two clocks part.

// wake adds to the cluster's time any suspension since the last call. c.mu must not be held.
func (c *Clock) wake() {
	skew := c.wall().UnixNano() - int64(time.Since(c.origin))
	if near(skew, c.skew.Load()) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if slept := c.suspended() - c.slept; slept > tolerance/2 {
		c.slept += slept
		clear(c.readings)
		if c.jump = nil; c.Known() {
			c.epoch.Add(int64(slept))
		}
	}
	c.skew.Store(skew)
}
