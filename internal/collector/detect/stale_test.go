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

// Each one passed for a fault that comes and goes, so the line's successors were blind in those polls for good.
func TestAStalePollIsNoDepartureFromAReserve(t *testing.T) {
	b, total := newBench(t, 1, Config{}), 1e9
	b.metric = "ifHCInOctets"
	reserve := Baseline{Metric: b.metric, Usual: 1e5, Noise: 3e3, Reading: asCounter}
	poll := func(rise float64) Standing {
		total += rise
		b.next(polled(constant(total)))
		return b.Compare(0, reserve)
	}
	for i := range 60 {
		if st := poll(1e6 * oneIf(i%4 != 2)); st.Away {
			t.Fatalf("poll %d: %+v", i, st)
		}
	}
	if poll(0); !poll(0).Away {
		t.Error("a counter that has stopped is like its reserve")
	}
}
