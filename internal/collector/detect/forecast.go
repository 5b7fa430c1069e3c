package detect

import "slices"

// A forecast is the verdicts of an open window, as its samples so far give
// them. It is worked out on copies of the series, so it teaches nothing.
type forecast struct {
	verdicts
	batch *batch // nil if there is no forecast
	seen  []int  // by metric, how many of the batch's samples it covers
	stale []bool // by line
	// voided lists the lines that have changed since without a sample, as by a standby's.
	voided []int
}

// Forecast does ahead of time what Seal would, so that Seal has only the lines
// with later samples left to test. It changes no verdict.
func (d *Detector) Forecast(window int64) {
	d.Learn()
	b := d.buffer.oldest(window)
	if b == nil {
		return
	}
	f := &d.forecast
	if !f.markStale(b, len(d.lines), d.metrics) {
		return
	}
	for line, stale := range f.stale {
		if stale {
			f.reset(line, b.start+d.buffer.length <= d.index[line].crowdedUntil)
		}
	}
	for id, m := range d.metrics {
		wanted := d.scratch.wanted[:0]
		for slot := range m.bindings {
			wanted = append(wanted, f.stale[m.bindings[slot].Line])
		}
		d.scratch.wanted = wanted
		samples, _ := d.measured(b, MetricID(id))
		d.try(MetricID(id), m, b, d.scratch.group(samples, len(m.series), wanted), wanted)
	}
	for line, stale := range f.stale {
		if stale {
			f.finish(line)
		}
	}
}

// void says that a line has changed without a sample.
func (f *forecast) void(line int) {
	if f.batch != nil && (len(f.voided) == 0 || f.voided[len(f.voided)-1] != line) {
		f.voided = append(f.voided, line)
	}
}

// markStale finds the lines whose forecast does not cover b, and reports whether there are any.
func (f *forecast) markStale(b *batch, lines int, metrics []*metric) (found bool) {
	if found = f.batch != b || len(f.stale) != lines; found {
		f.resize(lines)
		f.batch, f.seen = b, f.seen[:0]
		f.stale = slices.Grow(f.stale[:0], lines)[:lines]
	}
	for line := range f.stale {
		f.stale[line] = found
	}
	for _, line := range f.voided {
		if line < lines {
			f.stale[line], found = true, true
		}
	}
	f.voided = f.voided[:0]
	f.seen = append(f.seen, make([]int, len(b.samples)-len(f.seen))...)
	for id, samples := range b.samples {
		for _, s := range samples[f.seen[id]:] {
			f.stale[metrics[id].bindings[s.slot].Line], found = true, true
		}
		f.seen[id] = len(samples)
	}
	return found
}

// try adds one metric's verdicts to the forecast of each stale line. samples are those of their slots, which are the wanted ones, in order.
func (d *Detector) try(id MetricID, m *metric, b *batch, samples []sample, wanted []bool) {
	f, at := &d.forecast, d.moment(b)
	at.trial = true
	for slot := range m.series {
		if !wanted[slot] {
			continue
		}
		trial := m.series[slot]
		if len(samples) > 0 && int(samples[0].slot) == slot {
			var group []sample
			group, samples = firstSeries(samples)
			at.paces = d.paces[d.lines[m.bindings[slot].Line]]
			trial.step(m, group, at, &d.scratch)
		}
		f.add(ref{int32(id), int32(slot)}, m, &trial, at.start+at.length)
	}
}

// Seal is Close for a caller in a hurry: it leaves the learning to Learn.
func (d *Detector) Seal(window int64) []float64 {
	d.followNumbers((window + 1) * d.buffer.length)
	if d.Forecast(window); d.buffer.oldest(window) == nil {
		return d.Close(window)
	}
	d.sealed, d.forecast.batch = d.buffer.close(window)[0], nil
	return d.forecast.p
}

// Learn learns from the window that was sealed last. Any method that needs it done calls it.
func (d *Detector) Learn() {
	if b := d.sealed; b != nil {
		d.sealed = nil
		d.conclude(b.window, b)
	}
}
