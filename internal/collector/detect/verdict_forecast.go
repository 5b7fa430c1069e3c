package detect

import (
	"cmp"
	"slices"
)

// A series takes the test once for each window. That is done on a copy, which gives a verdict and proposes
// what the series becomes. So it can be done before the close, and again for the lines that get more samples.
// The proposals are committed afterwards, when that delays no report.

// A forecast is what the samples so far make of an open window.
type forecast struct {
	verdicts
	batch   *batch // nil if there is no forecast
	metrics []metricForecast
	stale   []bool // by line
	// voided lists the lines that have changed since without a sample, as by a standby's, and those that were put off.
	voided    []int
	downtimes proposedDowntimes
}

type metricForecast struct {
	seen      int      // how many of the batch's samples it covers
	tested    bool     // some of them were
	waiting   []sample // those that wait for a companion's
	teachings []teaching
}

// A scope says which lines a forecast covers.
type scope uint8

const (
	allLines scope = iota
	// completeLines are those that await no more of the window's samples: see verdict_complete.go.
	completeLines
)

// Forecast does ahead of time what Seal would, so that Seal has only the lines
// with later samples left to test. It changes no verdict.
func (d *Detector) Forecast(window int64) { d.forecastOf(window, allLines) }

func (d *Detector) forecastOf(window int64, covered scope) {
	d.Learn()
	if b := d.buffer.oldest(window); b != nil {
		d.try(b, covered, true, &d.verdicts)
	}
}

// try brings the forecast up to date with a batch. Told says that its verdicts are a window's. last has those of the window before, or is nil.
func (d *Detector) try(b *batch, covered scope, told bool, last *verdicts) {
	f, end := &d.forecast, b.start+d.buffer.length
	afresh := f.batch != b || len(f.stale) != len(d.lines)
	if afresh {
		f.begin(b, len(d.lines), d.metrics)
	}
	if found := f.markStale(b, d.metrics, afresh, last); !found {
		return
	}
	dead := d.deadLines(b)
	tested := make([][]sample, len(d.metrics))
	for id := range d.metrics {
		tested[id], f.metrics[id].waiting = d.measured(b, MetricID(id), dead)
	}
	if afresh {
		if told {
			d.letRest(last, tested, end)
		}
		f.basis = d.basisAt(end)
	}
	if covered == completeLines && d.putOffIncomplete(b) && !slices.Contains(f.stale, true) {
		return
	}
	for line, stale := range f.stale {
		if stale {
			f.reset(line, d.markOf(line, end) != nil)
		}
	}
	d.followDowntimes(b, tested)
	for id := range d.metrics {
		d.tryMetric(MetricID(id), b, tested[id], dead, told, afresh)
	}
	for line, stale := range f.stale {
		if stale {
			f.finish(line, f.downtimes.get(line))
		}
	}
}

// begin drops what was forecast of any other batch.
func (f *forecast) begin(b *batch, lines int, metrics []*metric) {
	f.resize(lines)
	f.batch, f.stale = b, slices.Grow(f.stale[:0], lines)[:lines]
	f.downtimes.followed = f.downtimes.followed[:0]
	for id := range f.metrics {
		f.metrics[id].teachings = f.metrics[id].teachings[:0]
	}
	for _, m := range metrics {
		m.series.withdrawAll()
	}
}

// void says that a line has changed without a sample.
func (f *forecast) void(line int) {
	if f.batch != nil && (len(f.voided) == 0 || f.voided[len(f.voided)-1] != line) {
		f.voided = append(f.voided, line)
	}
}

// markStale finds the lines whose forecast does not cover b, and reports whether there are any. A line that has changed does not rest on its last verdict.
func (f *forecast) markStale(b *batch, metrics []*metric, afresh bool, last *verdicts) (found bool) {
	found = afresh
	for line := range f.stale {
		f.stale[line] = afresh
	}
	for _, line := range f.voided {
		if line < len(f.stale) {
			f.stale[line], found = true, true
		}
	}
	f.voided = f.voided[:0]
	f.metrics = append(f.metrics, make([]metricForecast, len(metrics)-len(f.metrics))...)
	b.samples = append(b.samples, make([][]sample, max(len(metrics)-len(b.samples), 0))...)[:len(metrics)]
	for id, m := range metrics {
		samples, own := b.samples[id], &f.metrics[id]
		m.series.putBack()
		for _, slot := range m.series.changed {
			f.stale[m.bindings[slot].Line], found = true, true
			last.wake(m.bindings[slot].Line)
		}
		if !afresh {
			for _, s := range samples[own.seen:] {
				f.stale[m.bindings[s.slot].Line], found = true, true
			}
		}
		own.seen, m.series.changed = len(samples), m.series.changed[:0]
	}
	return found
}

// tryMetric tests one metric's series on the stale lines.
func (d *Detector) tryMetric(id MetricID, b *batch, samples []sample, dead []bool, told, afresh bool) {
	f, own, m, at := &d.forecast, &d.forecast.metrics[id], d.metrics[id], d.moment(b)
	wanted := d.scratch.wanted[:0]
	m.anyQuestioned = false
	for slot := range m.bindings {
		o := &m.bindings[slot]
		wanted, m.anyQuestioned = append(wanted, f.stale[o.Line]), m.anyQuestioned || o.questioned()
	}
	d.scratch.wanted = wanted
	all := afresh || !slices.Contains(wanted, false)
	d.scratch.teachings = slices.DeleteFunc(own.teachings, func(t teaching) bool { return wanted[t.slot] })
	// A closed batch that is tested whole needs no second copy of the series.
	final := all && b.window <= d.buffer.closed
	own.tested = len(samples) > 0
	d.scratch.chain(samples, len(wanted))
	run := seriesRun{d: d, m: m, id: id, at: at, told: told, final: final, mayDoze: m.mayDoze() && !d.wakeful}
	turns := m.turns()
	firstTeacher := uint32((turns - b.window/turnLength%turns) % turns)
	for slot, isWanted := range wanted {
		if !isWanted {
			continue
		}
		line := m.bindings[slot].Line
		at.slot, at.dead, at.teaches = int32(slot), dead[line], uint32(slot)%uint32(turns) == firstTeacher
		if len(d.paces) > 0 {
			at.paces = d.paces[d.lines[line]]
		}
		run.try(d.scratch.own(samples, slot))
	}
	if own.teachings = d.scratch.teachings; final {
		m.series.commit()
	}
}

// Close ends a window, and any earlier ones that are still open. It returns the
// window's p-value for each line, NaN where there is no verdict. The slice is
// valid until the next Close. A window that is already closed has no verdicts.
func (d *Detector) Close(window int64) []float64 {
	p := d.Seal(window)
	d.Learn()
	return p
}

// Seal is Close for a caller in a hurry: it leaves the learning to Learn.
func (d *Detector) Seal(window int64) []float64 {
	if window == d.settled && len(d.verdicts.p) == len(d.lines) {
		return d.verdicts.p
	}
	d.followNumbers((window + 1) * d.buffer.length)
	d.settled = unopened
	last := &d.verdicts
	if d.forecast.batch == nil { // Without forecasts, one set of verdicts is enough.
		d.verdicts, d.forecast.verdicts, last = verdicts{}, d.verdicts, &d.forecast.verdicts
	}
	for _, b := range d.buffer.close(window) {
		earlier := b.window < window
		d.passGauges(b)
		d.noteLateRows(b)
		d.try(b, allLines, b.window == d.buffer.closed, last)
		last = nil
		if d.finishBatch(b); earlier {
			d.commit()
		}
	}
	d.verdicts, d.forecast.verdicts, d.sealed = d.forecast.verdicts, d.verdicts, window
	return d.verdicts.p
}

// Settle closes a window ahead of time, for a caller that knows it to have all its samples. Unlike Forecast, it leaves nothing in memory.
// Seal then gives the same verdicts. If the lines or baselines have changed since, it gives them as they stand between polls.
func (d *Detector) Settle(window int64) {
	d.Close(window)
	if d.settled = window; d.buffer.spare != nil {
		spareBatches.Put(d.buffer.spare)
		d.buffer.spare = nil
	}
}

// finishBatch passes on to the next batch the samples that wait for a companion's.
func (d *Detector) finishBatch(b *batch) {
	for id, own := range d.forecast.metrics {
		for _, s := range own.waiting {
			d.buffer.add(s.slot, MetricID(id), d.moment(b).timeOf(s), s.value)
		}
	}
	d.commitDowntimes(b.start + d.buffer.length)
	d.buffer.recycle(b)
	d.forecast.batch = nil
}

// Learn learns from the window that was sealed last. Any method that needs it done calls it.
func (d *Detector) Learn() {
	if d.sealed != unopened {
		d.conclude(d.sealed)
	}
}

func (d *Detector) conclude(window int64) {
	d.sealed = unopened
	d.commit()
	d.countPlaces()
	d.expirePaces(window)
	d.forgetStrayTrains(window)
	d.removeMarks(func(k mark) bool { return k.Until < (window+1)*d.buffer.length })
	for line := range d.verdicts.lines {
		if d.verdicts.lines[line].waking {
			for m, s := range d.seriesOf(line) {
				s.wake(m, window*d.buffer.length)
			}
		}
	}
	d.reviewSiblings((window + 1) * d.buffer.length)
	d.reviewLights()
	d.settleClaims()
}

// commit makes the forecast of a closed batch come true.
func (d *Detector) commit() {
	for id, own := range d.forecast.metrics {
		m := d.metrics[id]
		m.series.commit()
		// Sums depend on their order, and that must not depend on which lines were forecast when.
		slices.SortStableFunc(own.teachings, func(a, b teaching) int { return cmp.Compare(a.slot, b.slot) })
		for _, t := range own.teachings {
			m.learn(t)
		}
		if len(own.teachings) < cap(own.teachings)/4 { // At first every series teaches.
			d.forecast.metrics[id].teachings = nil
		}
		if own.tested {
			m.followWindow()
		}
	}
}
