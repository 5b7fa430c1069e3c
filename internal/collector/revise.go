package collector

import (
	"cmp"
	"math"
	"slices"
	"time"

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
	// silenced is when the last of its unanswered lines fell silent, if it has any.
	silenced time.Time
}

type verdict struct {
	line int
	p    float64
	// unanswered says that it rests only on probes, perhaps of an old address. Their trouble began at since, in Unix nanoseconds.
	unanswered bool
	since      int64
}

// keep holds a window's reading, and drops those that are of no more use. The caller holds the lock.
func (c *Collector) keep(window int64, duty *wire.Duty, values []float64) {
	a := c.lineTable.assignment
	over := max(c.uplink.Decided(), window-a.Schedule().Horizon())
	c.readings = slices.DeleteFunc(c.readings, func(r reading) bool { return r.window <= over })
	r := reading{window: window, duty: duty, lineTable: c.lineTable}
	cut := c.lineTable.cut()
	for line, p := range values {
		if p <= cut || math.IsNaN(p) {
			since, unanswered := c.detector.Unanswered(line)
			if since = cmp.Or(since, a.Schedule().End(window)); unanswered && len(a.Addresses) > 0 && since.After(r.silenced) {
				r.silenced = since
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

// retract leaves some lines with no verdict in the kept windows that blamed them for a silence. It takes from when on each one's silences are void.
// The caller holds the lock.
func (c *Collector) retract(silences map[string]time.Time) {
	for i := 0; i < len(c.readings) && len(silences) > 0; i++ {
		r, changed := &c.readings[i], false
		for j, v := range r.notable {
			if from, void := silences[r.lineTable.lines[v.line]]; void && v.unanswered && v.since >= from.UnixNano() {
				r.notable[j], changed = verdict{line: v.line, p: math.NaN()}, true
			}
		}
		if changed {
			c.uplink.Correct(r.report())
		}
	}
}

func (r *reading) report() wire.Report {
	return wire.Report{Epoch: r.duty.Epoch, Window: r.window, Report: r.lineTable.findings(r.duty, r.values())}
}

// silenced returns that of a window's reading.
func (c *Collector) silenced(window int64) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.readings, func(r reading) bool { return r.window == window }); i >= 0 {
		return c.readings[i].silenced
	}
	return time.Time{}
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
