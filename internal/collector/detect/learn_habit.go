package detect

import (
	"math"
	"time"
)

// Some gauges leave home at the same hours every day, but too suddenly or too slightly for the swings of learn_cycle.go.
// Such a habit loosens no baseline, since a fault that comes every night looks the same. It only withholds the alert.

const (
	// A trip of under leastHabit tolerances is no habit.
	leastHabit = 1
	// A habit may begin and end habitSlack from its usual hours.
	habitSlack = 90 * time.Minute
	// A slight one may go further by habitGrowth of its depth. Any more would hide a step.
	habitGrowth = 0.25
	// One that has alerted must have come on habitDays.
	habitDays = 2
)

// dailyHabits are the trips of a gauge that come every day, and are no swings.
type dailyHabits struct {
	// Slight is the deepest that was healthy, and smooth both ways. Marked is any other, and counts only once it has come again.
	Slight, Marked habit
}

// A habit is a trip that has come and gone at about the same hours on so many days.
type habit struct {
	From, Until int64   // of the last
	Peak        float32 // as in a trip
	Days        uint8   // up to habitDays
	Sudden      bool    // it has had a step
}

// note takes a trip that has ended, and was no swing. Smooth says that it was so both ways.
func (all *dailyHabits) note(t *trip, now int64, smooth bool) {
	next := habit{From: t.From, Until: now, Peak: t.Peak, Days: 1, Sudden: t.Jumps == jumpWindows}
	if next.depth() < leastHabit || time.Duration(now-t.From) > turnsWithin {
		return
	}
	if smooth && !t.Alerted && !next.Sudden {
		if last := &all.Slight; !last.remembered(now) || next.repeats(last) || next.depth() > last.depth() {
			next.Days = habitDays
			*last = next
		}
		return
	}
	switch last := &all.Marked; {
	case last.remembered(now) && next.repeats(last):
		// It keeps its first depth, and the length with which it became a habit. A fault that grows day by day would otherwise never alert.
		length := last.Until - last.From
		if last.Days < habitDays {
			length = max(length, now-t.From)
		}
		*last = habit{From: t.From, Until: t.From + length, Peak: last.Peak, Days: habitDays, Sudden: last.Sudden || next.Sudden}
	case !last.remembered(now) || last.Days < habitDays: // One fault ends no habit.
		*last = next
	}
}

func (h *habit) depth() float64 { return math.Abs(float64(h.Peak)) }

func (h *habit) remembered(now int64) bool {
	return h.Days > 0 && time.Duration(now-h.From) < rangeMemory
}

// repeats reports whether a trip began at about the hour of one on an earlier day, and went about as far.
func (h *habit) repeats(last *habit) bool {
	since := time.Duration(h.From - last.From)
	sameHour := since > oneDay/2 && (since+habitSlack)%oneDay < 2*habitSlack
	return sameHour && h.Peak*last.Peak > 0 && asDeepAs(h.depth(), last.depth()) && asDeepAs(last.depth(), h.depth())
}

// due returns the habit's depth to one side if it is the time for it, or else 0.
func (h *habit) due(side int, now int64) float64 {
	intoDay := (time.Duration(now-h.From) + habitSlack) % oneDay
	if h.Days < habitDays || !h.remembered(now) || intoDay >= time.Duration(h.Until-h.From)+2*habitSlack {
		return 0
	}
	return max(signs[side]*float64(h.Peak), 0)
}

// keepsHabit reports whether a gauge has gone no further, and no more suddenly, than it usually does at this hour.
// A lost signal is an outage, however often it comes.
func (s *series) keepsHabit(m *metric) bool {
	if last := s.Reader.LastValue; noReading(last) || m.isSignal() && m.readsDead(last) {
		return false
	}
	c := &s.Baseline.Home.Cycle
	side := c.side()
	away := signs[side] * s.Baseline.fromHome(m)
	keeps := func(h *habit) bool {
		usual := h.due(side, s.Reader.LastTime)
		noFurther := max(away, signs[side]*float64(c.Trip.Peak)) <= usual+min(usual*habitGrowth, max(1, usual/10))
		return noFurther && (h.Sudden || c.Trip.Jumps < jumpWindows)
	}
	return away > 0 && (keeps(&c.Habits.Slight) || keeps(&c.Habits.Marked))
}
