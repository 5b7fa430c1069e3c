package detect

import (
	"math"
	"time"
)

// Some faults look like a daily cycle until the day is over. Their lines are blind meanwhile, and their baselines stand still as in any fault.

// awaitsADay takes a window that would alert, and reports whether only the rest of a day can tell it from a daily cycle. That is so of
// a slow swing, of a slight step between slow polls, and of traffic that is mostly back from a fall.
func (t *sideTest) awaitsADay() bool {
	s, b, f := t.series, &t.series.Baseline, &t.series.Fault
	now, step := s.Reader.LastTime, &b.Slight
	mostlyBack := s.Departed && f.Under && s.traffic(t.m) && !t.m.stated() && !t.fellFar() && t.distance() < 0 && t.distance() > f.Onset/2
	if mostlyBack && f.WaitEnds == 0 { // It waits only if demand has had time to change, and its daily range is unknown.
		f.WaitEnds = now + int64(oneDay)*int64(oneIf(f.Seconds >= float32(slowLeg.Seconds()) && b.Stood < longestFormer))
	}
	slight := t.slowlyPolled() && step.Since != 0 && math.Abs(b.Last-step.From-float64(step.Size)) <= t.far
	if s.maySwing(t.m) || slight && time.Duration(now-step.Since) < oneDay {
		f.Waited = f.Seconds + float32(max(t.window, time.Duration(s.Reader.Interval)).Seconds())
		return true
	}
	return mostlyBack && now < f.WaitEnds
}

// beyondRecord is by how many tolerances a level must pass the furthest that it has been, since no two nights are alike.
const beyondRecord = 0.5

// fallsAsNeverBefore reports whether a signal has lost its tolerance within about an hour, and is further from its home than its daily cycle has taken it.
// That may be a new dip or the start of a decay. It is too soon to alert, but the line is not known to be healthy.
func (t *sideTest) fallsAsNeverBefore() bool {
	b, m := &t.series.Baseline, t.m
	record := &b.Home.Cycle.Record
	if t.tether == 0 || t.atFormer || !record.spansADay() || !m.isSignal() {
		return false
	}
	if better := m.improves(b.Last-b.Anchor) || m.improves(b.Last-b.Home.Level); better {
		return false
	}
	quick := math.Abs(b.Last-b.Anchor) > m.tolerance(b.Anchor)+t.least
	return quick && (record.Fresh > 0 || math.Abs(b.fromHome(m)) > float64(record.Furthest)+beyondRecord)
}

// maySwing takes a window that would alert, and reports whether it may be in the first swing of a daily cycle, or in a later one that the baseline does not follow.
func (s *series) maySwing(m *metric) bool {
	b, c := &s.Baseline, &s.Baseline.Home.Cycle
	t, side := &c.Trip, c.side()
	if m.strict() {
		return false
	}
	if s.keepsHabit(m) && !t.Told {
		return true
	}
	if t.Peak == 0 {
		return false
	}
	if s.turnedBack(m) && !noReading(s.Reader.LastValue) { // It may have alerted on its way out, but no fault that stays comes back so.
		return true
	}
	peak, noise := signs[side]*float64(t.Peak), b.tripNoise(m)
	grown := max(m.settling(b.Home.Level+m.moveOf(float64(t.Peak), b.Home.Level))/m.settling(b.Home.Level), 1) // A tolerance may grow with the level.
	slow := math.Abs(float64(c.Away-c.Slow)) <= swingSpeed*grown+noise
	gradual := slow && t.Out >= float32(slowLeg.Seconds()) && !t.tookStairs()
	first := gradual && peak >= shallowestSwing && peak <= deepestSwing*grown && c.Swings[side].Peak == 0 && !t.Late
	due := c.due(side, s.Reader.LastTime)
	again := due > 0 && asDeepAs(peak, due)
	if !first && !again || !s.inTime(m) || t.Jumps == jumpWindows || noReading(s.Reader.LastValue) {
		t.Told = t.Told || s.Departed || !slow && !again
		return false
	}
	return !t.Told && (t.Jumps == 0 || t.Alerted)
}
