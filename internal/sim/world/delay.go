package world

import (
	"math"
	"time"
)

// Straggle is the delay beyond which a report counts as a straggler.
const Straggle = 800 * time.Millisecond

// Delay returns how long after a window's close an honest collector sends its
// report. Delays have a Pareto distribution of index 1.5: one straggler in 11
// takes over 4 s, and one in 44 over 10 s. None takes over a minute.
func (w *World) Delay(window int64, collector uint32) time.Duration {
	draw := w.key.Named("delay").At(uint64(window)).At(uint64(collector)).Uniform()
	return time.Duration(min(float64(time.Minute), float64(Straggle)*math.Pow(w.config.Stragglers/draw, 1/1.5)))
}
