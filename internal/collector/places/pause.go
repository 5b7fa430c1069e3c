package places

import "math"

// A pool's readings pause while its fibre is cut, its poller is down, or the collector is. Work on a port is the commonest cause
// of a step, so the levels are kept through a pause. The pool may have drifted meanwhile, so a longer pause needs a larger step.

// pausePolls is for how many polls after a pause the readings are held against the levels from before it, if they show no step.
// That leaves time for the lines that come back late.
const pausePolls = 3

// A pause is one from which a pool is coming back. The zero value is none.
type pause struct {
	// gap is the windows between its polls before that.
	gap uint32
	// polls counts those since.
	polls float64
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

// stretch returns how many times its usual change the pool may have drifted by some window. That is 1, but after a pause.
//
// Random drift grows with the root of the time. Drift that follows the day grows in proportion to it, but never strays far from its usual pace.
// Nothing is known of the drift over longer than the pool has been watched.
func (t *trend) stretch(window int64, memory float32) float64 {
	if !t.pause.open() {
		return 1
	}
	away, gap := float64(window-t.tested), float64(t.pause.gap)
	if away < 0 || away > t.polls*gap { // The first is a clock that was set back.
		return math.Inf(1)
	}
	spans := (away + float64(memory)) / (gap + float64(memory))
	return max(1, math.Sqrt(spans), spans*math.Sqrt2/stepSizes)
}
