package detect

import (
	"math"
	"slices"
)

// Where many lines have had large spells, the test allows any line the same. But those may have been faults, as in a warm-up,
// in which nothing can alert. So such spells can delay a line's alert, and never show that the line is well.

// excusedByNoise reports whether a gauge stays so far off that its line must be blind unless it alerts.
// A suspect p-value stands, since it alerts beside other faults. A young series' does not, since it rests on few spells.
func (s *series) excusedByNoise(m *metric, p float64) bool {
	return (p > suspectAt || s.Baseline.Age < patience) && s.staysFarOff(m)
}

// staysFarOff reports whether a gauge is twice as far from its baseline as its tolerance and its own noise allow, and beyond
// any busy spell. One such sample may be a glitch, so it takes two in a row.
func (s *series) staysFarOff(m *metric) bool {
	b := &s.Baseline
	return b.Age >= WarmUp && slices.ContainsFunc(m.sides, func(side int) bool {
		if s.Counts[side].Run < 2 {
			return false
		}
		y := s.lastReference(m)
		twiceTolerated := math.Abs(m.moveOf(signs[side]*earlyTolerances, b.Level))
		far := max(twiceTolerated, 2*y.bound, y.harm[side]+y.least, m.passing(s)+y.bound)
		return y.homed && signs[side]*(b.Last-y.anchor) > far
	})
}
