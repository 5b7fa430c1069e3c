package detect

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// What a line's downtime does to its verdict, and what callers can ask of it. down.go has the rules.

// addPassed takes a series that is current, and whose last sample was passed over. It reports whether that has given its verdict.
// Its last verdict stands, unless it still fails and no hole explains that any more.
func (v *verdicts) addPassed(id ref, m *metric, s *series) (given bool) {
	line := int(m.bindings[id.slot].Line)
	switch {
	case !s.Passed || m.role == noRole || m.failure(s.Reader.LastValue) < 1:
	case m.role == linkState && s.Reach >= justReached && m.allowed() == linkAllowed:
		v.count(line, cause{linkAllowed, id, s.Reader.LastValue, m.working()})
		return true
	default:
		v.lines[line].object(tooEarly, id)
	}
	return false
}

// lastFailedInHole reports whether a link or a probe still stands on such a sample at the end of a window.
func (s *series) lastFailedInHole(m *metric, end int64) bool {
	return s.Passed && m.role != noRole && end <= s.Until && m.showsDown(s.PassedValue)
}

// Cause returns why a line was down in the last window, if its equipment has said so or is about to.
// A line that has lost its power is off, and its p-value is NaN.
func (d *Detector) Cause(line int) wire.Cause {
	if o := d.downtimeOf(line); o != nil {
		return o.Cause
	}
	return ""
}

// AlertCause is Cause for a line that alerts. A modem without power may show any light, and has no traffic.
// So a fault of those awaits the first poll since of a state that can say why.
func (d *Detector) AlertCause(line int) wire.Cause {
	if cause := d.Cause(line); cause != "" || !d.levelAwaitsState(line) {
		return cause
	}
	return wire.CauseAwaited
}

func (d *Detector) levelAwaitsState(line int) bool {
	down, v := cmp.Or(d.downtimeOf(line), &noDowntime), &d.verdicts
	hasPolledWord := slices.ContainsFunc(down.Words, func(w word) bool { return w.polled() })
	if !hasPolledWord && !d.declaresCauses(line) || line >= len(v.p) || !(v.p[line] < 1) || v.lines[line].series.slot < 0 {
		return false
	}
	d.Learn()
	m, s, _ := d.view(v.lines[line].series)
	if fallsWithPower := m.isSignal() || m.volume && !m.errors(); !m.isLevel() || !fallsWithPower || s.WellAt == 0 {
		return false
	}
	// A state that was walked beside the level's first bad poll has had its say.
	fell := s.WellAt + max(int64(s.Reader.Interval)-d.buffer.length, int64(s.Reader.Interval/2))
	end := (d.buffer.closed + 1) * d.buffer.length
	signs := lineSigns{now: end - 1}
	return slices.ContainsFunc(d.witnessesOf(line, down, end), func(w witness) bool {
		polled := !w.m.bindings[w.series.slot].onChange(w.m)
		return polled && (hasPolledWord || w.m.givesCauses()) && signs.awaits(&w, fell)
	})
}

// givesCauses reports whether a metric has codes for causes, or is a state whose words may be such. A profile knows its metrics' words.
func (m *metric) givesCauses() bool {
	return m.config.Causes.Any() || m.worded && m.role == linkState && m.config.Profile == ""
}

// Unpolled reports whether a line that has lately been down has a polled state, and no sample of any kind is coming any more.
// A modem that is slow to start has no verdict either, but its state is still polled.
func (d *Detector) Unpolled(line int) bool {
	down := d.downtimeOf(line)
	if down == nil {
		return false
	}
	d.Learn()
	end := (d.buffer.closed + 1) * d.buffer.length
	witnesses := d.witnessesOf(line, down, end)
	isPolledState := func(w witness) bool { return w.m.role == linkState && !w.m.bindings[w.series.slot].onChange(w.m) }
	mayComeAgain := func(w witness) bool { // One walk of the states may only have been lost.
		return end <= w.until || isPolledState(w) && end <= w.until+int64(w.interval)
	}
	return slices.ContainsFunc(witnesses, isPolledState) && !slices.ContainsFunc(witnesses, mayComeAgain)
}

// HungUp reports whether a line was off in the last window only because its modem ended its session.
func (d *Detector) HungUp(line int) bool {
	o := d.downtimeOf(line)
	return o != nil && o.Cause == wire.PowerLost && o.Doubt == onlyHungUp
}

// GivesCauses reports whether a line's equipment would say why it is down, as of the last window.
func (d *Detector) GivesCauses(line int) bool {
	o := d.downtimeOf(line)
	hasGivenOne := o != nil && (o.Cause != "" || o.Proof != unproved || len(o.Words) > 0)
	return hasGivenOne || d.declaresCauses(line)
}

// OffSince returns the window of the last sign of life of a line that is off in some window, or that window if it had none.
func (d *Detector) OffSince(line int, window int64) int64 {
	if o := d.downtimeOf(line); o != nil {
		for _, one := range slices.Backward(o.Holes) {
			if one.Kind == unpowered && one.From > 0 {
				return min(one.From/d.buffer.length, window)
			}
		}
	}
	return window
}
