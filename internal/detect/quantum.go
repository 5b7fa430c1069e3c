package detect

import "math"

// trustedSteps is how many steps it takes to believe that the smallest is the quantum.
const trustedSteps = 8

// leastScale keeps the first flicker of a constant or quantised series from
// counting as infinitely many scales.
func (s *series) leastScale(level float64, r *reading) float64 {
	quantum := float64(s.Quantum)
	switch {
	case s.Counter:
		quantum = 1e9 / float64(max(s.Interval, 1))
	case quantum == 0 || s.Steps < trustedSteps || s.mostlyZero():
		// The first steps are no measure of the quantum, since they may be spikes or the fault.
		guess := 0.05 * math.Abs(level)
		if worst := r.sorted[len(r.sorted)-1]; worst == math.Trunc(worst) {
			guess = max(guess, 1)
		} else if s.mostlyZero() {
			guess = max(guess, 0.05)
		}
		if quantum == 0 {
			quantum = guess
		}
		quantum = min(quantum, guess, r.step)
	}
	if s.mostlyZero() {
		quantum = max(quantum, s.Events.unit()) / float64(min(s.Samples, 10))
	}
	return max(quantum/3, 1e-9*math.Abs(level), 1e-30)
}

// eventSize is the usual size of a mostly-zero series' other values. It puts a
// line whose harmless bursts are in the thousands on a par with the rest.
type eventSize struct {
	LogMean, Count float32
	// Last is the log size in the previous window, which may yet prove to be the start of a fault.
	Last    float32
	Waiting bool
}

func (e *eventSize) learn(r *reading, calm bool) {
	if e.Waiting && calm {
		e.Count = min(e.Count+1, 32)
		e.LogMean += (e.Last - e.LogMean) / e.Count
	}
	worst := r.sorted[len(r.sorted)-1]
	if e.Waiting = calm && worst > 0; e.Waiting {
		e.Last = float32(math.Log(worst))
	}
}

// known reports whether there have been enough events to tell their size.
func (e *eventSize) known() bool { return e.Count >= 3 }

// unit is well under the usual size, so that small counts are compared as they are.
func (e *eventSize) unit() float64 {
	if e.Count == 0 {
		return 0
	}
	return math.Exp(float64(e.LogMean)) / 16
}
