package places

import (
	"math"
	"time"
)

// A pool's readings pause while its fibre is cut, its poller is down, or the collector is. Work on a port is the commonest cause
// of a step, so the levels are kept through a pause. The pool may have drifted meanwhile, so a longer pause needs a larger step.

const (
	// A pool's pace is that of its changes over paceMemory, which is long enough for their noise to cancel.
	// The fastest is remembered for about fastestMemory, and a pause allows for paceMargin times that.
	paceMemory, fastestMemory, paceMargin = 15 * time.Minute, 14 * 24 * time.Hour, 1.5
	// A pause that pools share is seldom work on them, and a false step would give each a ticket.
	// So it allows for a drift of a whole tolerance in quickestSwing, even if none has been seen yet.
	quickestSwing = time.Hour
)

// A pause is one from which a pool is coming back. It ends with the first test that shows no step, or once a step has lasted.
// The zero value is none.
type pause struct {
	// gap is the windows between its polls before that.
	gap uint32
	// shared says that another pool stopped at the same time.
	shared bool
}

func (p pause) open() bool { return p.gap != 0 }

// resume takes the first reading after a pause of a line that was polled so many windows apart.
func (t *trend) resume(gap uint32) {
	if !t.pause.open() {
		t.pause, t.step = pause{gap: gap}, steady
	}
}

// pausedFor reports whether so many windows with no reading are too many for the line's usual level to hold as it is.
func (l *level) pausedFor(windows uint32, memory float32) bool {
	return l.gap != 0 && float32(windows) > max(memory, 2.5*float32(l.gap))
}

// sharesPause reports whether a line that has paused until some window did so together with its pool. One household's time off is its own.
func (t *trend) sharesPause(l *level, window uint32, memory float32) bool {
	return t.tested != 0 && l.polledAt(t.tested) && l.pausedFor(window-uint32(t.tested), memory)
}

// polledAt reports whether the line was being polled in a past window, or has been since.
func (l *level) polledAt(window int64) bool {
	return l.gap != 0 && int32(uint32(window)-l.window) <= int32(2*l.gap)
}

// findSharedPauses must come before a window's tests, which end the pauses.
func (g *Gauges) findSharedPauses(m *gauge) {
	for i := range m.trends {
		if t := &m.trends[i]; t.fresh > 0 && t.pause.open() && !t.pause.shared {
			t.pause.shared = g.stoppedWithAnother(m, t)
		}
	}
}

// stoppedWithAnother reports whether some other pool's last test was about when this one's was.
func (g *Gauges) stoppedWithAnother(m *gauge, t *trend) bool {
	near := 2*int64(t.pause.gap) + int64(g.memory())
	for i := range m.trends {
		if other := &m.trends[i]; other != t && max(other.tested-t.tested, t.tested-other.tested) <= near {
			return true
		}
	}
	return false
}

// A pace is how fast a pool drifts, in the units of its changes. One that dips each evening is still for most of the day,
// so the mean of its changes says little of how far it can go in an hour.
type pace struct{ present, fastest float64 }

// take takes a change that was no step, some time after the last.
func (p *pace) take(change float64, elapsed time.Duration) {
	p.present += (change - p.present) * (1 - kept(elapsed, paceMemory))
	p.fastest = max(p.fastest*kept(elapsed, fastestMemory), math.Abs(p.present))
}

// thresholdAfterPause returns the least change from before a pool's pause that is a step in some window.
//
// Random drift grows with the root of the time, and drift that follows the day in proportion to it.
// Nothing is known of the drift over longer than the pool has been watched.
func (g *Gauges) thresholdAfterPause(t *trend, window int64) float64 {
	away, gap, memory := float64(window-t.tested), float64(t.pause.gap), float64(g.memory())
	if away < 0 || away > t.polls*gap { // The first is a clock that was set back.
		return math.Inf(1)
	}
	spans := (away + memory) / (gap + memory)
	threshold := max(t.threshold(max(1, math.Sqrt(spans))), paceMargin*t.pace.fastest*spans)
	if t.pause.shared {
		return max(threshold, away*g.window.Seconds()/quickestSwing.Seconds())
	}
	return threshold
}
