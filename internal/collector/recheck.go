package collector

import (
	"math"
	"time"
)

// A collector starts from what it saved last, and may have missed a fault's onset since.
// Its baselines are still good, but it needs samples to find that fault again, and many for partial loss.
// So after a start it rechecks its lines. One that the cluster knows to be faulty gets no verdict
// until the fault is clear here too, or the line has been calm for long enough.

const (
	// A recheck needs calmPolls calm polls in a row, which a line that loses 15% gives about once in 10,000 tries.
	// A fault that others found within a few missed polls needs no more than calmPerMissed for each.
	calmPolls     = 60
	calmPerMissed = 4
	// A line that is never calm for so long has its verdicts back after so many times as long.
	mostTries = 8
	// A level cannot have drifted far in shortGap windows.
	shortGap = 90
)

// rechecks holds them by line name. The collector's lock guards it.
type rechecks map[string]*recheck

type recheck struct {
	need          time.Duration // for how long the line must be calm
	calm, watched time.Duration // so far, in windows that had a verdict
	judged        bool          // the last window had one
	// unseen says that the collector never saw the line well, and that its fault needs no baseline.
	// It does not know the line's polls yet, so need follows them.
	unseen bool
	faulty bool // the cluster has said so
}

// startRechecks begins one for each line that has missed a poll. The caller holds the lock.
func (c *Collector) startRechecks() {
	now := c.now()
	for line, name := range c.lineTable.lines {
		var need time.Duration
		for poll := range c.detector.Polls(line) {
			missed := min(now.Sub(poll.Last).Abs()/poll.Interval, calmPolls) // The time may have been set back.
			need = max(need, min(calmPerMissed*missed, calmPolls)*poll.Interval)
		}
		if unfinished := c.rechecks[name]; unfinished != nil {
			unfinished.need = max(unfinished.need, need)
		} else if need > 0 {
			c.rechecks[name] = &recheck{need: need}
		}
	}
}

// bridgeGap keeps a short gap in the collector's own work from counting as a silence of
// its lines, after which a new level is not taken for a fault. The caller holds the lock.
func (c *Collector) bridgeGap() {
	var saved time.Time
	for line := range c.lineTable.lines {
		for poll := range c.detector.Polls(line) {
			if poll.Last.After(saved) {
				saved = poll.Last
			}
		}
	}
	now := c.now()
	if now.Sub(saved) > shortGap*c.config.Window {
		return
	}
	for line := range c.lineTable.lines {
		for poll := range c.detector.Polls(line) {
			if saved.Sub(poll.Last) <= 2*max(poll.Interval, c.config.Window) {
				c.detector.Suspect(line, now)
				break
			}
		}
	}
}

// witness ends a line's want of baselines, since its fault needs none. The caller holds the lock.
func (c *Collector) witness(line int, d *doubt) {
	*d = doubt{stage: witnessing, heard: true, askAt: d.askAt}
	c.rechecks[c.lineTable.lines[line]] = &recheck{need: c.config.Window, unseen: true, faulty: true}
	c.unsaved = true
}

// withholdUnchecked blanks the p-values of the faulty lines that are being rechecked. The caller holds the lock.
func (c *Collector) withholdUnchecked(values []float64) {
	if len(c.rechecks) == 0 {
		return
	}
	news := c.lineTable.faultNotice(c.faults())
	for name, r := range c.rechecks {
		line := c.lineTable.index[name]
		if r.judged = !math.IsNaN(values[line]); clearFault(values[line]) {
			delete(c.rechecks, name)
		} else if news.stale || news.faulty.Has(uint32(line)) {
			values[line] = math.NaN()
		}
	}
}

// recheck takes the last window into each recheck, and ends those that have seen enough. The caller holds the lock.
func (c *Collector) recheck() {
	if len(c.rechecks) == 0 {
		return
	}
	news := c.lineTable.faultNotice(c.faults())
	for name, r := range c.rechecks {
		line := c.lineTable.index[name]
		if r.judged {
			r.calm, r.watched, r.judged = r.calm+c.config.Window, r.watched+c.config.Window, false
			if !c.detector.Calm(line) {
				r.calm = 0
			}
		}
		if r.unseen {
			r.need = c.limitsNeed(line)
		}
		if r.calm >= r.need || r.watched >= mostTries*r.need {
			delete(c.rechecks, name)
		} else if !r.faulty && news.faulty.Has(uint32(line)) {
			r.faulty = true
			c.detector.Suspect(line, c.now())
		}
	}
}

// limitsNeed returns for how long a line must be calm to show that it keeps to its limits.
func (c *Collector) limitsNeed(line int) time.Duration {
	need := c.config.Window
	for poll := range c.detector.Polls(line) {
		if poll.Limited {
			need = max(need, calmPolls*poll.Interval)
		}
	}
	return need
}

// holds reports whether a line that the cluster knows to be faulty is still being rechecked.
func (r rechecks) holds(name string) bool { return r[name] != nil && r[name].faulty }
