package collector

import (
	"math"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A level that is handed over with a faulty or blind line is borrowed, if it may depend on who measures it. It stays as it
// came, unless over a tenth of the collector's other new lines are unlike their reserves on that metric.
// It is then dropped. But one that shows the fault cannot be learnt afresh, so it is moved to where this collector is.

// moveAfter is how many of its own windows a line waits for the other lines to be compared.
const moveAfter = 2

// borrow notes that a metric is tested against such a level.
func (c *Collector) borrow(name string, b wire.Baseline, mended bool) {
	if !c.lineTable.assignment.Reserves {
		return
	}
	if c.comparisons[name] == nil {
		c.comparisons[name] = new(comparison)
	}
	k := c.comparisons[name]
	k.later = append(k.later, b)
	k.metrics = append(k.metrics, &compared{Baseline: b, later: true, borrowed: true, mended: mended})
}

// checkBorrowed reports whether the metric's baseline now stays for good. One that it drops is only compared from then on.
func (c *Collector) checkBorrowed(name string, k *comparison, m *compared, st detect.Standing) (stays bool) {
	f := c.metricFits[m.Metric]
	if f.lines < fewestFits { // A faulty line often moves a step after the others.
		f = c.earlierFits[m.Metric]
	}
	if m.sampled = true; k.own || !k.answered || !f.elsewhere() {
		return k.own || k.windows > detect.WarmUp && f.lines >= fewestFits || k.windows > kindWindows
	}
	if m.Alerting {
		if st.Comparable && st.Now != m.Now { // Until its first sample, a series has the level that it was handed.
			m.polled++
		}
		if m.polled >= moveAfter {
			c.moveBorrowed(name, m, f, st.Now)
		}
		return m.polled >= moveAfter || k.windows > kindWindows
	}
	c.detector.Forget(c.lineTable.index[name], m.Metric)
	if d := c.doubts[name]; d != nil && d.earlier && d.stage != learning { // Its fault may be in this metric, and must show in another.
		d.stage, d.complete, d.verdicts = trying, false, 0
	}
	m.borrowed, c.unsaved = false, true
	return false
}

// moveBorrowed tests a faulty metric, which is now at some level, against the baseline that it would have had here.
func (c *Collector) moveBorrowed(name string, m *compared, f fit, level float64) {
	line, b := c.lineTable.index[name], m.Baseline
	b.Usual, b.Now = b.Usual+m.offset(f, level), level
	if f.offsets == 0 || !b.Valid() || !c.detector.Inherit(line, fromWire(b)) {
		return
	}
	c.detector.Hold(line, b.Metric, c.now())
	if d := c.doubts[name]; d != nil && d.stage != learning && !m.mended {
		for i := range d.expected {
			if d.expected[i].Metric == b.Metric {
				d.expected[i], d.stage, d.verdicts = b, trying, 0
			}
		}
	}
	c.unsaved = true
}

// offset returns how much higher a faulty metric measures here. That is what leaves its fault at its old size,
// but no more than some other line has shown, since the fault may have changed.
func (m *compared) offset(f fit, level float64) float64 {
	if !departed(m.Baseline, detect.Both) { // It comes and goes, and nobody has said how far.
		return min(max(0, f.least), f.most)
	}
	worse := math.Copysign(1, m.Now-m.Usual) // All that follows counts in the fault's direction.
	size, away := worse*(m.Now-m.Usual), worse*(level-m.Usual)
	// The other lines may share the fault, and not have alerted yet. So it is always possible that nothing has moved.
	nearest, most := min(worse*f.least, worse*f.most), max(worse*f.least, worse*f.most)
	least := min(nearest, 0)
	switch {
	case m.mended || away < nearest+size/2 && math.Abs(away-size) > size/4:
		size = 0
	case size > 2*(most-least): // It shows from any of those places. Only the worst is sure to let its repair show too.
		size /= 2
	}
	return worse * min(max(away-size, least), most)
}
