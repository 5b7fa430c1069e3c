package collector

import (
	"time"
)

// measureSkew returns how far this machine's wall clock is behind the cluster's time.
func measureSkew(now time.Time) time.Duration { return now.Sub(time.Now().Round(0)) }

// steadySkew follows the measured skew in whole seconds and with some slack, so
// that a sample sent twice gets the same time twice.
func steadySkew(held, measured time.Duration) time.Duration {
	if (measured - held).Abs() < 750*time.Millisecond {
		return held
	}
	return measured.Round(time.Second)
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
	moved := stamp.Add(skew)
	if skew.Abs() > 5*time.Minute {
		local = moved.Sub(now).Abs() < stamp.Sub(now).Abs()
	}
	if local {
		return moved
	}
	return stamp
}
