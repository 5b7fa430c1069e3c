package detect

import (
	"math"
	"time"
)

// The way out of a daily cycle looks like a decay, or a slight step. Only the way back tells them apart: a repair is a jump.
// So every window of a gauge is followed here, also while it alerts, and a swing that was slow both ways loosens the rules of drift.go.

const (
	oneDay = 24 * time.Hour
	// A trip follows the mean level of about tripSmoothing. The middle of its way out, and of its way back, must each take slowLeg.
	tripSmoothing, slowLeg = 8 * time.Minute, 30 * time.Minute
	// It begins tripBegins tolerances from home, and is a swing from tripCounts.
	tripBegins, tripCounts = 0.5, 0.9 * driftTolerances
	// A swing may come swingSlack earlier in the day than the last one, and end as much later.
	swingSlack = 3 * time.Hour
)

// A cycle is what a gauge has shown of its swings.
type cycle struct {
	Away   float32 // the smoothed distance from home, in tolerances
	Trip   trip
	Swings [2]swing // the last to each side
}

// A trip is a swing that is under way.
type trip struct {
	From      int64   // when it left home
	Peak      float32 // as Away
	Out, Back float32 // seconds in the middle of each way
	Alerted   bool
}

// A swing went Peak tolerances from home between two times.
type swing struct {
	From, Until int64
	Peak        float32
}

// followCycle takes any window of a gauge, healthy or not.
func (s *series) followCycle(m *metric, elapsed time.Duration) {
	b := &s.Baseline
	c, now := &b.Home.Cycle, s.Reader.LastTime
	// A delay may double as it is. More would hide its decay for days.
	if !b.Home.Known || m.stated() || c.frees(m) || m.quantity == delay && !m.twoSided() {
		return
	}
	elapsed = min(elapsed, slowLeg/4) // A gap shows no slowness.
	c.Away += finite(((b.Last-b.Home.Level)/m.settling(b.Home.Level) - float64(c.Away)) * min(float64(elapsed)/float64(tripSmoothing), 0.5))
	side := high
	if c.Trip.Peak < 0 || c.Trip.Peak == 0 && c.Away < 0 {
		side = low
	}
	t, sign := &c.Trip, float32(signs[side])
	away, peak, slow := sign*c.Away, sign*t.Peak, float32(slowLeg.Seconds())
	if away < max(tripBegins, peak/4) {
		if peak >= tripCounts && t.Out >= slow && t.Back >= slow {
			if last := c.Swings[side].Peak; last > 0 && !t.Alerted { // Or a fault that deepens day by day would never alert.
				peak = last
			}
			c.Swings[side] = swing{t.From, now, peak}
		}
		*t = trip{}
		return
	}
	if peak == 0 {
		t.From = now
	}
	t.Peak, t.Alerted = sign*max(peak, away), t.Alerted || s.faulty()
	t.Out += float32(elapsed.Seconds() * oneIf(peak < tripCounts))
	t.Back = (t.Back + float32(elapsed.Seconds())) * float32(oneIf(away < 0.75*peak))
}

// swingTo returns how many tolerances from its home a gauge's cycle may have taken it by now, on one side.
// A cycle might hide a fault that comes with every rain. So it holds only as far, at the same hours, and for a few days.
func (s *series) swingTo(m *metric, side int) float64 {
	all := &s.Baseline.Home.Cycle.Swings
	if m.stated() || all[high].Peak+all[low].Peak == 0 {
		return 0
	}
	if s.Baseline.Home.Cycle.frees(m) {
		return math.Inf(1)
	}
	last := all[side]
	since := time.Duration(s.Reader.LastTime-last.From) + swingSlack
	return float64(last.Peak) * oneIf(since < rangeMemory && since%oneDay < time.Duration(last.Until-last.From)+2*swingSlack)
}

// frees reports whether a gauge with no bad direction has swung for most of a day. It may be a temperature, which follows the weather anywhere.
func (c *cycle) frees(m *metric) bool {
	up, down := c.Swings[high], c.Swings[low]
	return time.Duration(max(up.Until-up.From, down.Until-down.From)) >= oneDay/2 && m.twoSided() && m.quantity != decibels
}
