package detect

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestARiseToAFewErrorsAPollAlerts(t *testing.T) {
	if healthy := healthyAfterARiseOfErrors(t, "fec_corrected_total", 0.5, 0, 20); healthy > 5 {
		t.Errorf("%d of 50 lines are healthy at twenty times their corrections", healthy)
	}
	if healthy := healthyAfterARiseOfErrors(t, "crc_errors_total", 0.0005, 0, 1000); healthy > 0 {
		t.Errorf("%d of 50 clean lines are healthy with an error in every other poll", healthy)
	}
}

func TestErrorsWithinTheirToleranceNeverLastTooLong(t *testing.T) {
	lengthy.Test(t)
	for _, usual := range []float64{0.01, 0.1, 0.5, 3} {
		t.Run(fmt.Sprint(usual), func(t *testing.T) {
			b, times := newBench(t, 100, Config{}), 1.0
			b.metric = "fec_corrected_total"
			s := polled(running(func(int, int) float64 { return b.poisson(usual * times) }))
			b.quiet(400, s)
			times = 4
			b.quiet(1000, s)
		})
	}
}

// alertsAfterARepairAmidBursts counts those of 50 lines in 600 windows, after a fault of so many errors a second.
// Every line has a burst of about 80 errors every 100 s.
func alertsAfterARepairAmidBursts(t *testing.T, size float64) (alerts int) {
	b, fault, bursting := newBench(t, 200, Config{}), 0.0, make([]bool, 200)
	b.metric = "crc_errors_total"
	s := polled(running(func(line, _ int) (errors float64) {
		for range 10 {
			luck := b.random.Float64()
			bursting[line] = luck < 0.01 || bursting[line] && luck < 0.75
			errors += b.poisson(0.05 + 20*oneIf(bursting[line]) + fault*oneIf(line < 50))
		}
		return errors
	}))
	b.alertsOf(600, s)
	fault = size
	b.alertsOf(100, s)
	fault = 0
	b.alertsOf(5, s)
	for range 600 {
		for _, p := range b.next(s)[:50] {
			alerts += int(oneIf(p <= alertAt))
		}
	}
	return alerts
}

func TestARepairedLineWithBurstsOfErrorsStopsAlerting(t *testing.T) {
	lengthy.Test(t)
	for _, size := range []float64{4, 5, 10, 30} {
		if alerts := alertsAfterARepairAmidBursts(t, size); alerts > 0 {
			t.Errorf("after a fault of %g errors a second, %d verdicts alert", size, alerts)
		}
	}
}
