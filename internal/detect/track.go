package detect

import (
	"math"
	"slices"
)

// A side is one direction in which a series is tested.
type side uint8

const (
	high side = iota
	low
)

// sign mirrors the low side.
func (s side) sign() float64 { return 1 - 2*float64(s) }

func sidesOf(bad Direction) (first, last side) {
	switch bad {
	case High:
		return high, high
	case Low:
		return low, low
	}
	return high, low
}

const (
	// seeds is how many windows give a baseline its first, robust, estimate.
	seeds = 5
	// memory is how many windows the scale is averaged over.
	memory = 256
	// levelMemory is how many windows the level is averaged over: few enough to follow a daily cycle.
	levelMemory = 24
	// clip is the most, in scales, that one window tells the baseline.
	clip = 3

	// A series is held from a p-value of holdAt until one above releaseAbove. An
	// easier hold would trap healthy lines that drift away from a frozen baseline.
	holdAt       = 1e-8
	releaseAbove = 1e-5

	// driftPerWindow and maxSlack size the doubt after a silence, in scales.
	driftPerWindow = 1.0 / 48
	maxSlack       = 12

	// zeroWeight multiplies the distance to a value of exactly zero, on a line
	// that runs well above it: nothing at all is worse than very little.
	zeroWeight = 64
	// patience is how many windows a sudden improvement is kept out of the
	// baseline, so that its end does not look like a fault.
	patience = 360
)

// A track is a series' baseline for one side. It mirrors the low side's values,
// so that larger is always worse.
type track struct {
	Level   float64
	Scale   float32        // mean distance from Level, in Gaussian sigmas
	Recent  [seeds]float32 // the last scores, newest first; while seeding, offsets from Level
	Record  float32        // the largest healthy score, fading
	Room    float32        // how much worse than Level the line was, and healthy, before a fault on either side
	Better  uint16         // windows of sudden improvement so far
	Pace    pace
	Episode episode
	Pending lesson
}

// A finding is one window's test of one track.
type finding struct {
	lesson
	level float64 // that the window sustained
	scale float64
	p     float64
	// excuse is the chance of a harmless shift or blip like this one. It raises the verdict, but frees no baseline.
	excuse float64
	pools  poolSet
	still  bool // the window only repeated the value before
}

// judge scores a window against the baseline.
func (t *track) judge(f *finding, s *series, m *metric, side side, r *reading) {
	w := view{reading: r, sign: side.sign(), level: t.Level}
	f.level, f.p = w.sustained(s.mostlyZero()), 1
	f.still = s.repeats(r)
	if s.Age < seeds {
		return
	}
	if s.Held && !s.eventful() && t.Episode.recovered(f.level, t) {
		s.shift(side, f.level-t.Level)
	} else if move := f.level - t.Level; t.Room > 0 && move > calmScore*float64(t.Scale) {
		t.move(min(move, float64(t.Room)))
	}
	w.level = t.Level
	f.scale = max(float64(t.Scale)*s.staleness(), s.leastScale(t.Level, r)-float64(t.Scale)/2) * float64(1+s.Slack)
	n := float32(len(r.values))
	if n < 0.75*s.Samples {
		f.scale *= math.Sqrt(float64(s.Samples / n))
	}
	w.perScale, w.zeroWeight = 1/f.scale, 1
	if r.zeros > 0 && side == low && t.farFromZero(s) {
		w.zeroWeight = zeroWeight
	}
	if t.down(m, f.level) {
		w.perScale *= zeroWeight
	}
	f.Scores[sustained] = w.score(f.level)
	if s.Age < WarmUp/2 {
		return
	}
	f.pools = m.poolsFor(side, s, t)
	if now := f.Scores[sustained]; s.sparse() {
		two := min(now, t.Recent[0])
		f.Scores = [scoreKinds]float32{sustained: min(two, slices.Min(t.Recent[:span-1])), pair: two, peak: now, single: w.worst(1)}
	} else {
		w.rank(&f.lesson)
		if n >= 0.75*s.Samples {
			f.Floor = roughly(w.worst(len(r.values)))
		}
	}
	f.Valid = n >= s.Samples/2 && s.Slack < 0.5
	move, tolerance := f.level-t.Level, m.Config.Tolerance
	if f.own(s) < 1 || tolerance.allows(move, t.Level) {
		return
	}
	f.p = f.pools.test(f, &w, s, t)
	f.Odd = f.pools.all.odd(f.p)
	switch all, z, length := f.pools.all, f.own(s), t.Episode.Length; {
	case !modest(move, t.Level):
		f.excuse = all.Blips.excuse(z/s.youth(), length)
	case tolerance.Stated:
	case slight(2*move, t.Level):
		f.excuse = max(all.excuse(z, length), all.unmet(z, length))
	case slight(move, t.Level):
		f.excuse = all.excuse(z, length)
	}
}

func (t *track) farFromZero(s *series) bool {
	least := 3.0
	if s.sparse() {
		least = 5
	}
	return s.Zeros < 0.25 && -t.Level > least*float64(t.Scale)
}

// shift moves both of a series' baselines, by an amount given for one side.
func (s *series) shift(side side, by float64) {
	s.Tracks[side].move(by)
	s.Tracks[1-side].move(-by)
}

// move changes the baseline on the word of windows that may not be typical. The way back stays open.
func (t *track) move(by float64) {
	t.Level += by
	t.Room = max(t.Room-float32(by), 0)
}

// learn updates the baseline and the pools from a finding.
func (t *track) learn(f *finding, s *series) {
	if s.Age < seeds {
		t.seed(int(s.Age), f.level)
		return
	}
	now := f.Scores[sustained]
	if s.Age >= WarmUp/2 {
		now = f.own(s)
	}
	if !s.Held && s.Age >= WarmUp {
		t.Pace.learn(now, t.Recent[0], f.scale <= float64(t.Scale) && !f.still)
	}
	copy(t.Recent[1:], t.Recent[:])
	t.Recent[0] = now
	if s.Age >= WarmUp/2 {
		t.teach(f, s)
	}
	if now > -2*farScore {
		t.Better = 0
	} else if t.Better < patience && s.Age >= WarmUp {
		t.Better++
		return
	}
	if !s.frozen() {
		t.follow(f, s, now)
	}
}

// follow moves the baseline toward a window whose score is now.
func (t *track) follow(f *finding, s *series, now float32) {
	residual := f.level - t.Level
	if limit := clip * f.scale; math.Abs(residual) > limit {
		residual = math.Copysign(limit, residual)
	}
	age, gain := float64(s.Age), 1.0/levelMemory
	if t.Episode.Length == 0 {
		gain *= float64(t.Pace.times())
	}
	if step := residual * max(gain, 1/(age+1), float64(s.Slack/(1+s.Slack))); now <= -farScore {
		t.move(step)
	} else {
		t.Level += step
	}
	if t.Room *= 1 - 1.0/memory; t.Room < t.Scale {
		t.Room = 0
	}
	stepped := t.Episode.Length > brief && t.Episode.Kept.score() >= s.far()*s.youth()
	if s.Slack < 0.5 && (!stepped || s.Age < WarmUp) {
		// A young scale forgets faster than a plain mean, to shake off a poor first guess.
		t.Scale += float32((math.Sqrt(math.Pi/2)*math.Abs(residual) - float64(t.Scale)) * (1.5 - 0.5*age/memory) / age)
	}
}

// seed starts the baseline from the median of the first windows, and their median distance from it.
func (t *track) seed(age int, level float64) {
	if age == 0 {
		t.Level = level
	}
	t.Recent[age] = float32(level - t.Level)
	if age < seeds-1 {
		return
	}
	slices.Sort(t.Recent[:])
	median := t.Recent[seeds/2]
	for i, offset := range t.Recent {
		t.Recent[i] = max(offset-median, median-offset)
	}
	slices.Sort(t.Recent[:])
	t.Level += float64(median)
	t.Scale = 1.5 * t.Recent[seeds-2]
	t.Recent = [seeds]float32{}
}
