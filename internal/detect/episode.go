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

// The scores of a window. For a sparse series, the first four are of its last few windows.
const (
	sustained = iota // the level that most values reached
	half             // that half of them in a row reached
	third            // that about a third of them in a row reached
	pair             // that two in a row reached
	peak             // the worst value
	scoreKinds

	// single is a sparse series' worst value. Its peak is the level that the window sustained.
	single = half
)

// A lesson is what one window can teach a pool.
type lesson struct {
	Scores [scoreKinds]float32
	Floor  roughScore // that every value reached; 0 if too many were missing
	Valid  bool
	Odd    bool // the pool should not have seen such a window yet
}

// A roughScore is the top half of a positive score's bits, which is finer than a bin and saves memory.
type roughScore uint16

func roughly(z float32) roughScore { return roughScore(math.Float32bits(max(z, 0.125)) >> 16) }

func (r roughScore) score() float32 { return math.Float32frombits(uint32(r) << 16) }

func (l lesson) times(factor float32) lesson {
	for i := range l.Scores {
		l.Scores[i] *= factor
	}
	if l.Floor != 0 {
		l.Floor = roughly(l.Floor.score() * factor)
	}
	return l
}

// own returns the score of the window by itself.
func (l *lesson) own(s *series) float32 {
	if s.sparse() {
		return l.Scores[peak]
	}
	return l.Scores[sustained]
}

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

// recovered reports whether a level jumps back to near the frozen baseline. The line
// may have drifted during a long fault, or come back a little different from a repair.
func (e *episode) recovered(level float64, t *track) bool {
	left := level - e.Origin
	move := float32(left) - e.Rise
	drift := float64(t.Scale) * (farScore + float64(e.Length)*float64(t.Pace.times())*fastestDrift)
	near := math.Abs(left) < drift || slight(left, e.Origin)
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

// shift reports whether an episode that ends with f was slight and flat, did not last long, and stopped at a stroke.
func (e *episode) shift(f *finding, s *series) bool {
	last := max(e.Rise, e.Before)
	sudden := float64(last)-(f.level-e.Origin) > farScore*f.scale*float64(s.youth())
	return sudden && last > 0.8*e.Height && e.Length <= longest && slight(float64(e.Height), e.Origin)
}

// far returns the score at which an episode starts. A sparse series' one lost probe scores only 3.
func (s *series) far(side side) float32 {
	if side == high && s.sparse() && s.mostlyZero() {
		return farScore / 3
	}
	return farScore
}

// eventful marks a sparse series whose noise is rare events. A fault makes those
// common, and may still spare a window: of ten pings, two get through.
func (s *series) eventful() bool { return s.sparse() && (s.mostlyZero() || s.Flag) }

// teach passes a finding on to the pools. A lesson waits for one window, and the
// windows on either side of an episode teach nothing, since they hold its edges.
func (t *track) teach(f *finding, s *series) {
	e := &t.Episode
	switch now, far := f.own(s), f.far; {
	case (now >= far || now >= far*calmScore/farScore && (e.Length > 0 || s.Held)) && !(s.eventful() && e.dwarfs(now)):
		if e.extend(f, t, s); e.lingers() && f.pools.admit() {
			f.pools.each(func(p *pool) { p.Lengths.Lingered++ })
		}
		t.Pending.Valid = false
	case e.Length > 0 && s.Flag && s.sparse() && f.Scores[single] >= far: // One of two was lost.
		e.Gap = 0
	case e.Length > 0 && e.Gap < longestGap && s.eventful():
		e.Gap++
	case e.Length > 0:
		t.conclude(f, s)
	case s.Held: // The other side is alerting.
		t.Pending.Valid = false
	default:
		if t.Pending.Valid {
			f.pools.learn(&t.Pending)
			t.noteRecord(t.Pending.own(s), now)
		}
		t.Pending = f.times(s.discount())
	}
}

// conclude ends the episode. Noise is taught as a steady fall from its worst window to its least.
func (t *track) conclude(f *finding, s *series) {
	e, pools := t.Episode, f.pools
	t.Episode = episode{}
	if !e.Worst.Valid || !pools.admit() {
		return
	}
	if s.sparse() && s.mostlyZero() && e.Length > brief && e.Length <= longest && e.Height > 0 && max(e.Rise, e.Before) < e.Height/4 {
		s.Events.add(float32(math.Log(float64(e.Height)))) // A burst of the line's own size, however strange to the others.
	}
	if e.Strange {
		if e.Length <= brief {
			pools.all.Blips.learn(e.Worst.own(s), e.Length)
		}
		return
	}
	if !e.Alerted && (e.noise(s) || !e.Worst.Odd) {
		pools.each(func(p *pool) { p.Lengths.learn(e.Length) })
	}
	if !e.noise(s) {
		if e.shift(f, s) {
			pools.all.Shifts.learn(e.Worst.own(s), e.Length, e.Worst.Odd)
		}
		return
	}
	t.Record = farScore
	windows := min(e.Length, longest)
	fall := float32(math.Pow(float64(e.Least/e.Worst.own(s)), 1/float64(max(windows-1, 1))))
	for l := e.Worst.times(s.discount()); windows > 0; windows-- {
		pools.learn(&l)
		l = l.times(fall)
	}
}
