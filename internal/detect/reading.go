package detect

import (
	"math"
	"slices"
)

// A reading is what a series gave in one window.
type reading struct {
	values, sorted []float64
	spare          []float64 // as long as values, for anyone's use
	signed         bool      // the metric runs below zero too, so zero is a value like any other
	zeros          int
	step           float64 // smallest nonzero difference between values; +Inf if there is none
}

// longestStep is the most polling intervals over which a counter's rate is believed.
const longestStep = 8

// read returns a gauge's values, or a counter's rates. A counter that falls has wrapped or
// been reset, and the rate across that step is unknown. In a long gap it may do so unseen.
func (s *series) read(samples []sample, at moment, signed bool, buffers *scratch) reading {
	r := reading{values: buffers.values[:0], step: math.Inf(1), signed: signed}
	lastTime, last := s.LastTime, s.LastValue
	for _, one := range samples {
		now, change := at.timeOf(one), one.value-last
		switch {
		case !s.Counter:
			r.values = append(r.values, one.value)
			if size := math.Abs(change); size < r.step && size > 0 && lastTime != 0 {
				r.step = size
			}
		case lastTime != 0 && change >= 0 && (s.Interval == 0 || float32(now-lastTime) <= longestStep*s.Interval):
			r.values = append(r.values, change*1e9/float64(now-lastTime))
		}
		lastTime, last = now, one.value
	}
	if s.cached() {
		r.average(len(samples))
	}
	for _, v := range r.values {
		if v == s.rest() && !signed {
			r.zeros++
		}
	}
	r.sorted = append(buffers.sorted[:0], r.values...)
	sortValues(r.sorted)
	r.spare = slices.Grow(buffers.spare[:0], len(r.values))[:len(r.values)]
	buffers.values, buffers.sorted, buffers.spare = r.values, r.sorted, r.spare
	return r
}

// binary reports whether a window holds only zeros and ones.
func (r *reading) binary() bool {
	return !slices.ContainsFunc(r.values, func(v float64) bool { return v != 0 && v != 1 })
}
