package detect

import (
	"math"
	"time"
)

const (
	// longestFormer is the most seconds that a level is credited with having stood.
	longestFormer = 24 * 3600
	// rangeMemory is about how long a baseline remembers how far it has drifted.
	rangeMemory = 96 * time.Hour
)

// A former level is a good one that a baseline has left in a jump, or by accept_after. A return to it is no fault.
// If the jump was an improvement, that holds only until the new level has stood for longer than it did.
type former struct {
	Level   float64
	Seconds float32 // for which it stood, or 0 if there is none
	// Accepted says that the levels between it and the present one have never been healthy.
	Accepted bool
}

// leave notes that the level is about to jump.
func (b *baseline) leave() {
	if b.Age >= WarmUp && b.Stood >= b.Former.Seconds {
		b.Former = former{Level: b.Level, Seconds: b.Stood}
	}
	b.Stood = 0
}

// leaveUnlessAstray is leave for a level that may be a stage of a dip or a decay. That is no good level, so a later step to it is a fault.
func (b *baseline) leaveUnlessAstray(m *metric, y *reference) {
	if b.astray(m, y) {
		b.Stood = 0
		return
	}
	b.leave()
}

// allowFormer widens the tolerance, so that it reaches as far from the former level as it did then. Latest is the window's last value.
func (y *reference) allowFormer(m *metric, b *baseline, latest float64) {
	f := &b.Former
	if f.Seconds == 0 || !m.twoSided() && b.Stood >= f.Seconds {
		return
	}
	distance, side, tolerance := f.Level-y.anchor, high, max(m.tolerance(f.Level), y.far)
	if distance < 0 {
		side = low
	}
	there := math.Abs(b.Last-f.Level) <= tolerance
	if math.Abs(distance) > y.tolerance[side] && (!f.Accepted || there || math.Abs(latest-f.Level) <= tolerance) {
		y.tolerance[side], y.returns, y.atFormer = math.Abs(distance)+tolerance, true, there
	}
}

// goBack takes a window that is nearer to the former level than to the present one. It reports whether the level has jumped.
func (b *baseline) goBack(y *reference) (jumped bool) {
	if b.Away++; b.Away < seeds {
		return false
	}
	// Where noise spans both levels, windows are nearer to either by chance, and the last may be a spike.
	withinNoise := math.Abs(b.Former.Level-b.Level) < clip*y.usual && b.Last != 0
	if b.move(b.Last); y.atFormer || withinNoise {
		if withinNoise || math.Abs(b.Last-b.Former.Level) < clip*y.usual && b.Last != 0 { // Then it is the better estimate.
			b.move(b.Former.Level)
		}
		b.Stood, b.Former = b.Former.Seconds, former{}
	}
	b.Least, b.Most, b.Home = b.Level, b.Level, home{Cycle: cycle{Swings: b.Home.Cycle.Swings, Habits: b.Home.Cycle.Habits}}
	return true
}

// noteRange takes a healthy window into the range of levels that the baseline has had, and into the time that it has stood.
func (b *baseline) noteRange(level float64, elapsed time.Duration) {
	b.fadeRange(level, elapsed)
	b.Stood = min(b.Stood+float32(elapsed.Seconds()), longestFormer)
}

// fadeRange draws the range of levels in towards the present one, and widens it to hold that.
func (b *baseline) fadeRange(level float64, elapsed time.Duration) {
	fade := min(float64(elapsed)/float64(rangeMemory), 0.01)
	if b.Age <= WarmUp {
		fade = 1
	}
	if b.Slight.Evidence > 0 { // It may be following a step, whose levels are not healthy ones.
		level = b.Slight.From
	}
	b.Least, b.Most = min(b.Least+(level-b.Least)*fade, level), max(b.Most+(level-b.Most)*fade, level)
}

// allowRepairOf is for a series that warms up beside a faulty sibling. If it has that one's level it may be learning the same fault,
// so the sibling's healthy level is one of its own too.
func (s *series) allowRepairOf(m *metric, faulty *series) {
	b, its := &s.Baseline, &faulty.Baseline
	if b.Age > 0 && b.Age < WarmUp && s.Reader.Counter == faulty.Reader.Counter && math.Abs(b.Last-its.Last) < math.Abs(its.Last-its.Level)/4 {
		b.Former = former{Level: its.Level, Seconds: longestFormer, Accepted: true}
	}
}
