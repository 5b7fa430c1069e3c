package clock

import "time"

// Voters often share a time source, so a majority can be wrong together. Following
// them ahead cannot be undone, since the windows in between are then decided. So the
// monotonic clocks and the log are witnesses, and a jump that they do not confirm must last
// before it is believed. And since no window is decided twice, time never goes far back.
const (
	// longestDoubt is the longest that a jump must last while the cluster runs. A smaller
	// one must last as long as it is large.
	longestDoubt = 10 * time.Minute
	// MostSetBack is the most that time goes back at once, except in a restore.
	MostSetBack = 10 * time.Minute
	// A cluster that starts has only its log to go by. It believes in an outage of up to
	// shortOutage at once, and in a longer one if the clocks stand by it for startDoubt.
	shortOutage = 5 * time.Minute
	startDoubt  = 20 * time.Second
)

// jump is a majority's opinion of Clock.epoch that has not been believed.
type jump struct {
	epoch int64
	since time.Time
}

func near(a, b int64) bool { return time.Duration(a-b).Abs() <= tolerance }

// weigh takes the median of a majority's opinions.
func (c *Clock) weigh(median int64) {
	known := c.epoch.Load()
	if known != 0 && near(median, known) {
		c.believe(median)
		return
	}
	if c.jump == nil || !near(median, c.jump.epoch) {
		c.jump = &jump{epoch: median, since: time.Now()}
	}
	drift, lasted := median-c.jump.epoch, time.Since(c.jump.since)
	c.jump.epoch = median
	switch size := time.Duration(median - known); {
	case known == 0:
		c.start(median, lasted)
	case size >= -MostSetBack && lasted >= min(size.Abs(), longestDoubt):
		c.believe(median)
	default:
		c.epoch.Store(known + drift) // The clocks' rate still keeps the aggregators together.
	}
}

// start sets a clock that no peer could give the time.
func (c *Clock) start(median int64, lasted time.Duration) {
	logged, ok := time.Time{}, true
	if c.Logged != nil {
		logged, ok = c.Logged()
	}
	fromLog := logged.UnixNano() - int64(time.Since(c.origin))
	switch outage := time.Duration(median - fromLog); {
	case !ok:
	case logged.IsZero() || outage.Abs() <= shortOutage:
		c.believe(median)
	case lasted < startDoubt:
	case outage >= -MostSetBack:
		c.believe(median)
	default:
		c.epoch.Store(fromLog)
	}
}

func (c *Clock) believe(epoch int64) {
	c.epoch.Store(epoch)
	c.jump = nil
}

// Disputed returns how far ahead of the cluster's time most voters' clocks are, or 0 if they agree with it.
func (c *Clock) Disputed() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.jump == nil || !c.Known() {
		return 0
	}
	return time.Duration(c.jump.epoch - c.epoch.Load())
}

// Lead returns how far the cluster's time is ahead of most voters' clocks, if it will never follow them, and otherwise 0.
func (c *Clock) Lead() time.Duration {
	if lead := -c.Disputed(); lead > MostSetBack {
		return lead
	}
	return time.Duration(c.toldLead.Load())
}

// TellLead gives a clock that hears no voter's own time the Lead of one that does.
func (c *Clock) TellLead(lead time.Duration) { c.toldLead.Store(int64(lead)) }
