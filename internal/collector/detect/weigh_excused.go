package detect

import (
	"math"
	"slices"
	"time"
)

// Where many lines have had large spells, the test allows any line the same. But those may have been faults, as in a warm-up,
// in which nothing can alert. So such spells can delay a line's alert, and never show that the line is well.
// Even a suspect p-value is withheld then: it would alert beside many other faults, but read healthy by itself.

// longestSpike is for how long a healthy gauge that is polled quickly may be far off.
const longestSpike = 9 * time.Second

// staysFarOff reports whether a gauge is twice as far from its baseline as its tolerance and its own noise allow, and beyond
// any busy spell. One such sample may be a glitch, so it takes two in a row, and longer than a spike.
func (s *series) staysFarOff(m *metric) bool {
	b := &s.Baseline
	return b.Age >= WarmUp && slices.ContainsFunc(m.sides, func(side int) bool {
		if run := s.Counts[side].Run; run < 2 || float32(run)*s.Reader.Interval < float32(longestSpike) {
			return false
		}
		y := s.lastReference(m)
		return signs[side]*(b.Last-y.anchor) > s.farOff(m, &y, side)
	})
}

// farOff returns that distance from the anchor, on one side. A series that is no measurement is never far off.
func (s *series) farOff(m *metric, y *reference, side int) float64 {
	if !y.homed {
		return math.Inf(1)
	}
	return max(m.twiceTolerated(side, s.Baseline.Level), 2*y.bound, y.harm[side]+y.least, m.passing(s)+y.bound)
}

// twiceTolerated returns the size of such a move from some level.
func (m *metric) twiceTolerated(side int, level float64) float64 {
	return math.Abs(m.moveOf(signs[side]*earlyTolerances, level))
}
