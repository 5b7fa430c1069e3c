package clock

import (
	"math"
	"time"
)

// tie is a majority of only two clocks, which differ. A cluster that knows the time keeps it.
// One that does not must choose, or decide nothing until a third voter runs.
type tie struct {
	earlier, later int64
	since          time.Time
}

func (c *Clock) noteTie(earlier, later int64) {
	if c.tie == nil || !near(earlier, c.tie.earlier) || !near(later, c.tie.later) {
		c.tie = &tie{since: time.Now()}
	}
	c.tie.earlier, c.tie.later = earlier, later
}

// Tied returns how far apart the only two voters' clocks that answer are, or 0 if there is no such tie.
func (c *Clock) Tied() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tie == nil {
		return 0
	}
	return time.Duration(c.tie.later - c.tie.earlier)
}

// BreakTie sets an unknown time from the earlier of two clocks, unless the log shows that one to be wrong.
// A time that is too early can be corrected, while one that is too late decides windows before
// their reports exist. Only the leader calls it, so that the others borrow one choice.
func (c *Clock) BreakTie() { c.BreakTieAfter(math.MaxInt64) }

// BreakTieAfter is BreakTie for a log that lacks windows which were decided up to some time ago, as after a restore.
// It takes the earlier clock only once that has passed what the later showed then, or those would be decided again.
func (c *Clock) BreakTieAfter(ago time.Duration) {
	c.wake()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Known() || c.tie == nil || time.Since(c.tie.since) < fresh { // A third voter may yet answer.
		return
	}
	choice := c.tie.earlier
	if c.Logged != nil {
		passed, _ := c.Logged() // start waits while the replica may be behind.
		if time.Unix(0, choice).Add(time.Since(c.origin) + tolerance).Before(passed) {
			choice = c.tie.later
		}
	}
	if ago < time.Duration(c.tie.later-choice) {
		return
	}
	c.start(choice, time.Since(c.tie.since))
}
