package detect

import (
	"math"
	"slices"
	"time"
)

// Where many lines have had large spells, the test allows any line the same. But those may have been faults, as in a warm-up,
// in which nothing can alert. So such spells can delay a line's alert, and never show that the line is well.

// longestSpike is for how long a healthy gauge that is polled quickly may be far off.
const longestSpike = 9 * time.Second

// excusedByNoise reports whether a gauge stays so far off that its line must be blind unless it alerts.
// A suspect p-value stands, since it alerts beside other faults. A young series' does not, since it rests on few spells.
func (s *series) excusedByNoise(m *metric, p float64) bool {
	return (p > suspectAt || s.Baseline.Age < patience) && s.staysFarOff(m)
}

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
	twiceTolerated := math.Abs(m.moveOf(signs[side]*earlyTolerances, s.Baseline.Level))
	return max(twiceTolerated, 2*y.bound, y.harm[side]+y.least, m.passing(s)+y.bound)
}
