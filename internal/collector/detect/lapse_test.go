package detect

import "testing"

// A collector that starts from its last save has such a gap.
func TestACountersOldVerdictDoesNotComeBackAfterAGap(t *testing.T) {
	for _, repaired := range []bool{true, false} {
		b, rate := newBench(t, 20, Config{}), 3.0
		b.metric = "crc_errors_total"
		s := polled(running(func(line, _ int) float64 { return b.poisson(3 + (rate-3)*oneIf(line == 0)) }))
		b.quiet(100, s)
		if repaired {
			rate = 500
			b.within(10, s)
		}
		b.skip(12)
		rate = 503 - rate
		b.blind(1, s)
		if repaired {
			b.sighted(10, s)
		} else {
			b.within(10, s)
		}
	}
}
