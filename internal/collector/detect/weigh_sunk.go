package detect

import "math"

// Traffic may be tested only for a stop: if it has surged, if it moves far between slow polls, or if its counter is blurred.
// A sudden and deep fall then gets no verdict, until the traffic is back or the line is accepted.

// sunk reports whether a series has had such a fall.
func (s *series) sunk() bool {
	return s.Baseline.Floor.Sunk || s.Baseline.Laps.Short == shortSteps
}

// A floor is the least level that steady traffic has come to by degrees. A household may go far under that, and so does a trunk that fails.
type floor struct {
	Level float32 // 0 if it has none
	Sunk  bool
}

// settleFloor gives a floor to traffic that is warm, and steady enough to have one.
func (b *baseline) settleFloor() {
	if b.Floor.Level == 0 && b.Age >= WarmUp && b.Noise < erraticAt*b.Level {
		b.Floor.Level = finite(b.Level)
	}
}

// follow takes the levels of the last two windows. It reports whether traffic that had sunk has come back.
func (f *floor) follow(least, most float64) (cameBack bool) {
	if farUnder(most, float64(f.Level)) {
		f.Sunk = f.Sunk || least > 0
		return false
	}
	cameBack, f.Sunk = f.Sunk, false
	f.Level += min(finite(most)-f.Level, 0) / smoothing
	return cameBack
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
