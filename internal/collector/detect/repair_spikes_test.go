package detect

import "testing"

// With the largest minority lying, one honest collector's verdict is enough for an alert.
func TestSpikesJustAfterARepairDoNotContinueTheFault(t *testing.T) {
	t.Parallel()
	for first := range 8 {
		b := newBench(t, 20, Config{})
		spiky := with(func(line, second int) float64 {
			return b.noisy(line, second) + 12*oneIf(second%10 == first || second%10 == first+2)
		}, b.noisy)
		b.quiet(60, b.noisy)
		b.next(with(plus(b.noisy, 12), b.noisy))
		b.alerting(5, with(plus(b.noisy, 12), b.noisy))
		b.quiet(1, spiky)
		b.quiet(3, b.noisy)
	}
}
