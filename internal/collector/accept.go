package collector

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// An acceptance says that a line's present state is normal. A collector may not have seen that
// state yet: its poller is down or slow, or it was down itself. So for a metric with no recent
// sample the acceptance stays pending, and applies to the next level that the metric shows.
//
// That level could be a later fault's. So nothing is pending for a line that had no active fault,
// nor for a metric that has stopped, if the collector has seen the change in another.

// unknownSerial stands for the last acceptance when the baselines do not say which they reflect.
const unknownSerial = -1

// acceptances holds those that are pending, by line name. The collector's lock guards it.
type acceptances map[string]*acceptance

type acceptance struct {
	// Metrics has the time of each awaited metric's last sample from before the acceptance.
	Metrics map[string]time.Time `json:"metrics"`
	// Missed says that this collector had seen nothing to accept.
	Missed bool `json:"missed,omitempty"`
}

// accept acts on the acceptances that are new to this collector, for the lines that
// it already had: one from before a line came may be about an earlier fault. The caller holds the lock.
func (c *Collector) accept(had []bool) {
	done, due := c.accepted, map[int]bool{} // whether each line was faulty
	c.accepted = max(done, 0)
	for _, duty := range c.lineTable.assignment.Duties() {
		for _, a := range duty.Accepted {
			c.accepted = max(c.accepted, a.Serial)
			quiet := map[string]bool{}
			for _, name := range a.Quiet {
				quiet[name] = true
			}
			for _, name := range a.Lines {
				if line, ok := c.lineTable.index[name]; ok && had[line] && done != unknownSerial && a.Serial > done {
					due[line] = due[line] || !quiet[name]
				}
				if a.Serial > c.absent[name].Since.UnixMilli() {
					delete(c.absent, name)
				}
			}
		}
	}
	for line, faulty := range due {
		c.acceptLine(line, faulty)
	}
}

func (c *Collector) acceptLine(line int, faulty bool) {
	name := c.lineTable.lines[line]
	d, unchecked := c.doubts[name], c.rechecks.holds(name)
	delete(c.doubts, name)
	delete(c.rechecks, name)
	delete(c.pending, name)
	if c.comparisons.departed(name) { // What it learnt during the change may not be the present level.
		c.detector.Relearn(line)
	}
	delete(c.comparisons, name)
	delete(c.disputes, name)
	c.unsaved = true
	pending := &acceptance{Metrics: map[string]time.Time{}, Missed: !c.detector.Accept(line)}
	// Baselines that were inherited, or are being rechecked, do not show which metric the change was in.
	if pending.Missed && (unchecked || d != nil && d.inherited) {
		c.detector.Relearn(line)
		c.doubts[name] = new(doubt)
		return
	}
	schedule := c.lineTable.assignment.Schedule()
	recent := schedule.Start(schedule.LastClosed(c.now()))
	for poll := range c.detector.Polls(line) {
		unpolled, stopped := poll.Last.Before(recent) || poll.Last.Before(c.running), recent.Sub(poll.Last) > 2*poll.Interval
		if faulty && poll.Warm && unpolled && (pending.Missed || !stopped) {
			pending.Metrics[poll.Metric] = poll.Last
		}
	}
	if len(pending.Metrics) > 0 {
		c.pending[name] = pending
	}
}

// withholdAccepted blanks the p-values that come from a metric whose acceptance is pending. The caller holds the lock.
func (c *Collector) withholdAccepted(values []float64) {
	for name, pending := range c.pending {
		line := c.lineTable.index[name]
		causes := c.detector.Why(line)
		others := slices.ContainsFunc(causes, func(cause detect.Baseline) bool {
			_, awaited := pending.Metrics[cause.Metric]
			return !awaited
		})
		if values[line] <= c.lineTable.cut() && !others {
			values[line] = math.NaN()
		}
	}
}

// acceptPolled applies pending acceptances to the metrics that have been polled since. The caller holds the lock.
func (c *Collector) acceptPolled() {
	for name, pending := range c.pending {
		for metric, last := range pending.Metrics {
			polled, changed := c.detector.AcceptNext(c.lineTable.index[name], metric, last)
			if polled {
				delete(pending.Metrics, metric)
			}
			if c.unsaved = c.unsaved || changed; changed && pending.Missed {
				c.doubts[name] = new(doubt) // The level may be that of a later fault.
			}
		}
		if len(pending.Metrics) == 0 {
			delete(c.pending, name)
		}
	}
}
