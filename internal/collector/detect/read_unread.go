package detect

import (
	"math"
	"slices"
)

// A device's code for "no reading" may be all that shows of a cut. But while the line's states show it up, it only says that the device
// could not measure. Such a sample is then as if it had not come: it is no fault and ends none, and a line that needs it goes blind.

// withoutUnread returns a level's samples in a batch, less those.
func (d *Detector) withoutUnread(b *batch, id MetricID, samples []sample) []sample {
	m := d.metrics[id]
	unread := func(s sample) bool { return noReading(s.value) && !math.IsInf(s.value, 0) && s.value != belowRange } // No light at all is a measurement.
	if !m.isLevel() || m.quantity == delay || m.config.Kind == Counter || !slices.ContainsFunc(samples, unread) {
		return samples
	}
	at, upAt := d.moment(b), d.linksUpAt(b)
	return slices.DeleteFunc(slices.Clone(samples), func(one sample) bool {
		up := upAt[m.bindings[one.slot].Line]
		if !unread(one) || up <= 0 {
			return false
		}
		s := m.series.read(int(one.slot), &d.scratch.series)
		if down := d.downtimeOf(int(m.bindings[one.slot].Line)); down != nil && down.Holes.endAfter(s.Reader.LastTime) {
			return false // Its first poll after a hole is passed over, which keeps its verdict.
		}
		since := at.timeOf(one)
		if s.WellAt != 0 && noReading(s.Reader.LastValue) {
			since = s.WellAt + int64(s.Reader.Interval)
		}
		// A state that is polled far more slowly than the level has yet to show that, and the cut must not wait for it.
		return !s.Reader.Counter && up+max(int64(s.Reader.Interval/2), at.length) >= since
	})
}

// linksUpAt returns, by line, the time of the last poll of its links if all that are in use were up throughout a batch.
// It is 0 for a line that has none, and negative if one was down. The result is valid until the next call.
func (d *Detector) linksUpAt(b *batch) []int64 {
	upAt, at := extended(d.scratch.upAt[:0], len(d.lines)), d.moment(b)
	d.scratch.upAt = upAt
	for id, m := range d.metrics {
		if m.role != linkState {
			continue
		}
		take := func(slot int, polled int64, value float64) {
			o := &m.bindings[slot]
			switch {
			case m.failure(value) == 0 && upAt[o.Line] >= 0:
				upAt[o.Line] = max(upAt[o.Line], polled)
			case m.failure(value) > 0 && (!o.sibling || m.series.read(slot, &d.scratch.series).Reach != unreached):
				upAt[o.Line] = -1
			}
		}
		polled := extended(d.scratch.polled[:0], m.series.len())
		d.scratch.polled = polled
		for _, s := range b.samples[id] {
			polled[s.slot] = true
			take(int(s.slot), at.timeOf(s), s.value)
		}
		for slot, p := range m.series.allPacked {
			last, value := peek(p, &layout.Reader.LastTime), peek(p, &layout.Reader.LastValue)
			lostWhileDown := m.failure(value) > 0 && !peek(p, &layout.Retired)
			if !polled[slot] && last != 0 && (peek(p, &layout.Until) > b.start || lostWhileDown) {
				take(slot, last, value)
			}
		}
	}
	return upAt
}
