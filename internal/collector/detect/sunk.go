package detect

import "math"

// Two kinds of traffic are tested only for a stop, since a healthy line gives the samples of any smaller fall too.
// So after a sudden and deep one they get no verdict, until they are back or the line is accepted.

// sunk reports whether a series has had such a fall.
func (s *series) sunk() bool {
	return s.Baseline.Floor.Sunk || s.Baseline.Laps.Short == shortSteps
}

// A floor is the steady level that traffic had before it first surged. A household may go far under that, and so does a trunk that fails.
type floor struct {
	Level float32 // 0 if it had none
	Sunk  bool
}

// follow takes the levels of the last two windows. Where sessions are usual, the line is taken for a household.
func (f *floor) follow(m *metric, least, most float64) {
	if m.use > steadyUse {
		*f = floor{}
	}
	under := farUnder(most, float64(f.Level))
	if f.Sunk = under && (f.Sunk || least > 0); !under {
		f.Level += min(finite(most)-f.Level, 0) / smoothing
	}
}

const (
	// lap is how much a counter of 32 bits counts between two wraps.
	lap = 1 << 32
	// A counter that makes many laps a poll has shortSteps in a row by chance in under one of a million polls.
	shortSteps = 8
	// A step has fallen suddenly if it is suddenLap from those before, either way round.
	suddenLap = 0.125
)

// laps follows the steps of a blurred counter, as shares of a lap. Whole laps do not show, so a fall of them may be a rise of the traffic.
type laps struct {
	Usual  float32
	Lately float32 // over the last few polls, and round the lap, so that 0.99 is next to 0.01
	Short  uint8   // steps in a row that are far under Usual, up to shortSteps
}

// lapShare returns how far round its lap a counter has gone between two totals.
func lapShare(from, to float64) float64 { return (to-from)/lap + oneIf(to < from) }

// follow takes the counter's slowest step from before it was blurred. A return to that is only the end of a download.
func (l *laps) follow(before float64, samples []sample, slowest float32) {
	for _, one := range samples {
		step := lapShare(before, one.value)
		if before = one.value; !(step > 0) { // A stop has its own test.
			continue
		}
		move := math.Remainder(step-float64(l.Lately), 1)
		if farUnder(step, float64(min(l.Usual, slowest))) && (l.Short == shortSteps || math.Abs(move) > suddenLap) {
			l.Short = min(l.Short+1, shortSteps)
		} else {
			l.Short, l.Usual = 0, l.Usual+(float32(step)-l.Usual)/levelMemory
			l.Lately = float32(step - move + move/smoothing)
		}
	}
}
