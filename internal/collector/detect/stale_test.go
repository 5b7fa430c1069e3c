package detect

import (
	"math"
	"testing"
)

// healthyAfterAFallAmidStalePolls counts those of 70 windows in which traffic at a tenth reads as healthy.
// One poll in so many is stale, on that line or on all, and the next makes up for it.
func healthyAfterAFallAmidStalePolls(t *testing.T, each int, everywhere bool) int {
	b, times, shown := newBench(t, 20, Config{}), 1.0, make([]float64, 20)
	b.metric = "ifHCInOctets"
	total := running(func(line, _ int) float64 {
		return math.Round((1e6 + 3e4*b.random.NormFloat64()) * (1 + (times-1)*oneIf(line == 0)))
	})
	s := polled(func(line, second int) float64 {
		if now := total(line, second); (second/10+line+2)%each != 0 || line > 0 && !everywhere {
			shown[line] = now
		}
		return shown[line]
	})
	b.quiet(70, s)
	times = 0.1
	healthy := b.healthyOf(70, s)
	times = 1
	b.alertsOf(10, s)
	b.quiet(50, s)
	return healthy
}

func TestAFallOfTrafficAmidStalePollsAlerts(t *testing.T) {
	for _, each := range []int{5, 10} {
		if healthy := healthyAfterAFallAmidStalePolls(t, each, false); healthy > 10 {
			t.Errorf("with one stale poll in %d, %d of 70 windows are healthy", each, healthy)
		}
	}
	if healthy := healthyAfterAFallAmidStalePolls(t, 10, true); healthy > 20 {
		t.Errorf("with stale polls on every line, %d of 70 windows are healthy", healthy)
	}
}

func TestOnlyARiseThatMakesUpForStalePollsIsSpreadOverThem(t *testing.T) {
	for name, c := range map[string]struct {
		rises []float64
		last  float64
	}{
		"one stale poll":     {[]float64{100, 100, 100, 0, 200}, 100},
		"two":                {[]float64{100, 100, 100, 0, 0, 300}, 100},
		"an outage":          {[]float64{100, 100, 100, 0, 0, 100}, 100},
		"a slow cache":       {[]float64{0, 100, 100, 0, 200}, 200},
		"a count of the few": {[]float64{2, 2, 2, 0, 4}, 4},
	} {
		var s stalePolls
		rate := 0.0
		for _, rise := range c.rises {
			rate = s.rate(rise, 1e9)
		}
		if rate != c.last {
			t.Errorf("%s: the last rate is %g, want %g", name, rate, c.last)
		}
	}
}
