package collector

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A reading is what the test found in an undecided window. If an outage delays
// the news of a new epoch, the reports made meanwhile must be made again.
type reading struct {
	window    int64
	epoch     uint64 // that it was reported under
	lineTable lineTable
	// notable has, by line table index, the p-values at or under the cut, and NaN for no verdict.
	notable []verdict
}

type verdict struct {
	line int
	p    float64
}

// keep holds a window's reading, and drops those that are of no more use. The caller holds the lock.
func (c *Collector) keep(window int64, values []float64) {
	a := c.lineTable.assignment
	over := max(c.uplink.Decided(), window-a.Schedule().Horizon())
	c.readings = slices.DeleteFunc(c.readings, func(r reading) bool { return r.window <= over })
	r := reading{window: window, epoch: a.For(window).Epoch, lineTable: c.lineTable}
	cut := c.lineTable.cut()
	for line, p := range values {
		if p <= cut || math.IsNaN(p) {
			r.notable = append(r.notable, verdict{line, p})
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

// revise returns new reports for the kept windows that the assignment puts in another epoch:
// a later one, or after a restore an earlier one. The caller holds the lock.
func (c *Collector) revise() (reports []wire.Report) {
	for i := range c.readings {
		r := &c.readings[i]
		if duty := c.lineTable.assignment.For(r.window); duty.Epoch != r.epoch && r.window >= duty.FirstWindow && len(duty.Lines) > 0 {
			r.epoch = duty.Epoch
			reports = append(reports, wire.Report{Epoch: duty.Epoch, Window: r.window, Report: r.lineTable.findings(duty, r.values())})
		}
	}
	return reports
}
