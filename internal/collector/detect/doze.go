package detect

import (
	"math"
	"time"
)

// Nearly all the windows of a calm series have a p-value of 1, and the full test spends thousands of instructions to find that.
// So such a series dozes. The little that each window changes moves to a dense row, with a band that the full test has drawn.
// A window inside the band only teaches the level and the noise. Any other wakes the series, and takes the full test with all its samples.
//
// So a doze raises no p-value that could be reported. What it costs is that the rest of a baseline is learnt a little later: see catchUp.
// doze_band.go says which series may doze, and draws their bands.

const (
	// A series takes the full test once in each turn, which lasts dozeWindows, or longestDoze if that is less.
	dozeWindows, longestDoze = 24, 4 * time.Minute
	// A gap that is off its pace by over dozeJitter may hide a missed poll, or be one of a train.
	dozeJitter = 1.0 / 3
	// So many neighbours have their turns together, so that they leave their page together.
	dozeNeighbours = 16
)

// dozeTurn returns the number of a series' present turn, less any multiple of 256.
func (at *moment) dozeTurn() uint8 {
	return uint8((at.window + int64(at.slot/dozeNeighbours)) / at.turnWindows)
}

// A doze is the part of a series that a calm window changes. While it lasts, the packed series lacks those fields.
type doze struct {
	lastTime                     int64
	lastValue                    float64
	level, last, noise           float64
	smooth, wander, zeros, batch float32
	trace                        trace
	age                          uint16
	// These count what has passed since the full test.
	samples uint16
	windows uint8
	turn    uint8
	recent  recent // of the side whose runs are kept
	band
}

// dozed is what a series has yet to learn from a doze.
type dozed struct {
	elapsed          time.Duration
	samples, windows uint16
}

// keep takes the fields that calm windows change from a series.
func (z *doze) keep(s *series) {
	r, b := &s.Reader, &s.Baseline
	z.lastTime, z.lastValue, z.batch, z.trace = r.LastTime, r.LastValue, r.Batch, s.trace
	z.level, z.last, z.noise, z.age = b.Level, b.Last, b.Noise, b.Age
	z.smooth, z.wander, z.zeros = float32(b.Smooth), float32(b.Wander), b.Zeros
}

// lend is the inverse of keep. The series' row has the rest.
func (z *doze) lend(s *series, seen *glance) {
	r, b := &s.Reader, &s.Baseline
	r.LastTime, r.LastValue, r.Batch, s.trace = z.lastTime, z.lastValue, z.batch, z.trace
	b.Level, b.Last, b.Noise, b.Age = z.level, z.last, z.noise, z.age
	b.Smooth, b.Wander, b.Zeros = float64(z.smooth), float64(z.wander), z.zeros
	s.Until, r.Interval, r.Counter = seen.until, seen.interval, z.counter
}

// fallAsleep makes this the doze of a series, whose band has been drawn. The series keeps only what that lacks, and where it started from.
func (z *doze) fallAsleep(s *series, at *moment) {
	z.keep(s)
	z.turn, z.samples, z.windows = at.dozeTurn(), 0, 0
	if side, kept := z.runs(); kept {
		z.recent, s.Sides[side].Recent = s.Sides[side].Recent, recent{}
	}
	blank := doze{lastTime: z.lastTime, level: z.level, age: z.age, band: z.band}
	blank.lend(s, &glance{interval: s.Reader.Interval})
}

// standIn returns a series that is calm, and has only the doze's fields. That is enough for a verdict, and for take. Nothing else may write to it.
func (z *doze) standIn(seen *glance, buffers *scratch) *series {
	s := &buffers.standIn
	z.lend(s, seen)
	s.P, s.Before, s.Told, s.Reader.Spacing = 1, 1, true, seen.interval
	return s
}

// restore makes a series whole that was packed as it fell asleep.
func (z *doze) restore(s *series, seen *glance) {
	r := &s.Reader
	s.dozed = dozed{time.Duration(z.lastTime - r.LastTime), z.samples, uint16(z.windows)}
	z.lend(s, seen)
	if z.windows > 0 {
		s.Before, s.Told = s.P, true
		z.lendAnchor(&s.Baseline)
		for side, was := range s.Sides { // Its values have ended any run.
			s.Sides[side] = excursion{Harmful: was.Harmful, Move: was.Move}
		}
	}
	if side, kept := z.runs(); kept {
		s.Sides[side].Recent = z.recent
	}
	if z.windows > 0 && z.counter && !z.still {
		rate := z.last / 1e9
		r.RoseFrom, r.Span.Rate, r.Span.Before = z.lastValue-rate*float64(r.Interval), rate, rate
		r.Span.Beat.Rate, r.Span.Beat.Vague = float32(rate), true // It has not been watched for leaps.
	}
}

// take tries a window's samples, which are in time order, on the doze's stand-in. If it reports that they are not calm, both are spoilt.
func (z *doze) take(m *metric, s *series, samples []sample, at *moment, buffers *scratch) (calm bool) {
	if over := z.turn != at.dozeTurn() || len(samples) > mostDozed-int(z.samples); over || at.teaches {
		return false
	}
	if lapsed := s.Until < at.start; lapsed || at.dead || at.paceOf(m, samples[len(samples)-1]).Every > 0 {
		return false
	}
	values := z.read(samples, s.Reader.Interval, at, buffers)
	if len(values) < len(samples) {
		return false
	}
	b, previous := &s.Baseline, z.last-z.level
	spread, _, usual := z.floors().spreads(m, b, len(values))
	if side, kept := z.runs(); kept {
		z.noteRuns(side, values, spread)
	}
	s.trace.add(values, z.counter)
	if !z.still {
		sortValues(values)
	}
	b.Last = median(values)
	move := b.Last - b.Level
	slowlyPolled := s.Reader.Interval > float32(glideMemory/levelMemory)
	if math.Abs(move) > float64(z.near) || slowlyPolled && glides(previous, move, usual) {
		return false
	}
	b.Age = min(b.Age+1, patience)
	b.learnNoise(values, z.level, clip*usual, clip*spread)
	z.lendAnchor(b)
	b.Level += clamp(move, clip*usual) / levelMemory
	b.pullAnchor(s.noteTiming(m, samples, at)) // If it were learnt later, in one step, a decay would alert at another time.
	if z.keepAnchor(b); z.drifts(b) {
		return false
	}
	z.keep(s)
	z.samples, z.windows = z.samples+uint16(len(samples)), z.windows+1
	return true
}

// mostDozed bounds the samples of a doze.
const mostDozed = math.MaxUint16

// read returns the values of a window's samples, up to the first that is off its pace or outside the band. They are valid until the next call.
func (z *doze) read(samples []sample, interval float32, at *moment, buffers *scratch) []float64 {
	buffers.values = extended(buffers.values[:0], len(samples))
	values, soonest, latest := buffers.values, int64(interval*(1-dozeJitter)), int64(interval*(1+dozeJitter))
	least, most := z.level-float64(z.below), z.level+float64(z.above)
	before, total := z.lastTime, z.lastValue
	for i, one := range samples {
		now, v := at.timeOf(one), one.value
		gap := now - before
		if gap < soonest || gap > latest || z.still && v != total {
			return values[:i]
		}
		if z.counter {
			v, total = (v-total)*1e9/float64(gap), v
		}
		if !(least <= v && v <= most) {
			return values[:i]
		}
		values[i], before = v, now
	}
	return values
}

// noteRuns keeps the rungs of a window's values, so that a run which wakes the series is tested from its start.
func (z *doze) noteRuns(side int, values []float64, spread float64) {
	values = values[max(len(values)-len(z.recent), 0):]
	kept := copy(z.recent[:], z.recent[len(values):])
	perNoise := signs[side] / spread
	for i, v := range values {
		z.recent[kept+i] = rungOf((v - z.level) * perNoise)
	}
}

// catchUp teaches a series what its doze has left out. What goes by time is learnt in one step, from its last few values.
func (s *series) catchUp(m *metric, buffers *scratch) {
	b, past := &s.Baseline, s.dozed
	s.dozed = dozed{}
	if b.Age < WarmUp { // Its baseline has been replaced since.
		return
	}
	last, y := b.Last, s.lastReference(m)
	b.Last = b.Level + b.Smooth
	s.noteSession(m, b.Last, past.elapsed, false)
	s.followCycle(m, b.Last, past.elapsed)
	b.Last = last
	b.noteRange(y.anchor, past.elapsed)
	if y.homed {
		b.followHome(m, past.elapsed)
	}
	if m.errors() && s.Reader.Counter {
		s.Reader.Span.take(0, float64(past.elapsed), s.pace(m).polled(s.Reader.Interval))
	}
	t := sideTest{reference: y, series: s, m: m, buffers: buffers}
	step := past.elapsed / time.Duration(past.samples)
	for windows, left := int(past.windows), int(past.samples); windows > 0; windows-- {
		t.values = extended(buffers.values[:0], left/windows)
		buffers.values, left = t.values, left-len(t.values)
		t.countCalm(step * time.Duration(len(t.values)))
	}
}

// countCalm gives one window of a doze to what counts windows. Its values are all 0: they were not bad, and had no errors.
func (t *sideTest) countCalm(elapsed time.Duration) {
	s, m, b := t.series, t.m, &t.series.Baseline
	if m.errors() {
		b.Lasting.breaks(t.values, 0)
		if m.testsRate() {
			b.Rate.test(m, s, t.values, false)
		}
		b.Lasting.take(m, t.values, elapsed, s.Reader.Counter, false)
	}
	for _, side := range m.sides {
		c := &s.Counts[side]
		if c.idle() {
			c.History.add(len(t.values), 0)
		} else {
			t.side, t.rare = side, t.events && b.Rate.steady(m)
			c.testTrains(t.values, 0, nil, t.wager)
		}
		c.History.advance(false, false)
	}
	s.fadeAlerts()
	s.noteShift(false)
}
