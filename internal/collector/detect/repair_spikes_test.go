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

func TestOneGoodPollDropsNoEvidenceOfAFaultThatBeginsToFlap(t *testing.T) {
	t.Parallel()
	b := newBench(t, 3, Config{})
	faulty := polled(with(plus(b.noisy, 30), b.noisy))
	b.quiet(180, polled(b.noisy))
	old, lines := b.Baselines(0)[0], b.Lines()
	b.Detector = New(Config{}, testWindow)
	b.SetLines(lines)
	b.quiet(WarmUp+2, faulty)
	b.Inherit(0, old)
	b.healthyOf(20, faulty)
	flapping := polled(with(func(line, second int) float64 { return b.noisy(line, second) + 30*oneIf(second%20 == 0) }, b.noisy))
	if healthy := b.healthyOf(60, flapping); healthy > 1 {
		t.Errorf("%d of 60 windows read healthy", healthy)
	}
}
