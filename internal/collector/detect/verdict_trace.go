package detect

import (
	"math"
	"slices"
)

// A trace is what a series keeps for its line's graph. No test reads it, and it is not saved.
type trace struct {
	mean    float32 // of the windows since the last Point, or of those before it if there are none
	windows uint16
	known   bool
}

// add takes a window's values.
func (t *trace) add(values []float64, counter bool) {
	sum, n := 0.0, 0.0
	for _, v := range values {
		if counter || !noReading(v) {
			sum, n = sum+v, n+1
		}
	}
	if t.windows == 0 {
		*t = trace{}
	}
	if n > 0 && t.windows < math.MaxUint16 {
		t.windows, t.known = t.windows+1, true
		t.mean += (float32(sum/n) - t.mean) / float32(t.windows)
	}
}

// A Point is one point of a series' graph.
type Point struct {
	// Metric and Selector, joined, are the series' name.
	Metric, Selector string
	// Value is the mean since the last Point, and for a counter that of its rate. It stands between slow polls,
	// and is NaN once they stop.
	Value float64
	// Low and High bound the healthy values. A side that is not tested is infinite, and one that is being learnt is NaN.
	Low, High float64
	// Usual is the baseline, or NaN.
	Usual float64
}

// TakePoints appends a Point for each series of a line, as of the last closed window, and starts on their next means.
func (d *Detector) TakePoints(to []Point, line int) []Point {
	d.Learn()
	end := (d.buffer.closed + 1) * d.buffer.length
	for _, id := range d.index[line].refs {
		m, o := d.bound(id)
		r := Point{Metric: m.name, Selector: m.series.selector(id.slot), Value: math.NaN()}
		var s *series
		if z := m.series.dozeOf(id.slot); z != nil {
			s = z.standIn(&m.series.rows[id.slot].glance, &d.scratch)
			r.Low, r.Usual, r.High = z.healthy()
		} else {
			_, s, _ = d.view(id)
			r.Low, r.Usual, r.High = s.healthy(m)
		}
		if s.trace.known && (s.trace.windows > 0 || s.current(o, end)) {
			r.Value = float64(s.trace.mean)
		}
		m.series.restartTrace(id.slot)
		to = append(to, r)
	}
	return to
}

// healthy returns the series' usual value, between those past which a lasting value is a fault.
func (s *series) healthy(m *metric) (least, usual, most float64) {
	switch m.role {
	case linkState:
		return slices.Min(m.config.Healthy), m.working(), slices.Max(m.config.Healthy)
	case success:
		return 1 - m.allowed(), 1, math.Inf(1)
	case lossRatio, lossPercent:
		return math.Inf(-1), 0, m.allowed() / m.failure(1)
	case noRole:
	}
	usual = math.NaN()
	var y reference
	if s.Baseline.Age >= WarmUp && !s.neverLive(m) {
		y.measure(m, s, []float64{s.Baseline.Last})
		usual = y.anchor
	}
	edges := y.edges(m, usual)
	if limit := m.config.Limit; limit != nil {
		if side := m.sides[0]; !(signs[side]*(*limit-edges[side]) > 0) {
			edges[side] = *limit
		}
	}
	return edges[low], usual, edges[high]
}

// edges returns, by side, the values past which a lasting one is a fault, around some usual value.
func (y *reference) edges(m *metric, usual float64) [2]float64 {
	edges := [2]float64{high: math.Inf(1), low: math.Inf(-1)}
	for _, side := range m.sides {
		if side == high || !y.mostlyZero {
			edges[side] = usual + signs[side]*max(y.bound, y.harm[side]+y.least)
		}
	}
	return edges
}

// healthy is that of a dozing series. Its edges move with its level.
func (z *doze) healthy() (least, usual, most float64) {
	usual = z.level
	if z.anchored {
		usual += float64(z.toAnchor)
	}
	return usual + float64(z.edges[low]), usual, usual + float64(z.edges[high])
}

// restartTrace begins a series' next mean. No verdict depends on that, so it is written in place, and ends no rest and no doze.
func (t *table) restartTrace(slot int32) {
	if z := t.dozeOf(slot); z != nil {
		z.trace.windows = 0
	} else if windows := find(t.packed(int(slot)), &layout.trace.windows); windows != nil {
		*windows = 0
	}
	if t.proposing() { // A forecast has added to the old mean.
		t.withdraw(int(slot))
		t.changed = append(t.changed, slot)
	}
}
