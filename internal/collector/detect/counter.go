package detect

const (
	// A series' own rises and falls decide its kind from enoughMoves on. Both are halved at mostMoves.
	enoughMoves = 8
	mostMoves   = 64
	// longestStep is the most polling intervals over which a counter's rate is believed.
	longestStep = 8
	// A counter is cached if it stands still and then leaps by leapAt or more, in cachedAfter of its first windows.
	leapAt      = 1000
	cachedAfter = 3
)

// A reader turns a series' samples into the values to test: a gauge's own, or a counter's rates.
type reader struct {
	LastTime   int64 // of the last sample, in Unix nanoseconds; 0 before the first
	LastValue  float64
	FirstValue float64
	Interval   float32 // usual time between samples, in nanoseconds

	Rises, Falls uint8
	Leaps        uint8
	Counter      bool
	Rested       bool // the last sample was the same as the one before
	Fell         bool // it has not risen since it last fell
}

// classify decides whether the series is a counter, taking this window's
// samples into account. A counter rises, and falls only when it wraps or is reset.
func (r *reader) classify(m *metric, samples []sample) (counter bool) {
	if m.config.Kind == Gauge || m.config.Kind == Counter {
		return m.config.Kind == Counter
	}
	if r.Rises+r.Falls >= mostMoves {
		if !r.Counter {
			return false
		}
		r.Rises, r.Falls = r.Rises/2, r.Falls/2 // A smooth gauge rises for hours, so a counter is never settled.
	}
	last := r.LastValue
	if r.LastTime == 0 {
		last, r.FirstValue = samples[0].value, samples[0].value
	}
	for _, one := range samples {
		// An idle counter may be reset, and a busy one wrap, as often as it rises.
		restarts := m.likelyCounter && one.value >= 0 && one.value < last/2 && (r.Rested || last >= 1<<31)
		switch {
		case restarts || r.Rises+r.Falls >= mostMoves:
		case one.value < last || one.value < 0:
			r.Falls++
		case one.value > last:
			r.Rises++
		}
		r.Rested, last = one.value == last, one.value
	}
	switch {
	case r.wanders():
		return false
	case r.Rises+r.Falls < enoughMoves:
		return m.likelyCounter || !m.likelyGauge && r.FirstValue == 0 && r.climbs()
	}
	return r.Counter || r.climbs()
}

func (r *reader) wanders() bool { return r.Falls >= 2 && int(r.Rises) < 4*int(r.Falls) }

// climbs takes three rises, since a fault on a constant gauge may take one or two.
// Beside a fall it takes eleven, which noise gives about once in a million series.
func (r *reader) climbs() bool {
	return r.Rises >= 3 && r.Falls == 0 || r.Rises >= 11 && int(r.Rises) >= 7*int(r.Falls)
}

// read appends a window's values. Young says that the series has no baseline yet.
func (r *reader) read(values []float64, samples []sample, at moment, young bool) []float64 {
	if !r.Counter {
		for _, one := range samples {
			values = append(values, one.value)
		}
		return values
	}
	lastTime, last := r.LastTime, r.LastValue
	sum, still, leap := 0.0, 0, 0.0
	for _, one := range samples {
		now, change := at.timeOf(one), one.value-last
		switch {
		case lastTime == 0:
		case !(change >= 0 && change <= 2*MaxValue): // It wrapped or was reset, or its agent gave no reading.
			r.Fell = one.value <= 0 || one.value > MaxValue
		case r.Fell && change > 0: // It may be back at its old total.
			r.Fell = false
		case r.Interval == 0 || float32(now-lastTime) <= longestStep*r.Interval:
			rate := change * 1e9 / float64(now-lastTime)
			values = append(values, rate)
			sum, still, leap = sum+rate, still+int(oneIf(change == 0)), max(leap, change)
		}
		lastTime, last = now, one.value
	}
	if young && 4*still >= len(values) && leap >= leapAt && r.Leaps < cachedAfter {
		r.Leaps++
	}
	switch {
	case r.Leaps < cachedAfter:
		return values
	case len(values) < len(samples): // The step that is unknown may have been the leap.
		return values[:0]
	}
	return append(values[:0], sum/float64(len(values))) // Only a whole window tells a cached counter's rate.
}
