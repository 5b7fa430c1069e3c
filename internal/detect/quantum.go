package detect

import "math"

const (
	// trustedSteps is how many steps it takes to believe that the smallest is the quantum.
	trustedSteps = 8
	// guessedStep is the quantum until then, as a share of the level.
	guessedStep = 0.05
	// finestStep is the least for a value that seldom moves. With less, it could not follow the slowest drift.
	finestStep = 0.001
	// strideWeight makes a usual step score about 1.
	strideWeight = 3.5
)

// leastScale keeps the first flicker of a constant or quantised series from
// counting as infinitely many scales.
func (s *series) leastScale(level float64, r *reading) float64 {
	quantum := float64(s.Quantum)
	switch {
	case s.Counter:
		quantum = 1e9 / float64(max(s.Interval, 1))
	case quantum == 0 || s.Steps < trustedSteps || s.mostlyZero():
		// The first steps are no measure of the quantum, since they may be spikes or the fault.
		guess := guessedStep * math.Abs(level)
		if worst := r.sorted[len(r.sorted)-1]; worst == math.Trunc(worst) {
			guess = max(guess, 1)
		} else if r.signed {
			guess = max(guess, 0.25)
		} else if s.mostlyZero() {
			guess = max(guess, 0.05)
		}
		if quantum == 0 {
			quantum = guess
		}
		if quantum = min(quantum, guess, r.step); s.stale() { // Its few steps may be small by chance.
			quantum = guess
		}
	}
	if s.Stride > 0 && !s.mostlyZero() {
		// A value that seldom moves has its noise in its steps, if they are of many sizes.
		finest := finestStep * math.Abs(level)
		if s.Steps < trustedSteps { // Two of them may be equal by chance.
			finest *= 10
		}
		quantum = max(quantum, finest, min(strideWeight*float64(s.Stride-s.Quantum), guessedStep*math.Abs(level)))
	}
	if s.mostlyZero() && (!s.Flag || r.binary()) {
		quantum = max(quantum, s.Events.unit()) / float64(min(s.Samples, 10))
	}
	least := quantum / 3
	if s.Zeros > 0.05 && !s.Flag && r.sorted[0] >= 0 { // Counts that rise from none get noisier as they do.
		least = max(least, math.Sqrt(math.Abs(level)*quantum/float64(s.Samples)))
	}
	return max(least, 1e-9*math.Abs(level), 1e-30)
}

// learnStep takes the smallest step of a window that did not alert.
func (s *series) learnStep(r *reading, calm bool) {
	step, lay := float32(r.step), s.Lay
	if s.Lay = s.repeats(r); step > math.MaxFloat32 {
		return
	}
	switch {
	case lay && slight(r.step, r.values[0]):
		s.Stride += (step - s.Stride) / float32(min(s.Steps+1, trustedSteps))
	case s.Stride < s.Quantum/16:
		s.Stride = 0
	default:
		s.Stride *= 1 - 1.0/trustedSteps
	}
	if calm {
		s.Steps = min(s.Steps+1, trustedSteps)
		if s.Quantum == 0 || step < s.Quantum {
			s.Quantum = step
		}
	}
}

// repeats reports whether a gauge's window holds nothing but the value before.
func (s *series) repeats(r *reading) bool { return math.IsInf(r.step, 1) && !s.Counter }

// countStill counts such windows. A second step of
// the same size shows that the series is quantised, which explains them.
func (s *series) countStill(r *reading) {
	switch still := s.repeats(r); {
	case still && s.Age < memory && s.Age > 0:
		s.Still++
	case math.Abs(r.step-float64(s.Quantum)) < 1e-5*r.step:
		s.Still = 0
	case !still && s.Age == memory && s.Still > 0:
		s.Still--
	}
}

// stale marks a series that repeats itself, as one read from a cache does.
func (s *series) stale() bool { return 3*uint16(s.Still) > s.Age && !s.Counter && !s.mostlyZero() }

// staleness widens a stale series' scale, which rests on fewer values than its age says.
func (s *series) staleness() float64 {
	if !s.stale() {
		return 1
	}
	return float64(youthAt(s.Age-uint16(s.Still)) / s.youth())
}
