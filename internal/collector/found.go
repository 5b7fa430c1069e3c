package collector

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/probe"
)

// A collector's own probes are too many to log, and mean little without those of the windows before, which a crash loses too.
// So it logs what they have found: a clear fault goes into the sample log as soon as the open window's probes prove it.
// After a crash, that finding counts where the window's logged samples do.

// foundName marks a finding in the sample log. Its value is the p-value, and its word the address that was probed.
var foundName = feed.Name{Metric: "(found by probes)"}

const (
	// suspectLosses in a row are far from a clear fault, and rare on a healthy line.
	suspectLosses = 3
	// hopelessLosses in a row that have proved nothing are those of a line that has never answered.
	hopelessLosses = 100
	// lookEvery spaces out the tests of the open window. Each covers only the lines with samples since the one before.
	lookEvery = 900 * time.Millisecond
)

// A finding is a clear fault that the last run had found, and had yet to report.
type finding struct {
	p       float64
	address string
}

// lookout picks the lines whose probes may be about to prove a fault. Only the prober's goroutine uses it.
type lookout struct {
	losses   map[string]int
	suspects map[string]bool
	// logged has the lines whose faults are in the log of window.
	logged map[string]bool
	window int64
	looked time.Time
}

// logFindings follows the results that the test has just been given.
func (h *probeHost) logFindings(results []probe.Result) {
	l := &h.lookout
	if h.sampleLog == nil || len(results) == 0 {
		return
	}
	if l.losses == nil {
		l.losses, l.suspects, l.logged = map[string]int{}, map[string]bool{}, map[string]bool{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.now()
	if window := h.lineTable.assignment.Schedule().LastClosed(now) + 1; window != l.window {
		l.window = window
		clear(l.logged)
	}
	for _, r := range results {
		if !r.Lost {
			delete(l.losses, r.Line)
			continue
		}
		l.losses[r.Line]++
		if !l.logged[r.Line] && h.nearFaultLocked(r.Line, l.losses[r.Line]) {
			l.suspects[r.Line] = true
		}
	}
	if len(l.suspects) > 0 && now.Sub(l.looked).Abs() >= lookEvery {
		l.looked = now
		h.logSuspectsLocked(now)
		clear(l.suspects)
	}
}

// nearFaultLocked reports whether a line that has lost so many probes in a row may have a clear fault that was not in the last report.
func (c *Collector) nearFaultLocked(name string, losses int) bool {
	p := c.lastReportedLocked(name)
	outlier, fallenSilent := p <= c.lineTable.cut(), losses >= suspectLosses && losses < hopelessLosses
	return !memory.ClearFault(p) && (outlier || fallenSilent)
}

// lastReportedLocked returns a line's p-value in the last report, where 1 stands for any that is over the cut.
func (c *Collector) lastReportedLocked(name string) float64 {
	if len(c.readings) == 0 {
		return math.NaN()
	}
	last := &c.readings[len(c.readings)-1]
	line, had := last.lineTable.index[name]
	if at, notable := slices.BinarySearchFunc(last.notable, line, func(v verdict, line int) int { return v.line - line }); had && notable {
		return last.notable[at].p
	}
	return 1
}

func (h *probeHost) logSuspectsLocked(now time.Time) {
	l, values := &h.lookout, h.detector.SoFar(h.lookout.window)
	if values == nil {
		return
	}
	for line, address := range h.lineTable.addresses() {
		name := h.lineTable.lines[line]
		if !l.suspects[name] || !memory.ClearFault(values[line]) {
			continue
		}
		// A line in doubt is believed, as at the close, only if its change cannot be a repair.
		if h.memory.Why(name) == "" || h.detector.WorsenedSoFar(line) {
			l.logged[name] = true
			h.logFinding(l.window, now, name, finding{values[line], address})
		}
	}
}

func (c *Collector) logFinding(window int64, at time.Time, line string, f finding) {
	series := &feed.Series{Subject: &feed.Subject{Line: line}, Name: &foundName}
	c.sampleLog.addFinding(loggedRun{window, at.UnixNano(), []feed.Sample{{Series: series, Value: f.p, Word: f.address}}})
}

// takeFindingsLocked keeps the findings among the last run's logged samples for the next report, and returns the other samples.
// If again is set they are logged anew, in case this run crashes too.
func (c *Collector) takeFindingsLocked(samples []feed.Sample, again bool) []feed.Sample {
	return slices.DeleteFunc(samples, func(s feed.Sample) bool {
		if s.Metric != foundName.Metric {
			return false
		}
		if c.found == nil {
			c.found = map[string]finding{}
		}
		c.found[s.Line] = finding{s.Value, s.Word}
		if again {
			c.logFinding(c.lineTable.assignment.Schedule().At(s.Time), s.Time, s.Line, c.found[s.Line])
		}
		return true
	})
}

// withFindingsLocked adds them to a window's p-values, but for lines that have been given other addresses since.
func (c *Collector) withFindingsLocked(values []float64) []float64 {
	c.refound = nil
	if len(c.found) == 0 {
		return values
	}
	values, c.refound = slices.Clone(values), map[int]bool{}
	for line, address := range c.lineTable.addresses() {
		if f, found := c.found[c.lineTable.lines[line]]; found && f.address == address && !memory.ClearFault(values[line]) {
			values[line], c.refound[line] = f.p, true
		}
	}
	c.found = nil
	return values
}

// unansweredLocked is the test's Unanswered, but knows that a finding rests on probes too. So a new address that is told late can still void it.
func (c *Collector) unansweredLocked(line int) (since time.Time, alone bool) {
	if c.refound[line] {
		return time.Time{}, true
	}
	return c.detector.Unanswered(line)
}

// owesFindings reports whether the sample log has any that no save can stand in for.
func (c *Collector) owesFindings() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.found) > 0
}
