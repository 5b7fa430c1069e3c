package detect

import (
	"slices"
	"time"
)

// A straggler is a delayed sample that is older than one which its series has tested.
// Stragglers are tested on a copy of the series, and add a test to the line's verdict in the window that they come in.
// So they can raise an alert. Being old news, they end none and teach nothing.
// A counter's add nothing, since its later totals include them.

// seconds is a set of the 64 seconds up to a series' last sample, whose own is the lowest bit.
// That covers MaxDelay, so those that had samples tell a straggler from a sample that is sent again.
type seconds uint64

func secondsBetween(earlier, later int64) uint64 {
	return uint64(later/int64(time.Second) - earlier/int64(time.Second))
}

// A lateVerdict is what a window's stragglers showed.
type lateVerdict struct {
	end                int64 // of the window
	p, value, expected float64
}

// step tests one window's samples, which are in time order, and learns from them.
func (s *series) step(m *metric, samples []sample, at moment, buffers *scratch) {
	r := &s.Reader
	if r.LastTime >= at.start+at.length { // The baseline was saved by a clock that ran ahead.
		r.LastTime = 0
	}
	old := 0
	for old < len(samples) && r.LastTime != 0 && at.timeOf(samples[old]) <= r.LastTime {
		old++
	}
	if old > 0 {
		s.testStragglers(m, samples[:old], at, buffers)
	}
	if samples = samples[old:]; len(samples) == 0 {
		return
	}
	tested, zeros, last := r.Tested, r.Zeros, r.LastTime
	for _, one := range samples {
		passed := secondsBetween(last, at.timeOf(one))
		tested, zeros, last = tested<<passed|1, zeros<<passed|seconds(oneIf(one.value == 0)), at.timeOf(one)
	}
	s.test(m, samples, at, buffers)
	r.Tested, r.Zeros, s.Retired = tested, zeros, false
}

// testStragglers takes samples that are no newer than the series' last.
func (s *series) testStragglers(m *metric, old []sample, at moment, buffers *scratch) {
	r, before := &s.Reader, s.Reader.Tested
	if r.Counter || before == 0 { // Baselines from before version 4 do not say what they have tested.
		return
	}
	stragglers := slices.DeleteFunc(slices.Clone(old), func(one sample) bool {
		second := seconds(1) << secondsBetween(at.timeOf(one), r.LastTime)
		r.Tested, r.Zeros = r.Tested|second, r.Zeros|second*seconds(oneIf(one.value == 0))
		return second&^before == 0
	})
	if len(stragglers) == 0 {
		return
	}
	trial := *s
	trial.Reader.LastTime, at.trial = at.timeOf(stragglers[0])-int64(r.Interval)-1, true
	if trial.test(m, stragglers, at, buffers); trial.P > 0 && !trial.Reader.Counter {
		s.late = &lateVerdict{at.start + at.length, float64(trial.P), trial.Value, trial.Expected}
	}
}
