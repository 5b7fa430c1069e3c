package collector

import (
	"time"
)

// measureSkew returns how far this machine's wall clock is behind the cluster's time.
func measureSkew(now time.Time) time.Duration { return now.Sub(time.Now().Round(0)) }

// stepsSince returns how far this machine's wall clock has been stepped since a reading of it.
func stepsSince(start time.Time) time.Duration {
	now := time.Now()
	return now.Round(0).Sub(start.Round(0)) - now.Sub(start)
}

// leastStep is more than the error in reading the wall clock and the monotonic one together.
const leastStep = 20 * time.Millisecond

// A skew is what is added to this machine's timestamps to give the cluster's time.
type skew struct{ held, stepped time.Duration }

// follow takes the measured skew, and the wall clock's steps so far. It undoes a step exactly, so that a counter's polls stay
// evenly spaced. Otherwise it moves in whole seconds and with some slack, so that a sample sent twice gets the same time twice.
func (s *skew) follow(measured, stepped time.Duration) time.Duration {
	if step := stepped - s.stepped; step.Abs() >= leastStep {
		s.held, s.stepped = s.held-step, stepped
	}
	if (measured - s.held).Abs() >= 750*time.Millisecond {
		s.held = measured.Round(time.Second)
	}
	return s.held
}

// clusterTime moves a timestamp to the cluster's clock, if it was read off this
// machine's. When the two are far apart the timestamp shows which it follows.
// Otherwise a sender on this machine is taken to follow this machine.
func clusterTime(stamp, now time.Time, skew time.Duration, local bool) time.Time {
	if stamp.IsZero() {
		return now
	}
	if skew == 0 {
		return stamp
	}
	if skew.Abs() > 5*time.Minute {
		local = nearerOnceMoved(stamp, now, skew)
	}
	if local {
		return stamp.Add(skew)
	}
	return stamp
}

func nearerOnceMoved(stamp, now time.Time, skew time.Duration) bool {
	return stamp.Add(skew).Sub(now).Abs() < stamp.Sub(now).Abs()
}

// clusterLead returns the skew if the voters' clocks are just as far behind the cluster's time, and otherwise 0. This machine's
// clock alone may be wrong, and a stream that is behind by as much would then pass for fresh. The caller holds the lock.
func (c *Collector) clusterLead() time.Duration {
	measured := measureSkew(c.now())
	if lead := c.lead(); lead == 0 || (measured-lead).Abs() > 5*time.Second {
		return 0
	}
	return c.skew.follow(measured, stepsSince(c.started))
}
