package collector

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A reading is what the test found in an undecided window. If an outage delays
// the news of a new epoch or address, the reports made meanwhile must be made again.
type reading struct {
	window    int64
	duty      *wire.Duty // that it was reported under
	lineTable lineTable
	// notable has, by line table index, the p-values at or under the cut, and NaN for no verdict.
	notable []verdict
	off     map[string]bool // by name
	// probed is set if it has probed lines. It is when the last of them fell silent, or the window's start if that is later.
	probed time.Time
}

type verdict struct {
	line int
	p    float64
	// unanswered says that it rests only on probes, perhaps of an old address. Their trouble began at since, in Unix nanoseconds.
	unanswered bool
	since      int64
}

// keep holds a window's reading, and drops those that are of no more use. The caller holds the lock.
func (c *Collector) keep(window int64, duty *wire.Duty, values []float64, off map[string]bool) {
	a := c.lineTable.assignment
	over := max(c.uplink.Decided(), window-a.Schedule().Horizon())
	c.readings = slices.DeleteFunc(c.readings, func(r reading) bool { return r.window <= over })
	r := reading{window: window, duty: duty, lineTable: c.lineTable, off: off}
	r.notable = make([]verdict, 0, c.stats.outliers+c.stats.noData) // There will be about as many as in the last window.
	cut := c.lineTable.cut()
	for line, p := range values {
		if r.probed.IsZero() && len(a.Addresses) > 0 && c.detector.Probed(line) {
			r.probed = a.Schedule().Start(window)
		}
		if p <= cut || math.IsNaN(p) {
			since, unanswered := c.unansweredLocked(line)
			if since = cmp.Or(since, a.Schedule().End(window)); unanswered && len(a.Addresses) > 0 && since.After(r.probed) {
				r.probed = since
			}
			r.notable = append(r.notable, verdict{line, p, unanswered, since.UnixNano()})
		}
	}
	c.readings = append(c.readings, r)
}

func (r *reading) values() []float64 {
	values := slices.Repeat([]float64{1}, len(r.lineTable.lines))
	for _, v := range r.notable {
		values[v.line] = v.p
	}
	return values
}

// A retraction says which verdicts on a line's old address were not about the line.
type retraction struct {
	// If voids is set, the change of address explains the silences that began from then on.
	from  time.Time
	voids bool
	// leased is when the line got its new address, if that is known. Even an older silence says nothing of a later window.
	leased time.Time
	// lost, if set, is from when on the answers at the old address may have been a stranger's.
	lost time.Time
}

func (r retraction) covers(v verdict, windowStart time.Time) bool {
	return v.unanswered && (r.voids && !time.Unix(0, v.since).Before(r.from) || !r.leased.IsZero() && !windowStart.Before(r.leased))
}

// retract leaves some lines with no verdict in the kept windows that blamed them for a silence, or passed them on a stranger's answers.
// The caller holds the lock.
func (c *Collector) retract(silences map[string]retraction) {
	for i := 0; i < len(c.readings) && len(silences) > 0; i++ {
		r, changed := &c.readings[i], false
		start := r.lineTable.assignment.Schedule().Start(r.window)
		for j, v := range r.notable {
			if silences[r.lineTable.lines[v.line]].covers(v, start) {
				r.notable[j], changed = verdict{line: v.line, p: math.NaN()}, true
			}
		}
		if r.retractAnswers(silences) || changed {
			c.uplink.Correct(r.report())
		}
	}
}

// retractAnswers reports whether it has changed anything. A clear fault stands, since no stranger's answer makes one.
func (r *reading) retractAnswers(retractions map[string]retraction) (changed bool) {
	end := r.lineTable.assignment.Schedule().End(r.window)
	for name, retraction := range retractions {
		line, tested := r.lineTable.index[name]
		if !tested || retraction.lost.IsZero() || !end.After(retraction.lost) {
			continue
		}
		switch at, found := slices.BinarySearchFunc(r.notable, line, func(v verdict, line int) int { return v.line - line }); {
		case !found:
			r.notable, changed = slices.Insert(r.notable, at, verdict{line: line, p: math.NaN()}), true
		case !memory.ClearFault(r.notable[at].p):
			r.notable[at], changed = verdict{line: line, p: math.NaN()}, true
		}
	}
	return changed
}

func (r *reading) report() wire.Report {
	return wire.Report{Epoch: r.duty.Epoch, Window: r.window, Report: r.lineTable.findings(r.duty, r.values(), r.off)}
}

// probed returns that of a window's reading, and when each silence in it began.
func (c *Collector) probed(window int64) (silences uplink.Silences) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.readings, func(r reading) bool { return r.window == window }); i >= 0 {
		r := &c.readings[i]
		silences = uplink.Silences{Newest: r.probed, Began: map[string]time.Time{}}
		for _, v := range r.notable {
			if v.unanswered {
				silences.Began[r.lineTable.lines[v.line]] = time.Unix(0, v.since)
			}
		}
	}
	return silences
}

// revise returns new reports for the kept windows that the assignment puts in another epoch:
// a later one, or after a restore an earlier one. The caller holds the lock.
func (c *Collector) revise() (reports []wire.Report) {
	for i := range c.readings {
		r := &c.readings[i]
		if duty := c.lineTable.assignment.For(r.window); duty.Epoch != r.duty.Epoch && r.window >= duty.FirstWindow && len(duty.Lines) > 0 {
			r.duty = duty
			reports = append(reports, r.report())
		}
	}
	return reports
}
