package detect

import (
	"math"
	"time"
)

// The way out of a daily cycle looks like a decay, or a slight step. Only the way back tells them apart: a repair is a jump.
// So every window of a gauge is followed here, also while it alerts, and a swing that was slow both ways loosens the rules of learn_drift.go.
// A cycle turns within half a day, and is home within a whole one. Until then a first swing has no verdict: see learn_await.go.
// After that it is a fault, even in a gauge that learn_drift.go lets go anywhere: see learn_stray.go.

const (
	oneDay = 24 * time.Hour
	// A trip follows the mean level of about tripSmoothing. The middle of a step's way takes about as long, and of a swing's at least smoothLeg.
	// A first swing waits for its way back only if that of its way out took slowLeg.
	tripSmoothing, smoothLeg, slowLeg = 8 * time.Minute, 20 * time.Minute, 30 * time.Minute
	// It begins tripBegins tolerances from home, and is a swing from tripCounts.
	tripBegins, tripCounts = 0.5, 0.9 * driftTolerances
	// A swing may come swingSlack earlier in the day than the last one, and end as much later.
	swingSlack = 3 * time.Hour
	// A first swing is between these many tolerances deep. A shallower trip may be a slight step.
	shallowestSwing, deepestSwing = driftTolerances, 7
	// It moves by at most swingSpeed tolerances in an hour.
	swingSpeed = 1.5
	// It is clearly on its way back by turnsWithin.
	turnsWithin = 13 * time.Hour
	// No swing is jumpTolerances from its smoothed level, beyond its noise, in jumpWindows in a row.
	jumpTolerances, jumpWindows = 0.6, 2
	// A deep swing is also a quick one, so the smoothed level may lag it by a further lagShare of the way that it has gone.
	lagShare = 0.25
	// No swing moves by leapTolerances between two slow polls, and paceShare of the way that it has gone.
	leapTolerances, paceShare = 2, 0.5
	// A signal takes a step if it moves by stairTolerances between two polls, beyond its noise and a swing's speed.
	stairTolerances = 0.4
	// A trip has turned once it is back by a tolerance, and by turnShare of its depth.
	turnShare = 0.1
	// It is still on its way while it regains about returnSpeed tolerances in an hour.
	returnSpeed = 0.25
	// In a swing that is known, a jump is also over swingJumpShare of its depth.
	swingJumpShare = 1.0 / 3
)

// A cycle is what a gauge has shown of its swings.
type cycle struct {
	Away   float32 // the smoothed distance from home, in tolerances
	Record record
	Slow   float32 // the same, over about anchorMemory
	Freed  bool    // see frees
	Trip   trip
	Swings [2]swing // the last to each side
	Habits dailyHabits
}

// A trip is a swing that is under way.
type trip struct {
	From      int64   // when it left home
	Peak      float32 // as Away
	Stairs    float32 // how much of its way it has made in steps
	Still     float32 // seconds since its level last changed
	Out, Back float32 // seconds in the middle of each way. Back is negative after a repair.
	Alerted   bool
	Jumps     uint8 // windows in a row that were far from the smoothed level. It stays at jumpWindows.
	Told      bool  // it has alerted while it was unlike a swing, or has been too quick for one
	Late      bool  // it began after the gauge's first day, which would have shown a daily cycle
	Strayed   bool  // it has outlasted any cycle
	Rest      bool  // it is what a repair has left of another, so it shows nothing of the cycle
}

// leftSmoothly reports whether a trip began without a step. A deep one passes its first tolerances quickly all the same.
func (t *trip) leftSmoothly() bool {
	return t.Out >= float32(smoothLeg.Seconds()) || t.Out > 0 && t.Jumps < jumpWindows
}

// A swing went Peak tolerances from home between two times.
type swing struct {
	From, Until int64
	Peak        float32
}

// jumps returns a trip's Jumps after a window. A level that is smoothed over slow polls lags far behind a quick swing, so there each poll is held against the last.
func (s *series) jumps(m *metric, previous float64) uint8 {
	b, c := &s.Baseline, &s.Baseline.Home.Cycle
	if time.Duration(s.Reader.Interval) > tripSmoothing {
		smooth := b.leap(m) + paceShare*math.Abs(previous-b.Home.Level)
		return jumpWindows * uint8(oneIf(math.Abs(b.Last-previous) > max(smooth, s.swingNoise(m))))
	}
	gone := m.moveOf(float64(c.Away), b.Home.Level)
	smooth := jumpTolerances*m.settling(b.Last) + clip*b.Noise + min(b.Step, m.step)
	if c.Trip.Jumps == 0 { // After a jump, the way that it has gone is the jump's own.
		smooth += lagShare * math.Abs(gone)
	}
	return (c.Trip.Jumps + 1) * uint8(oneIf(math.Abs(b.Last-b.Home.Level-gone) > max(smooth, s.swingNoise(m))))
}

// stair returns by how many tolerances a signal has just stepped, or 0 if a swing could have moved as far. The two steps of a spike cancel out.
func (s *series) stair(m *metric, previous float64, elapsed time.Duration) float32 {
	if !m.isSignal() {
		return 0
	}
	b := &s.Baseline
	rounding := max(min(b.Step, m.step), oneIf(!b.Fractional))
	smooth := (stairTolerances+swingSpeed*elapsed.Hours())*m.settling(b.Last) + clip*b.Noise
	if math.Abs(b.Last-previous) <= max(smooth, 1.5*rounding) {
		return 0
	}
	return finite(b.fromHome(m) - m.tolerancesTo(previous, b.Home.Level))
}

// turnedBack reports whether a trip with no step is well on its way home again, as gradually, and has not stopped. A repair would have been a jump.
// That excuses a delay or a load, which new demand may give a cycle on any day. A signal that has alerted is harmed for as long as it is down.
func (s *series) turnedBack(m *metric) bool {
	if m.isSignal() {
		return false
	}
	c := &s.Baseline.Home.Cycle
	t, peak := &c.Trip, math.Abs(float64(c.Trip.Peak))
	smooth := t.Jumps == 0 && t.Back >= 0
	turn := max(1, turnShare*peak)
	if daily := max(c.Habits.Slight.depth(), c.Habits.Marked.depth(), float64(c.Swings[c.side()].Peak)); peak > 1.5*daily {
		turn += daily // So much may come and go on top of a decay.
	}
	turned := peak-math.Abs(float64(c.Away)) > turn && signs[c.side()]*float64(c.Slow-c.Away) > returnSpeed
	stillOut := signs[c.side()]*(s.Baseline.Last-s.Baseline.Level) > 0 // Or its baseline has kept up, and this is another departure.
	return smooth && turned && stillOut && s.inTime(m)
}

// tookStairs reports whether most of a trip's way was made in steps, as no cycle's is.
func (t *trip) tookStairs() bool { return t.Peak != 0 && t.Stairs/t.Peak > 0.5 }

// leap returns the most that a gauge moves between two polls without a step.
func (b *baseline) leap(m *metric) float64 {
	return max(leapTolerances*m.settling(b.Last), 2*clip*b.Noise) + min(b.Step, m.step)
}

// swingNoise returns how far a gauge may jump within the swing that is due. A queue that is full is far noisier than the empty one that the baseline knows.
func (s *series) swingNoise(m *metric) float64 {
	h := &s.Baseline.Home
	due := h.Cycle.due(h.Cycle.side(), s.Reader.LastTime)
	if due == 0 {
		return 0
	}
	return math.Abs(m.moveOf(signs[h.Cycle.side()]*due, h.Level)) * swingJumpShare
}

// side returns that to which the present trip goes.
func (c *cycle) side() int {
	if c.Trip.Peak < 0 || c.Trip.Peak == 0 && c.Away < 0 {
		return low
	}
	return high
}

// repairedIntoSwing reports whether a faulty gauge has just leapt back to where its daily cycle may have it.
func (s *series) repairedIntoSwing(m *metric, previous float64) bool {
	b, c := &s.Baseline, &s.Baseline.Home.Cycle
	if !c.Trip.Told {
		return false
	}
	side := c.side()
	usual := c.usualDepth(side, s.Reader.LastTime)
	leapt := signs[side]*(previous-b.Last) > max(b.leap(m)/2, s.swingNoise(m))
	return usual > 0 && leapt && asDeepAs(signs[side]*b.fromHome(m), usual)
}

// usualDepth returns how many tolerances a swing or a habit takes the gauge to one side at about this hour, or 0.
func (c *cycle) usualDepth(side int, now int64) float64 {
	return max(c.due(side, now), c.Habits.Slight.due(side, now), c.Habits.Marked.due(side, now))
}

// asDeepAs reports whether so many tolerances are no more than a swing of some depth may reach on another day.
func asDeepAs(away, depth float64) bool { return away <= depth+max(1, depth/10) }

// followCycle takes any window of a gauge, healthy or not, which came so long after one at the previous level.
func (s *series) followCycle(m *metric, previous float64, elapsed time.Duration) {
	b := &s.Baseline
	c, now := &b.Home.Cycle, s.Reader.LastTime
	if !b.Home.Known || m.strict() {
		return
	}
	watched, elapsed := elapsed, min(elapsed, slowLeg/4) // A gap shows no slowness.
	if s.repairedIntoSwing(m, previous) {                // What is left is a trip of its own, which has had no step.
		c.Away = finite(b.fromHome(m))
		c.Trip = trip{From: now, Peak: c.Away, Alerted: true, Late: true, Rest: true}
	} else if c.Trip.Jumps < jumpWindows {
		c.Trip.Jumps = s.jumps(m, previous)
	}
	c.Away += finite((b.fromHome(m) - float64(c.Away)) * min(float64(elapsed)/float64(tripSmoothing), 0.5))
	c.Slow += finite((float64(c.Away) - float64(c.Slow)) * float64(elapsed) / float64(anchorMemory))
	c.Record.follow(max(c.Away, -c.Away), watched)
	side := c.side()
	t, sign := &c.Trip, float32(signs[side])
	away, peak := sign*c.Away, sign*t.Peak
	withheld := s.Fault.Probation > 0 && t.Alerted && (!t.Told || s.turnedBack(m))
	if away < max(tripBegins, peak/4) && !withheld {
		cameBackSmoothly := t.Back >= float32((smoothLeg - watched/2).Seconds())
		switch smooth := t.leftSmoothly() && cameBackSmoothly; {
		case t.Strayed || t.Rest:
		case peak < tripCounts || !smooth:
			c.Habits.note(t, now, smooth)
		default:
			if last := c.Swings[side].Peak; last > 0 && !t.Alerted { // Or a fault that deepens day by day would never alert.
				peak = last
			}
			c.Swings[side] = swing{t.From, now, peak}
			c.Freed = c.Freed || time.Duration(now-t.From) >= oneDay/2
		}
		*t = trip{}
		return
	}
	if peak == 0 {
		t.From, t.Late = now, c.Record.spansADay()
	}
	t.Still += float32(watched.Seconds())
	if b.Last != previous { // A cache shows at once all that has changed since its last refresh.
		t.Stairs += s.stair(m, previous, time.Duration(t.Still)*time.Second)
		t.Still = 0
	}
	t.Peak, t.Alerted = sign*max(peak, away), t.Alerted || s.faulty()
	if max(peak, away) < tripCounts { // So the last quarter of a deep swing's way back is no swing of its own.
		t.Out += float32(elapsed.Seconds())
	}
	last := sign * float32(b.fromHome(m)) // Smoothing would make a repair look slow.
	regained := float64(sign)*m.tolerancesTo(previous, b.Home.Level) - float64(last)
	switch {
	case min(away, last) >= 0.75*peak:
		t.Back = 0
	case peak >= tripCounts && regained > max(float64(peak)/2, 2*clip*b.tripNoise(m)): // A repair, whatever the rest of the way is like.
		t.Back = -float32(oneDay.Seconds())
	case last > peak/4:
		t.Back += float32(watched.Seconds())
	}
	s.recallStray(m)
}

// fromHome returns by how many tolerances the last level is over its home.
func (b *baseline) fromHome(m *metric) float64 {
	return m.tolerancesTo(b.Last, b.Home.Level)
}

// swingTo returns how many tolerances from its home a gauge's cycle may have taken it by now, on one side.
// A cycle might hide a fault that comes with every rain. So it holds only as far, at the same hours, and for a few days.
func (s *series) swingTo(m *metric, side int) float64 {
	c := &s.Baseline.Home.Cycle
	switch {
	case m.strict() || c.Swings[high].Peak+c.Swings[low].Peak == 0:
		return 0
	case c.frees(m):
		return math.Inf(1)
	case m.quantity == delay && c.Trip.Peak > 0 && !s.inTime(m):
		return 0
	}
	return c.due(side, s.Reader.LastTime)
}

// tripNoise returns a gauge's noise in tolerances.
func (b *baseline) tripNoise(m *metric) float64 {
	return max(b.Noise, b.Step/3) / m.settling(b.Home.Level)
}

// inTime reports whether a trip has not yet outlasted a daily cycle.
func (s *series) inTime(m *metric) bool {
	c := &s.Baseline.Home.Cycle
	back := math.Abs(float64(c.Trip.Peak)) - math.Abs(float64(c.Away))
	age, turned := time.Duration(s.Reader.LastTime-c.Trip.From), back > max(tripBegins/2, s.Baseline.tripNoise(m))
	return age < turnsWithin || turned && age < oneDay
}

// due returns the depth of the last swing to one side if it is the time for another, or else 0.
func (c *cycle) due(side int, now int64) float64 {
	last := c.Swings[side]
	if last.Peak == 0 {
		return 0
	}
	since := time.Duration(now-last.From) + swingSlack
	return float64(last.Peak) * oneIf(since < rangeMemory && since%oneDay < time.Duration(last.Until-last.From)+2*swingSlack)
}

// frees reports whether a gauge with no bad direction has swung for most of a day. It may be a temperature, which follows the weather anywhere.
func (c *cycle) frees(m *metric) bool {
	return c.Freed && m.twoSided() && m.quantity != decibels
}
