package detect

import "slices"

// A dead line has no errors and no traffic, and some pollers give it a delay of 0. None of that says what the line is like when it works.
// A live line's errors or delay may be 0 too, so only its probes and links tell the two apart.

// withoutUnanswered returns a metric's samples in a batch, less the delays of 0 on dead lines.
func (d *Detector) withoutUnanswered(b *batch, id MetricID, dead []bool) []sample {
	m, samples := d.metrics[id], b.samples[id]
	if m.quantity != delay || m.config.Bad != High || m.setup || m.role != noRole || !slices.ContainsFunc(samples, func(s sample) bool { return s.value == 0 }) {
		return samples
	}
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.value == 0 && dead[m.bindings[s.slot].Line] })
}

// A run of zeros on a dead line is usual for mostZeroWindows if nearly all a series' values are 0.
const mostZeroWindows = 32

// followOutage reports whether a window's values may be a dead line's, which a warm baseline must not learn.
// Those are zeros, or under half the usual errors.
//
// The line may only ignore its probes, so any other level is learnt. Leaving out every
// zero of a series that has many anyway would then raise its level, so it learns the first of each run.
func (s *series) followOutage(m *metric, at *moment) bool {
	b := &s.Baseline
	quiet := b.Last == 0
	if m.errors() {
		quiet = b.Lasting.quiet()
	}
	if !at.dead || b.Age < WarmUp || !quiet {
		s.quietFor = 0
		return false
	}
	s.quietFor = min(s.quietFor+1, mostZeroWindows)
	return m.errors() || float32(s.quietFor) >= mostZeroWindows*b.Zeros
}

// deadLines says, by line, whether all its probes were lost in a batch or, if it has none, all its links were down.
// One that is polled less often counts by its last sample. The result is valid until the next call.
func (d *Detector) deadLines(b *batch) []bool {
	cleared := func(flags *[]bool, size int) []bool {
		*flags = append((*flags)[:0], make([]bool, size)...)
		return *flags
	}
	dead := cleared(&d.scratch.dead, len(d.lines))
	for _, kind := range []liveness{implies, proves} {
		works := cleared(&d.scratch.works, len(d.lines))
		for id, m := range d.metrics {
			if m.role == noRole || m.liveness != kind {
				continue
			}
			take := func(slot int, value float64) {
				line := m.bindings[slot].Line
				works[line] = works[line] || m.failure(value) < 1
				dead[line] = !works[line]
			}
			polled := cleared(&d.scratch.polled, m.series.len())
			if id < len(b.samples) {
				for _, s := range b.samples[id] {
					polled[s.slot] = true
					take(int(s.slot), s.value)
				}
			}
			for slot, p := range m.series.allPacked {
				if !polled[slot] && peek(p, &layout.Reader.LastTime) != 0 && peek(p, &layout.Until) >= b.start {
					take(slot, peek(p, &layout.Reader.LastValue))
				}
			}
		}
	}
	return dead
}

// afterOutage reports whether a steady series has just come back from the loss of much of its level.
// That was an outage, however short, and no noise for other lines to allow for.
func (t *sideTest) afterOutage() bool {
	const left, steady = 0.6, 20
	s := t.series
	return t.side == low && !s.Reader.Counter && t.level > steady*t.noise && t.previous < left*t.level && s.Baseline.Last >= left*t.level
}
