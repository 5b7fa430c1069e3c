package collector

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A level that is handed over with a faulty or blind line is borrowed, if it may depend on who measures it. It stays as it
// came, unless over a tenth of the collector's other new lines are unlike their reserves on that metric.
// It is then dropped, and only bounds what a faulty line may be learnt as.
// But one that shows the fault cannot be learnt afresh, so it is moved to where this collector is.

// fewestOffsets is how many other lines show how far a level may have moved. At most one line in twenty moves further than all of so many.
const fewestOffsets = 19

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
	c.comparisons[name].borrow(b, mended)
}

func (k *comparison) borrow(b wire.Baseline, mended bool) *compared {
	m := &compared{Baseline: b, later: true, borrowed: true, mended: mended}
	k.later = append(k.later, b)
	k.metrics = append(slices.DeleteFunc(k.metrics, func(old *compared) bool { return old.Metric == b.Metric && old.later }), m)
	return m
}

// checkBorrowed reports whether the metric's baseline now stays for good.
func (c *Collector) checkBorrowed(name string, k *comparison, m *compared, st detect.Standing, news *faultNotice) (stays bool) {
	f := c.metricFits[m.Metric]
	if f.Lines < fewestFits { // A faulty line often moves a step after the others.
		f = c.earlierFits[m.Metric]
	}
	if m.dropped {
		m.others = m.others.widened(f)
		return c.checkDropped(name, m, st, news)
	}
	if m.sampled = true; k.own || !k.answered || !f.elsewhere() {
		return k.own || k.windows > detect.WarmUp && f.Lines >= fewestFits || k.windows > kindWindows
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
	// A reserve may be from before several moves, so the other lines' offsets say nothing of it.
	d := c.doubts[name]
	m.dropped = d != nil && !d.earlier && d.stage != learning
	m.borrowed, c.unsaved = m.dropped, true
	return false
}

// widened returns offsets that cover those of both fits.
func (f fit) widened(by fit) fit {
	switch {
	case f.Offsets == 0:
		return by
	case by.Offsets == 0:
		return f
	}
	return fit{Offsets: max(f.Offsets, by.Offsets), Least: min(f.Least, by.Least), Most: max(f.Most, by.Most)}
}

// checkDropped holds a faulty line to a level that was dropped, moved as far as any other line makes likely.
// Otherwise a line that comes back worse than it was would be learnt so. It reports whether that is over.
func (c *Collector) checkDropped(name string, m *compared, st detect.Standing, news *faultNotice) (over bool) {
	line, d, f := c.lineTable.index[name], c.doubts[name], m.others
	switch m.sampled = st.Sampled; {
	case m.adopted: // Its test has yet to find the fault.
		m.away = st.Away
		return st.Comparable && !st.Away || st.Alerting || st.Learnt
	case news.recovered(line) || st.Comparable && (st.Began || f.Offsets < fewestOffsets): // It is compared like any reserve.
		m.borrowed, m.dropped, m.away = false, false, false
		return false
	case !st.Comparable:
		return st.Warm
	case st.Now == 0 || st.Now == m.Usual: // It has no true reading, and so no place.
		return false
	}
	moved, spread := *m, f.Most-f.Least
	moved.Usual += min(max(st.Now-m.Usual, min(0, f.Least-spread)), max(0, f.Most+spread))
	st = c.detector.Compare(line, fromWire(moved.Baseline))
	if m.away = st.Away && st.Far && moved.Valid(); !m.away {
		m.unjudged = 0
		return st.Warm
	}
	c.detector.Disown(line, m.Metric)
	if m.unjudged++; m.unjudged <= departedFor || d != nil && !d.vouches() {
		return false
	}
	m.Baseline = moved.Baseline
	return !c.adoptReserve(name, m, st)
}

// moveBorrowed tests a faulty metric, which is now at some level, against the baseline that it would have had here.
func (c *Collector) moveBorrowed(name string, m *compared, f fit, level float64) {
	line, b := c.lineTable.index[name], m.Baseline
	b.Usual, b.Now = b.Usual+m.offset(f, level), level
	if f.Offsets == 0 || !b.Valid() || !c.detector.Inherit(line, fromWire(b)) {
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
		return min(max(0, f.Least), f.Most)
	}
	worse := math.Copysign(1, m.Now-m.Usual) // All that follows counts in the fault's direction.
	size, away := worse*(m.Now-m.Usual), worse*(level-m.Usual)
	// The other lines may share the fault, and not have alerted yet. So it is always possible that nothing has moved.
	nearest, most := min(worse*f.Least, worse*f.Most), max(worse*f.Least, worse*f.Most)
	least := min(nearest, 0)
	switch {
	case m.mended || away < nearest+size/2 && math.Abs(away-size) > size/4:
		size = 0
	case size > 2*(most-least): // It shows from any of those places. Only the worst is sure to let its repair show too.
		size /= 2
	}
	return worse * min(max(away-size, least), most)
}
