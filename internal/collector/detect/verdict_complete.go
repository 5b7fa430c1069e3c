package detect

// A sample voids its line's forecast. So a line that is forecast before its last poll of a window is tested twice,
// and one that is left to the close delays the report. This file guesses when that poll has come. A wrong guess only costs time.

// ForecastComplete is Forecast for only the lines whose samples seem to have all come.
func (d *Detector) ForecastComplete(window int64) {
	d.Learn()
	if b := d.buffer.oldest(window); b != nil && !d.fewComplete(b) {
		d.forecastOf(window, completeLines)
	}
}

// fewComplete reports whether nearly all lines await samples, so that a pass over them would find little to test. It goes by a sample of them.
func (d *Detector) fewComplete(b *batch) bool {
	const few = 16 // one in so many
	seen, complete := 0, 0
	for line := 0; line < len(d.lines); line += stride {
		seen++
		if !d.awaitsSample(line, b) {
			complete++
		}
	}
	return few*complete < seen
}

// putOffIncomplete leaves the stale lines that await samples to a later try. It reports whether there are any.
func (d *Detector) putOffIncomplete(b *batch) (found bool) {
	f := &d.forecast
	for line, stale := range f.stale {
		if stale && d.awaitsSample(line, b) {
			f.void(line)
			f.stale[line], found = false, true
		}
	}
	return found
}

// awaitsSample reports whether any series of a line is likely to add to a batch.
func (d *Detector) awaitsSample(line int, b *batch) bool {
	for _, r := range d.index[line].refs {
		m, o := d.bound(r)
		seen, newest := &m.series.rows[r.slot].glance, o.Source.Newest.Time
		poll := int64(min(seen.interval, float32(longestPeriod)))
		stopped, unknown := seen.until < b.start, newest == 0 // Observe notes no newest sample.
		next := newest + poll + poll/100                      // A poll that is due on the very end is the next window's.
		if stopped || unknown || next >= b.start+d.buffer.length {
			continue
		}
		// The polls of a feed that is late never seem to reach the window's end. It has done once they span a window, but for some jitter.
		if untested := newest - m.series.lastTime(int(r.slot)); untested+poll/4 < d.buffer.length {
			return true
		}
	}
	return false
}
