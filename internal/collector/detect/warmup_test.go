package detect

import (
	"fmt"
	"testing"
)

// Those lines learn their faults, and that is all that they may cost.
func TestAStormDuringTheWarmUpDeafensNoOtherLine(t *testing.T) {
	for _, onset := range []int{10, 11, 13} {
		t.Run(fmt.Sprint(onset), func(t *testing.T) {
			b := newBench(t, 200, Config{})
			b.metric = "dsl_snr_margin_db"
			healthy := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
			b.alertsOf(onset, healthy)
			b.alertsOf(30-onset, func(line, second int) float64 { return healthy(line, second) - 14*oneIf(line%10 == 1) })
			b.alertsOf(70, healthy)
			b.within(3, with(plus(healthy, -14), healthy))
		})
	}
}

func TestAnOutageInANewCollectorsFirstMinuteDeafensNoLine(t *testing.T) {
	for _, seconds := range []int{4, 20} {
		for _, share := range []int{2, 4, 20, 60} {
			b := newProbes(t, 120)
			s := func(line, second int) float64 {
				return oneIf(line%share != 1 || second < 15 || second >= 15+seconds)
			}
			b.alertsOf(10, s)
			b.alerting(3, with(constant(0), s))
		}
	}
}
