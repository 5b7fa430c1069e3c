package detect

import (
	"cmp"
	"math"
)

const (
	// A sample is outside its bound when it is past the stated tolerance by a standard deviation,
	// and from the baseline by noiseMargin of them, and by wanderMargin of the slow noise's.
	noiseMargin  = 2.5
	wanderMargin = 7
	// From walkingAt, the share of their noise that is slow, lines may be on random walks.
	walkingAt = 0.7
	// Under whiteUnder for an hour, a line and its neighbours have shown that they are on none.
	whiteUnder = 0.45
	// A cached counter's uneven spans may look like a walk, which would excuse any fall. So it excuses none of over cachedFall of the level.
	cachedFall = 0.75
	// A whole number of which nothing is known may be a count of calls, which grows from nothing every
	// morning. Its tolerance is at least fewCounts, and countMargin standard deviations of a Poisson count.
	fewCounts   = 10
	countMargin = 5
)

// A reference is a baseline as the tests of one window use it.
type reference struct {
	level, anchor float64
	noise, wander float64
	floors        floors     // of those two
	step          float64    // of a quantised series
	tolerance     [2]float64 // by side: the stated one, or else the default
	stated        float64    // 0 if none is
	returns       bool       // the tolerance has been widened to reach a former level
	atFormer      bool       // the window's level is that one
	// usual is the standard deviation of a window's level, and far a distance that it does not explain.
	usual, far float64

	// bound is how far from the anchor a sample is outside. The series' share of such
	// samples is taken at nearer, so that it still holds when the bound moves.
	bound, nearer float64
	// roam is how far the series may go by a walk of its own, which its baseline must follow unless it alerts.
	roam float64
	// leash is how far the baseline may follow a decay away from its anchor, where no tolerance is stated. It is 0 for no limit.
	leash float64
	// tether is how far it may drift from its home in all, or 0 for no limit. Only a homed series has a home.
	tether float64
	homed  bool
	swing  [2]float64 // see swingTo
	// harm is how far a healthy series may go, by side: its tolerance, or more if its noise cannot be vouched for.
	harm [2]float64
	// events marks a count of a few things, of which one matters. In any other series one step is no change.
	events, mostlyZero bool
	neverZero          bool    // it has been zero too seldom for its noise to explain that
	count              bool    // it may be one of calls
	least              float64 // the move that is a change
}

// floors are the least noise and wander that a series is taken to have.
type floors struct {
	noise, wander float64
	// A quiet stretch hides how slow a series' noise is. Shared says that the other lines show it.
	shared bool
}

// spreads returns the standard deviations of a baseline's values, of their slow part, and of the median of so many.
func (f floors) spreads(m *metric, b *baseline, values int) (noise, wander, usual float64) {
	youth := b.youth()
	noise, wander = max(b.Noise*youth, f.noise), max(b.Wander*youth, f.wander)
	if f.shared {
		wander = max(wander, m.slowPart(b.Noise*youth))
	}
	return noise, wander, medianSpread(noise, wander, values)
}

func medianSpread(noise, wander float64, values int) float64 {
	return max(wander, noise/math.Sqrt(float64(values)))
}

// slowPart returns how much of some noise is slow, at least, on the metric's lines.
func (m *metric) slowPart(noise float64) float64 { return 0.9 * m.slow * noise }

// youth is how many times too small a baseline's noise may be.
func (b *baseline) youth() float64 { return 1 + 8/float64(b.Age) }

// measure fills in a reference. It allows for a young baseline's errors, and gives a constant or quantised series a least noise.
func (y *reference) measure(m *metric, s *series, values []float64) {
	b := &s.Baseline
	size, tolerance, unit := math.Abs(b.Level), m.tolerance(b.Level), oneIf(!b.Fractional)
	if s.Departed && m.quantity == corrections && !m.config.Tolerance.Stated { // Once it has alerted, it must fall as far as other errors.
		tolerance = errorsTolerance * size
	}
	if s.Reader.Counter {
		unit = 1e9 / max(float64(s.Reader.Interval), float64(s.Reader.Span.needed(float32(m.config.Span)*float32(oneIf(m.spanned() || m.pooled())))))
		if total := s.Reader.LastValue; m.config.Tolerance.Stated && total != math.Trunc(total) { // It counts no things, so 1 may be a great deal.
			unit = 0
		}
	} else if m.role != noRole {
		if unit = m.oneProbe(); !m.config.Tolerance.Stated && s.Reader.Interval >= float32(slowPoll) {
			tolerance = unit // Congestion seldom spans two polls.
		}
	}
	*y = reference{level: b.Level, anchor: b.Level, tolerance: [2]float64{tolerance, tolerance}, step: max(unit, b.Step)}
	if b.Step == 0 {
		y.step = max(unit, m.step, size/100)
	} else if b.Steps < trustedSteps && (size > b.Step/10 || unit+m.step > 0) { // Its only steps so far may have been a fault's.
		y.step = max(unit, min(b.Step, max(m.step, min(size/10, cmp.Or(m.coarse, size)), size/100)))
	}
	// A signal that rests at 0 dB can fall under it, though no line has yet. One that flaps to 0 would only teach its outages as bursts.
	signed := m.signed || m.quantity == decibels && size+b.Noise < m.settling(0)
	y.mostlyZero = (!signed || s.Reader.Counter) && (b.Zeros > 0.3 && (size < 3*max(y.step, b.Noise) || b.Idle) || b.Between)
	y.floors.noise = max(y.step/3, tolerance/40, math.SmallestNonzeroFloat32)
	timed := s.Reader.Counter && s.Reader.Span.timed(pace{poll: s.Reader.Interval, errors: !m.spanned()})
	if timed { // Most of its noise is taken for the lag of its refreshes, but not always.
		y.floors.noise, y.floors.wander = max(y.floors.noise, cacheNoise*size, math.Sqrt(size*unit)*oneIf(s.Reader.Span.Beat.Kept)), cacheNoise*size/4
	}

	if m.stated() {
		y.stated = tolerance
	} else if y.count = m.mayCountUse(b); y.count {
		spread := math.Sqrt(size * unit)
		if m.quantity != usage { // It may be a measurement, which is far steadier.
			spread = min(spread, 4*b.Noise)
		}
		y.tolerance[high] = max(tolerance, fewCounts*unit, countMargin*spread)
		if b.Steps == trustedSteps || b.Zeros > 0.3 || b.Least < unit && b.Age >= WarmUp || m.quantity == usage {
			y.tolerance[low] = y.tolerance[high]
		}
	}
	if m.config.Tolerance.Stated && m.strict() && y.stated > clip*b.Wander { // A tolerance within the noise says nothing about slow changes.
		y.anchor = b.Anchor
	}

	y.events, y.least = y.mostlyZero || (s.Reader.Counter || !b.Fractional) && size < 3*y.step, 1.5*y.step
	code := m.status && !b.Fractional
	if y.floors.shared = !code && !y.events; y.floors.shared {
		y.floors.wander = max(y.floors.wander, m.slowPart(y.step/2*oneIf(!s.Reader.Counter)))
	}
	y.noise, y.wander, y.usual = y.floors.spreads(m, b, len(values))
	if code { // It is a name, so the one next door is as bad as any.
		y.step, y.least = 0.1, 0.5
		y.noise = max(b.Noise, y.step/3)
		y.usual = medianSpread(y.noise, y.wander, len(values))
	} else if y.events {
		y.least = y.step / 2
	}
	noisy := max(noiseMargin*y.noise, wanderMargin*y.wander)
	y.far = 4*y.usual + y.step
	if m.overloads() {
		y.tolerance[high] = max(tolerance, m.config.Overload/cmp.Or(oneIf(m.converted), m.config.Scale)-y.anchor)
	}
	y.allowFormer(m, b, values[len(values)-1])
	y.harm = y.tolerance
	if !m.stated() && m.quantity <= usage && !m.isSignal() && !y.events { // It may be a random walk, whose past understates how far it goes.
		white := m.slow < whiteUnder && b.Wander < whiteUnder*b.Noise
		if shownNone := !timed && b.Age == patience && (white || m.bounded); !shownNone {
			walk := 2 * wanderMargin * y.wander
			if timed && walk > cachedFall*size {
				y.harm[high], walk = max(y.harm[high], walk), cachedFall*size
			}
			noisy = max(noisy, walk)
		}
		y.roam = noisy * oneIf(m.slow > walkingAt && !m.bounded)
		if b.Age < patience { // It has not seen much of a day yet.
			y.harm = [2]float64{max(y.harm[high], noisy), max(y.harm[low], noisy)}
		}
	}
	if !m.strict() && m.resting && !y.count && !y.events && b.Age > 2*WarmUp {
		y.leash = max(m.tolerance(b.Anchor)-2*m.stepMargin(b.Anchor), noisy)
	}
	use := s.use(m)
	y.mostlyZero, y.neverZero = y.mostlyZero || use == oftenIdle, b.keptAlive()
	if m.mayHaveSessions() {
		y.harm[high] = math.Inf(1)
	}
	if m.erratic && !b.Home.Cycle.Trip.Strayed || use > steadyUse {
		y.harm = [2]float64{high: math.Inf(1), low: size}
	}
	y.bound, y.nearer = max(y.stated+y.noise, noisy), max(0.6*y.stated, 0.85*noisy/b.youth())
	y.homed, y.tether = y.measurement(m, s), y.tetherOf(m, s)
	y.swing = [2]float64{s.swingTo(m, high), s.swingTo(m, low)}
}

// past returns how much a move counts as past a bound. That is a ramp one
// step wide, or else a quantised series' share would leap as its bound moved.
func (y *reference) past(move, bound float64) float64 {
	return min(max((move-bound)/max(y.step, math.SmallestNonzeroFloat32)+noiseMargin/3, 0), 1)
}
