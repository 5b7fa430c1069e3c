package detect

import "math"

const (
	// An episode starts at farScore, and ends under calmScore.
	farScore  = 6
	calmScore = 3
	// brief is the most windows that an episode lasts and is taken for noise whatever its shape.
	brief = 2
	// longestGap is how many calm windows in a row an episode of events outlives.
	longestGap = 2
	// longest is the most windows of one episode that a pool learns from.
	longest = 32
	// fastestDrift is the most scales that a line at the usual pace drifts in a window.
	fastestDrift = 1.0 / 8
	// busyAt is the baseline, in scales, of a series with an event in about one window of ten.
	busyAt = 0.3
	// clearAt is the p-value of a clear fault.
	clearAt = 1e-12
)

// An episode is a run of windows in which a track is far from its baseline.
//
// The pools must learn from noise, or they would call it a fault every time.
// They must not learn from faults, or each would hide the next, larger one. So
// an episode teaches nothing until it ends, and then only if it behaved like
// noise: it was brief, or it died away. A fault stays until it is over.
type episode struct {
	Origin  float64    // the baseline's level at the start
	Worst   lesson     // the most that each score reached
	Least   float32    // the least of the windows' own scores
	Rise    float32    // the last window's level, above Origin
	Before  float32    // the same for the window before
	Height  float32    // the most that Rise has been
	Jumps   float32    // Rise, counting sudden moves only
	Kept    roughScore // the least of the own scores after the first, whose window may be a partial one
	Length  uint16
	Gap     uint8 // calm windows since the last that counted
	Busy    bool  // its events were already common when it began
	Alerted bool
	Clear   bool // its p-value reached clearAt
	Strange bool // it is a sparse series', and was drastic and strange
}

func (e *episode) extend(f *finding, t *track, s *series) {
	if e.Length == 0 {
		e.Origin, e.Least, e.Busy = t.Level, f.own(s), t.Level > busyAt*f.scale
	}
	rise := float32(f.level - e.Origin)
	if move := rise - e.Rise; e.Length == 0 || math.Abs(float64(move)) > farScore*f.scale {
		e.Jumps += move
	}
	e.Before, e.Rise, e.Height = e.Rise, rise, max(e.Height, rise)
	e.Least, e.Kept = min(e.Least, f.own(s)), roughly(e.kept(f.own(s)))
	e.Length = min(e.Length, math.MaxUint16-2) + 1
	e.Gap, e.Alerted = 0, e.Alerted || s.Held
	e.Clear = e.Clear || f.p <= clearAt
	e.Strange = e.Strange || s.sparse() && !modest(float64(rise), e.Origin) && f.pools.all.strange(f.p, f.own(s))
	e.Worst.Valid, e.Worst.Odd = e.Worst.Valid || f.Valid, e.Worst.Odd || f.Odd
	e.Worst.Floor = max(e.Worst.Floor, f.Floor)
	for i, z := range f.Scores {
		e.Worst.Scores[i] = max(e.Worst.Scores[i], z)
	}
}

// kept returns the score that the episode has kept to since its first window, if it goes on with a score of z.
func (e *episode) kept(z float32) float32 {
	if e.Length < 2 || e.Kept == 0 { // Older baselines do not hold it.
		return z
	}
	return min(e.Kept.score(), z)
}

// dwarfs reports whether a score is too small to be more of a lasting episode. It may be a stray event after a fault.
func (e *episode) dwarfs(z float32) bool { return e.Length > brief && z < e.Kept.score()/4 }

// lingers reports whether the episode has just come to linger.
func (e *episode) lingers() bool {
	return e.Length == lingerAt && !e.Alerted && e.Kept.score() >= farScore && modest(float64(e.Height), e.Origin)
}

// recovered reports whether a level jumps back to near the frozen baseline, but not to it. The line
// may have drifted during a long fault, or come back a little different from a repair.
func (e *episode) recovered(level float64, t *track) bool {
	left := level - e.Origin
	move := float32(left) - e.Rise
	drift := float64(t.Scale) * (farScore + float64(e.Length)*float64(t.Pace.times())*fastestDrift)
	near := math.Abs(left) > calmScore*float64(t.Scale) && (math.Abs(left) < drift || slight(left, e.Origin))
	return e.Length > brief && near && move < -farScore*t.Scale && e.Jumps+move < e.Jumps/5
}

// noise reports whether an episode that has ended should teach the pools. A brief
// one that was a clear fault should not, unless the series is too sparse to tell it from a spike.
func (e *episode) noise(s *series) bool {
	if e.Length <= brief {
		return !e.Clear || s.sparse()
	}
	return !e.Alerted && (max(e.Rise, e.Before) < e.Height/2 || s.eventful() && !e.Worst.Odd)
}

// burst reports whether an episode that has ended lasted a while, and had all but died away.
func (e *episode) burst() bool {
	return e.Length > brief && e.Length <= longest && e.Height > 0 && max(e.Rise, e.Before) < e.Height/4
}

// shift reports whether an episode that ends with f was slight and flat, did not last long, and stopped at a stroke.
func (e *episode) shift(f *finding, s *series) bool {
	last := max(e.Rise, e.Before)
	sudden := float64(last)-(f.level-e.Origin) > farScore*f.scale*float64(s.youth())
	return sudden && last > 0.8*e.Height && e.Length <= longest && slight(float64(e.Height), e.Origin)
}
