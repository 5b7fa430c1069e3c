package kafka

import "time"

// date moves a producer's time to the cluster's, if that is ahead of everybody's clocks.
// A time that is far in their future is from before they were set back, or from a producer that was not.
func (d *Duty) date(stamp, now time.Time) time.Time {
	if d.Lead == 0 || stamp.Add(d.Lead).Sub(now) > time.Minute {
		return stamp
	}
	return stamp.Add(d.Lead)
}
