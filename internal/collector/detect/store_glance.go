package detect

import (
	"math"
	"time"
)

// A glance is what every window needs to know of a series. It lies in the series' row, since a pass over the series themselves waits for memory at each.
type glance struct {
	until    int64
	interval float32
	judged   bool // it has a verdict
	settled  bool // its warm-up is long over, and its pace is known
	// stirring says that it is young, troubled or on the move. The pooled noise and the anchors must then keep up with it.
	stirring bool
	dozing   bool // some of its fields are in its doze
	stirred  bool // since Stirred last asked
}

// warmSpare is for how many polls after its warm-up a series is still said to be in it, since the line's other collectors may be behind.
const warmSpare = 4

func (s *series) paceless() bool { return s.Reader.Interval == 0 || s.Reader.Unconfirmed }

func (s *series) glance(stirring bool) glance {
	outgrown := s.Baseline.Age > WarmUp+warmSpare && !s.Inherited
	return glance{until: s.Until, interval: s.Reader.Interval, judged: s.P > 0, settled: outgrown && !s.paceless(), stirring: stirring}
}

// stirs reports whether a series that has just been tested is anything but calm and mature.
func (s *series) stirs(m *metric) bool {
	const mature, lately = 3 * WarmUp, time.Hour
	b := &s.Baseline
	unsure := s.P == 0 || s.Passed || s.Withheld || s.Inherited || s.Reach == unreached || s.Reach == justReached
	recovering := s.Fault.Probation > 0 || s.AlertedAt != 0 && time.Duration(s.Reader.LastTime-s.AlertedAt) < lately
	losing := m.limited() && (!s.Counts[limit].idle() || s.Counts[limit].History.Windows < WarmUp)
	if unsure || recovering || losing || s.troubled() {
		return true
	}
	if len(m.sides) == 0 {
		return false
	}
	if b.Age < mature || b.Away > 0 {
		return true
	}
	rareErrors := m.errors() && b.Zeros > 0.5 // Any one of them moves the level far.
	drift := math.Abs(b.Level - b.Anchor)
	return !rareErrors && drift > b.Noise && drift > m.tolerance(b.Anchor)*decayShare
}

// Stirred reports whether any series of a line has been anything but calm, mature and current since the last call.
func (d *Detector) Stirred(line int) (stirred bool) {
	d.Learn()
	end := (d.buffer.closed + 1) * d.buffer.length
	for _, r := range d.index[line].refs {
		m := d.metrics[r.metric]
		m.series.putBack()
		row := &m.series.rows[r.slot]
		stirred = stirred || row.stirred || row.stirring || row.until < end || m.anyQuestioned && m.bindings[r.slot].questioned()
		row.stirred = row.stirring || row.until < end // Its return to calm is news too.
	}
	return stirred
}
