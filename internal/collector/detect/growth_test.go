package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// afterAFall has line 0's traffic fall to a tenth for so many windows, and come back at some times its old rate.
func afterAFall(t *testing.T, config Config, windows int, back float64) (*bench, signal) {
	b, times := newBench(t, 20, config), 1.0
	b.metric = "ifHCInOctets"
	s := polled(running(func(line, _ int) float64 { return math.Round(1e4 * b.noisy(0, 0) * (1 + (times-1)*oneIf(line == 0))) }))
	b.quiet(500, s)
	times = 0.1
	b.within(10, s)
	b.alerting(windows, s)
	times = back
	b.alertsOf(10, s)
	return b, s
}

func TestTrafficThatHasGrownDuringAFallIsRepaired(t *testing.T) {
	t.Parallel()
	for _, back := range []float64{1.13, 1.5} {
		b, s := afterAFall(t, Config{}, 400, back)
		b.sighted(200, s)
	}
}

func TestTrafficThatComesBackHigherThanItCanHaveGrownAlertsOnlyIfARiseIsBad(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for windows, back := range map[int]float64{20: 1.5, 2000: 3} {
		b, s := afterAFall(t, Config{}, windows, back)
		b.sighted(200, s)
		b, s = afterAFall(t, Config{Metrics: map[string]MetricConfig{"ifHCInOctets": {Bad: Both}}}, windows, back)
		b.alerting(200, s)
	}
}

// Demand has shrunk during the fault. A partial repair gives the same samples, so the line is blind until a whole day has shown no more.
func TestTrafficThatComesBackLowerAlertsOnlyAfterADay(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b, s := afterAFall(t, Config{}, 400, 0.8)
	alerts := b.alertsOf(200, s)
	if healthy := b.healthyOf(20, s); healthy > 0 {
		t.Errorf("what may be a partial repair reads healthy in %d windows", healthy)
	}
	if alerts > 0 {
		t.Errorf("%d of 200 windows alert after the repair", alerts)
	}
	b.within(windowsADay, s)
	b.alerting(100, s)
}
