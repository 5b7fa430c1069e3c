package detect

import (
	"math"
	"time"
)

// A band holds the windows that cannot change a calm series' verdict, or leave evidence for a later one. Its sizes are distances from the level.
type band struct {
	below, above float32 // bound each value
	near         float32 // bounds their median
	// These and shared are its floors. The noise itself grows as a decay begins, so each window must ask for it.
	leastNoise, leastWander float32
	// toAnchor follows the level. Once it is over decays, the full test must decide what is noise.
	toAnchor, decays float32
	lead             float32    // see baseline
	edges            [2]float32 // of its graph, from its usual value

	// anchored says that its usual value is its anchor, and not its level.
	anchored bool
	shared   bool
	counter  bool
	// still says that each sample must be the same as the last. That is so where the test has more to learn from any change.
	still bool
	// runSide, less 1, is a side on which the noise is larger than the tolerance, so that a run may be a fault although each value is in the band.
	runSide uint8
}

func (z *band) floors() floors {
	return floors{float64(z.leastNoise), float64(z.leastWander), z.shared}
}

// runs returns that side, if there is one.
func (z *band) runs() (side int, kept bool) { return int(z.runSide) - 1, z.runSide > 0 }

const (
	// A move in a direction that does no harm still wakes a series at roomyBounds times its bound, since it may be no reading.
	roomyBounds = 3
	// A run may have begun once the recent values are runMargin times as far to its side as they usually are.
	runMargin = 2
)

// mayDoze reports whether a metric's series may. Those of a probe, a link or a limit are tested by their samples' order, and cost less.
func (m *metric) mayDoze() bool {
	errorsMayFall := m.errors() && (len(m.sides) != 1 || m.sides[0] != high)
	return len(m.sides) > 0 && !m.limited() && !m.config.OnChange && m.config.Restarts == 0 && !errorsMayFall
}

// drowsy takes a series that has just been tested and does not stir. It reports whether nothing is under way in it that needs each window.
func (s *series) drowsy(m *metric, at *moment) bool {
	b := &s.Baseline
	switch {
	case s.P < 1, at.teaches, at.dead, s.Paced, s.Skipped > 0:
		return false
	case s.shaken > 0, s.recast > 0, s.unplaced, s.unwatched, s.OnLoan, s.Recalled, s.Reach != untried, b.Rejoined > 0:
		return false
	case b.Slight.Margin != 0, b.Home.Cycle.needsEachWindow(), b.Sessions.Use != steadyUse:
		return false
	case b.Lasting.Evidence >= signEvidence, b.Lasting.Often >= signEvidence, b.Lasting.Broken > 0:
		return false
	case s.numberedAt > s.Reader.LastTime, s.late.end != 0, s.Passed, s.rows.at != 0:
		return false
	}
	return s.Reader.even(m, at)
}

// needsEachWindow reports whether a trip may turn out to be a swing or a habit. A first swing is known by the minutes that its way out takes, so those count from before it begins.
func (c *cycle) needsEachWindow() bool {
	if !c.Record.spansADay() {
		return c.Trip.Peak != 0 || max(c.Away, -c.Away) > 0.8*tripBegins
	}
	return c.Trip.Alerted || max(c.Trip.Peak, -c.Trip.Peak) >= leastHabit
}

// even reports whether a series' polls keep a known pace, at which a doze holds several, and each gives one value.
func (r *reader) even(m *metric, at *moment) bool {
	known := !r.Unconfirmed && r.opening == 0 && r.Round == 0 && r.SwitchedAt <= r.LastTime
	onPace := r.Interval >= float32(time.Microsecond) && max(r.Spacing-r.Interval, r.Interval-r.Spacing) < dozeJitter*r.Interval
	if slow := 2*max(r.Interval, float32(at.length)) > float32(at.turnWindows*at.length); !known || !onPace || slow {
		return false
	}
	if !r.Counter {
		return true
	}
	restarts := r.Fell || r.Looping || r.Resets > 0 || r.Wraps > 0 || r.Blurred
	span := &r.Span
	if restarts || span.Beat.Kept || span.Beat.Evidence > offBeat {
		return false
	}
	pauses := span.Learnt == 0 || span.Length > 0 || span.Still > 0 || span.Midway || 4*span.Longest > r.Interval || span.cached(pace{poll: r.Interval})
	return m.errors() || !pauses && m.config.Span == 0
}

// draw makes this the band of a drowsy series, whose window had some values. It reports whether that window is itself inside.
func (z *band) draw(m *metric, s *series, values []float64) (fits bool) {
	b := &s.Baseline
	for _, side := range m.sides {
		if c := &s.Counts[side]; c.partial() >= signEvidence || c.Gap > 0 && !c.idle() || s.Sides[side].Lasted >= 1 {
			return false
		}
	}
	var y reference
	y.measure(m, s, values)
	*z = band{counter: s.Reader.Counter, still: s.mustLieStill(m, &y)}
	z.leastNoise, z.leastWander, z.shared = finite(y.floors.noise), finite(y.floors.wander), y.floors.shared

	strayed := y.tether > 0 && math.Abs(b.Level-b.Home.Level) > y.tether/2
	followsFaster := y.count && s.Reader.Interval > float32(countMemory/levelMemory)
	mayBeDead := b.Level == 0 && m.config.Bad != High
	mayHideCache := z.counter && !m.errors() && int(b.Age)*len(values) < beatKnownAfter
	if y.returns || followsFaster || strayed || mayBeDead || mayHideCache || z.leastNoise == 0 || z.still && !s.liesStill(m, values) {
		return false
	}
	reach := z.reach(m, &y)
	if !z.still { // A reading of 0 has rules of its own.
		toZero := low
		if b.Level < 0 {
			toZero = high
		}
		reach[toZero] = min(reach[toZero], 0.9*math.Abs(b.Level))
	}
	near := max(min(y.tolerance[high], y.tolerance[low]), clip*b.Noise) + y.least
	if y.homed && m.quantity != delay { // Further out, a slight step may begin.
		near = min(y.tolerance[high], y.tolerance[low]) + y.least - math.Abs(b.Level-b.Anchor)
	}
	z.below, z.above, z.near = finite(reach[low]), finite(reach[high]), finite(min(near, y.far))
	edges := y.edges(m, 0)
	z.edges = [2]float32{float32(edges[high]), float32(edges[low])}
	z.anchored, z.decays = y.anchor != y.level, math.MaxFloat32
	z.keepAnchor(b)
	if z.anchored {
		z.decays = finite(y.stated * decayShare)
	} else if y.leash > 0 {
		z.decays = finite(y.leash * decayShare)
	}
	return math.Abs(b.Last-b.Level) <= float64(z.near) && !z.drifts(b)
}

// keepAnchor holds an anchor as its distance from the level, which needs only half the precision.
func (z *band) keepAnchor(b *baseline) { z.toAnchor, z.lead = finite(b.Anchor-b.Level), finite(b.Lead) }

// lendAnchor is its inverse, for a baseline that has the doze's level.
func (z *band) lendAnchor(b *baseline) {
	b.Anchor, b.Lead = b.Level+float64(z.toAnchor), float64(z.lead)
}

// drifts reports whether a baseline shows the start of a decay, or of a run.
func (z *band) drifts(b *baseline) bool {
	side, kept := z.runs()
	running := kept && signs[side]*b.Smooth > runMargin*b.Wander
	return running || z.toAnchor > z.decays || -z.toAnchor > z.decays
}

// reach returns how far a value may be from the level, by side. It notes the side whose runs must be kept.
func (z *band) reach(m *metric, y *reference) [2]float64 {
	roomy := roomyBounds*y.bound + y.least
	reach := [2]float64{roomy, roomy}
	for _, side := range m.sides {
		if math.IsInf(y.harm[side], 1) && m.mayHaveSessions() {
			continue
		}
		edge := y.goodUpTo(m.stated())
		if harmless := y.harm[side] + y.step; edge > harmless && (z.runSide > 0 || z.still) {
			edge = harmless
		} else if edge > harmless {
			z.runSide = uint8(side + 1)
		}
		reach[side] = edge - signs[side]*(y.level-y.anchor)
	}
	return reach
}

// mustLieStill reports whether each change of a series has something to teach: it counts a few things, or its step or its kind is not known.
func (s *series) mustLieStill(m *metric, y *reference) bool {
	r := &s.Reader
	if m.errors() || m.status || y.events {
		return true
	}
	kindKnown := m.settled || m.gaugesByName() || r.Rises+r.Falls >= mostMoves && !m.amongCounters()
	return !r.Counter && (s.Baseline.Steps < trustedSteps || !kindKnown)
}

// liesStill reports whether a series' window had no errors, or else one value that is a reading.
func (s *series) liesStill(m *metric, values []float64) bool {
	still := s.Reader.LastValue
	switch {
	case m.errors():
		still = 0
	case s.Reader.Counter, noReading(still), still == 0 && s.Baseline.Level != 0:
		return false
	}
	for _, v := range values {
		if v != still {
			return false
		}
	}
	return true
}
