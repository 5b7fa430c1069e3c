package collector

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A collector that starts in an outage guesses the time from its machine's clock, and later moves its reports by the guess's error.
// That is right only if each sample counts in the window in which it arrives. The samples of a poller with a true clock do not, if the
// guess is wrong: they wait for a later window, or are dropped as late. So until an aggregator answers, the guess follows the pollers' stamps.
// If it is the pollers that are wrong, the reports are moved back in the same way.

// mostLeads bounds those that are kept of one window.
const mostLeads = 1024

// stamps has how far the stamps of pollers on other machines are ahead of the collector's time.
type stamps struct {
	// leads has one for each batch since the last review. It is 0 for a sample that was old, and could be tested.
	leads []time.Duration
	// before is the median of the last review that had any.
	before time.Duration
	// lag is added to the pollers' stamps where the guess cannot go back to them, since the last run has reported those windows.
	lag time.Duration
	// followed says that the guess has moved to them.
	followed bool
}

func (s *stamps) note(lead time.Duration, result outcome) {
	switch {
	case len(s.leads) == mostLeads:
	case result == taken, result == delayed:
		s.leads = append(s.leads, max(lead, 0))
	case result == late, result == early:
		s.leads = append(s.leads, lead)
	}
}

// review returns by how much the guess should move, or 0. Old stamps may be a backlog's, so they count only if their age holds steady.
func (s *stamps) review(window time.Duration) time.Duration {
	if len(s.leads) == 0 {
		return 0
	}
	slices.Sort(s.leads)
	median, before := s.leads[len(s.leads)/2], s.before
	s.leads, s.before = s.leads[:0], median
	ahead, steadilyBehind := median > window/2, median < 0 && before < 0 && (median-before).Abs() < window
	if !ahead && !steadilyBehind {
		return 0
	}
	s.before = 0
	return median
}

// followStamps is called once a window.
func (c *Collector) followStamps() {
	c.mu.Lock()
	defer c.mu.Unlock()
	by := c.stamps.review(c.config.Window)
	if by == 0 || !c.guessing() {
		return
	}
	c.logger.Warn("no aggregator has told the time, so this collector goes by its pollers' stamps", "ahead_by", by.Round(time.Millisecond))
	if c.uplink.Reguess(by) {
		c.stamps.lag, c.stamps.followed = 0, true
	} else if by < 0 {
		c.stamps.lag = -by.Truncate(time.Second)
	}
}

// leftBehind reports whether a stamp agrees with this machine's clock, from which the guess has moved too far for it to count.
// The guess may have followed another poller, whose clock is the wrong one.
func leftBehind(stamp, now time.Time, skew time.Duration) bool {
	return skew.Abs() > detect.MaxDelay && nearerOnceMoved(stamp, now, skew)
}

// lagLocked returns what is added to pollers' stamps.
func (c *Collector) lagLocked() time.Duration {
	if c.stamps.lag != 0 && !c.guessing() {
		c.stamps.lag = 0
	}
	return c.stamps.lag
}
