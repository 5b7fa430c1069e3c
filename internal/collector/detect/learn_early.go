package detect

import (
	"math"
	"slices"
)

// A line that settles after it is switched on changes its level too. So a change during the warm-up is
// taken for a fault only if it is large, is for the worse, and leaves the line worse than its neighbours.
// Nor is it one if the line is known to have just come up, or began far better than they are: that first level is the odd one.
const (
	// Large is so many tolerances.
	earlyTolerances = 2
	// The line must be worse by a tolerance than all but poorShare of the lines, of which there must be fewestNeighbours.
	poorShare        = 0.1
	fewestNeighbours = 10
	// mostNeighbours bounds how many are looked at.
	mostNeighbours = 256
	// A line that has kept one value for settledAfter windows has settled.
	settledAfter = 15
)

// usualLevels returns those that only poorShare of the lines are better than, and worse than, or NaN if no young series could use them.
func (m *metric) usualLevels() (good, poor float64) {
	if len(m.sides) == 0 || m.twoSided() || m.role != noRole || m.errors() {
		return math.NaN(), math.NaN()
	}
	young := false
	for slot, seen := range m.series.glances {
		if !seen.settled && !young {
			age := peek(m.series.packed(slot), &layout.Baseline.Age)
			young = age > 0 && age < WarmUp
		}
	}
	var s series
	var room [mostNeighbours]float64
	sign, levels := signs[m.sides[0]], room[:0]
	for i := 0; i < m.series.len() && young; i += 1 + m.series.len()/mostNeighbours {
		if m.series.read(i, &s); s.Baseline.Age > 0 && !s.Reader.Counter {
			levels = append(levels, sign*s.Baseline.Last)
		}
	}
	if len(levels) < fewestNeighbours {
		return math.NaN(), math.NaN()
	}
	sortValues(levels)
	few := int(poorShare * float64(len(levels)))
	return sign * levels[few], sign * levels[len(levels)-1-few]
}

// settling is the tolerance for a slow move, and for a series whose noise is not known yet.
// A stated one may be within that noise, so it is at least the guessed one.
func (m *metric) settling(level float64) float64 {
	switch {
	case !m.inDecibels():
		return max(m.tolerance(level), tenthOf(level))
	case m.strict():
		return max(m.tolerance(level), m.decibels(level))
	}
	return m.decibels(level)
}

// fellEarly reports whether a window of the warm-up, whose values are sorted, is a fault's. If so, the baseline ages without it.
// One window may be a spike, so the one before must agree if the metric is a delay, or the seeds are to be cut short.
func (s *series) fellEarly(m *metric, previous float64, sorted []float64) bool {
	b := &s.Baseline
	if b.Age < 3 || b.Age >= WarmUp || s.Reader.Counter || s.Retried || math.IsNaN(m.poor) {
		return false
	}
	sign, before := signs[m.sides[0]], []float64{b.Level}
	milder := sign * b.Last
	if b.Age < seeds || m.quantity == delay {
		milder = min(milder, sign*previous)
	}
	if b.Age < seeds {
		before = b.Seeds[:b.Age-1]
	}
	for _, level := range before {
		least := max(earlyTolerances*m.settling(level), math.Abs(level)*oneIf(m.quantity == delay), 2*noiseMargin*b.Noise)
		if level == 0 || sign*(m.good-level) > earlyTolerances*m.settling(m.good) || milder-sign*level <= least || math.Abs(level-before[0]) > m.settling(level) || milder-sign*m.poor <= m.settling(m.poor) {
			return false
		}
	}
	s.shaken = probation
	if b.Age >= seeds {
		b.Age++
		return true
	}
	fault := b.Last
	b.Age--
	for i := 0; b.Age < seeds; i++ {
		b.Last = b.Seeds[i]
		b.seed(sorted)
	}
	b.Last = fault
	return true
}

// followEarlyFault takes a window that was tested. A fault of the warm-up may come back before a young test can find it, and would be learnt
// as noise by every line. So its series teaches nothing until it has stayed within its reach for as long as a probation lasts.
func (t *sideTest) followEarlyFault() {
	s, fell := t.series, t.fellYoung()
	if fell { // In the warm-up it may be settling, or so many lines have fallen that none stands out. Even so, this is no healthy line's burst.
		for _, side := range t.m.sides {
			s.Counts[side].History.Spoilt = true
		}
	}
	switch {
	case fell && s.Baseline.Age >= WarmUp:
		s.shaken, t.teaches = probation, false
	case s.shaken == 0:
	case t.outsideNow():
		s.shaken, t.teaches = probation, false
	default:
		s.shaken--
		t.teaches = t.teaches && s.shaken == 0
	}
}

// holdFall keeps a shaken series' falls in its lesson, which is taught when it has settled. One sample that never came again
// was a glitch, and the tails must learn how often those come, or a pair of them would alert. Anything more spoils the lesson.
func (t *sideTest) holdFall(pending *lesson, found peaks, p float64) {
	if t.series.shaken == probation {
		pending.hold(found)
		pending.Spoilt = pending.Spoilt || pending.Windows > 1 || t.outside > 1 || p <= alertAt
	}
}

// fellYoung reports whether a young signal is far worse than its baseline. The test may still be too young to find so short a fault.
func (t *sideTest) fellYoung() bool {
	b, m := &t.series.Baseline, t.m
	young, signal := b.Age < patience, t.homed && (m.isSignal() || !m.twoSided() && m.quantity != delay)
	if !young || !signal || m.improves(b.Last-b.Level) {
		return false
	}
	if len(t.values) == 1 && b.Last == 0 && t.previous != 0 { // Agents send a lone 0 for no reading, and the tails cannot wait to learn that.
		return false
	}
	fall := math.Abs(b.Last - b.Level)
	if len(t.values) == 2 { // Their median is half of one glitch.
		fall = min(math.Abs(t.values[0]-b.Level), math.Abs(t.values[1]-b.Level))
	}
	return fall > max(-m.moveOf(-earlyTolerances, b.Level), 2*t.bound)
}

// leftConstant reports whether a young baseline that has only had one value is now past its tolerance. It then ages, and learns nothing.
// A flag needs several samples to show a fault. So young a series would take each for a habit, or for noise, that explains the next.
func (s *series) leftConstant(m *metric) bool {
	b := &s.Baseline
	young := b.Age >= settledAfter && b.Age < patience
	if !young || b.Noise > 0 {
		return false
	}
	countsErrors := m.errors() && b.Varied // A healthy line has bursts of those.
	plainGauge := !s.Reader.Counter && !countsErrors && m.role == noRole
	mayFall := s.Retried && b.Age < WarmUp
	return plainGauge && !mayFall && slices.ContainsFunc(m.sides, func(side int) bool { return s.Counts[side].Run > 0 && s.Sides[side].Harmful })
}
