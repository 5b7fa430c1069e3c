package detect

import (
	"fmt"
	"testing"
	"time"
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
	for _, seconds := range []int{4, 12, 20} {
		for _, share := range []int{2, 4, 20, 60} {
			for _, from := range []int{15, 18} {
				b := newProbes(t, 120)
				probe, _ := b.Metric(b.metric)
				// Probes are never a whole second apart.
				s := func(line, second int) float64 {
					lost := line%share == 1 && second >= from && second < from+seconds || line == 0 && second >= 100
					b.Observe(line, probe, timeOf(second).Add(time.Duration(b.random.Int64N(int64(20*time.Millisecond)))), oneIf(!lost))
					return noSample
				}
				b.alertsOf(10, s)
				b.alerting(3, s)
			}
		}
	}
}
