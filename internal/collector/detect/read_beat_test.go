package detect

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// refreshed polls counters that count so many things a second at random, and show their totals only once in so many seconds.
// Line 0 counts *times as many.
func refreshed(b *bench, cache, poll int, rate float64, first *float64) signal {
	totals, shown := make([]float64, len(b.Lines())), make([]float64, len(b.Lines()))
	return func(line, second int) float64 {
		if totals[line] += b.poisson(rate + (*first-rate)*oneIf(line == 0)); (second+7*line)%cache == 0 {
			shown[line] = totals[line]
		}
		return every(poll, constant(1e6+shown[line]))(line, second)
	}
}

// wantFound breaks line 0 of some cached counters, which must alert within so many windows, until it is repaired.
func wantFound(t *testing.T, metric string, cache, poll int, usual, fault float64, windows int) {
	t.Run(fmt.Sprint(metric, " ", cache, poll, usual, fault), func(t *testing.T) {
		t.Parallel()
		b, rate := newBench(t, 20, Config{}), usual
		b.metric, b.alert = metric, alertAt
		s := refreshed(b, cache, poll, usual, &rate)
		b.quiet(720, s)
		rate = fault
		b.within(windows, s)
		b.alertsOf(windows, s) // A first alert may be weak.
		if healthy := b.healthyOf(360, s); healthy > 0 {
			t.Errorf("%d of 360 windows are healthy", healthy)
		}
		rate = usual
		b.alertsOf(30+cache, s)
		b.sighted(100, s)
	})
}

func TestAFallAlertsIfACacheIsALittleQuickerThanItsPolls(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, pace := range [][2]int{{4, 10}, {6, 10}, {7, 10}, {8, 10}, {9, 10}, {3, 5}, {20, 30}, {45, 60}} {
		wantFound(t, "ifHCInOctets", pace[0], pace[1], 100, 10, 30*max(pace[1]/10, 1))
	}
}

func TestACachedCounterOfFewThingsAlertsWhenItStops(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, pace := range [][2]int{{30, 10}, {15, 10}, {12, 10}, {35, 10}, {5, 1}, {60, 10}, {300, 10}, {120, 60}} {
		for _, each := range []float64{10, 300} {
			wantFound(t, "ifHCInUcastPkts", pace[0], pace[1], each/float64(pace[0]), 0, (20+pace[0])*(1+int(oneIf(each < fewEvents))))
		}
	}
}

func TestARiseOfErrorsThatAreCachedForMinutesAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, pace := range [][2]int{{300, 10}, {120, 10}, {300, 60}, {185, 30}, {60, 1}} {
		wantFound(t, "ifInErrors", pace[0], pace[1], 0.5, 25, pace[0]/2)
		wantFound(t, "ifInErrors", pace[0], pace[1], 0, 25, 2*pace[0])
	}
}

func TestACounterThatWrapsInMostPollsAlertsWhenItStops(t *testing.T) {
	t.Parallel()
	for _, wraps := range []float64{0.3, 0.5, 0.7, 0.95, 1.5, 7} {
		t.Run(fmt.Sprint(wraps), func(t *testing.T) {
			t.Parallel()
			b, stopped := newBench(t, 20, Config{}), false
			b.metric = "ifInOctets"
			total := running(func(line, _ int) float64 {
				return math.Round(wraps*(1<<32)/100*b.noisy(0, 0)) * oneIf(!stopped || line != 0)
			})
			s := polled(func(line, second int) float64 { return math.Mod(total(line, second), 1<<32) })
			b.quiet(400, s)
			stopped = true
			b.within(12, s)
			b.alerting(100, s)
			stopped = false
			b.alertsOf(10, s)
			b.sighted(100, s)
		})
	}
}

// Its keepalives have a beat, and its sessions none.
func TestAHouseholdWithRegularKeepalivesDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, each := range []int{30, 120} {
		b, streaming := newBench(t, 30, Config{}), make([]bool, 30)
		b.metric = "ifHCInOctets"
		s := polled(running(func(line, second int) float64 {
			on := &streaming[line]
			*on = *on != (b.random.Float64() < 10/(4000-2500*oneIf(*on)))
			return 200*oneIf((second+10*line)%each == 0) + math.Round(5e4*b.noisy(0, 0))*oneIf(*on)
		}))
		b.alertsOf(100, s)
		b.quiet(4000, s)
	}
}

// unevenly polls cached counters every 10 s, and misses 7% of the polls. The first five lines count *times as much.
func unevenly(b *bench, cache int, rate float64, times *float64) signal {
	totals := make([]float64, len(b.Lines()))
	return func(line, second int) float64 {
		if (second+7*line)%cache == 0 {
			mean := rate * float64(cache) * (1 + (*times-1)*oneIf(line < 5))
			totals[line] += math.Round(mean + (0.03*mean+math.Sqrt(mean))*b.random.NormFloat64())
		}
		if second%10 > 0 || b.random.Float64() < 0.07 {
			return noSample
		}
		return 1e6 + totals[line]
	}
}

func TestAFallOfACachedCounterAlertsThoughPollsAreMissed(t *testing.T) {
	t.Parallel()
	b, times := newBench(t, 20, Config{}), 1.0
	b.metric = "ifHCInOctets"
	s := unevenly(b, 45, 1e6, &times)
	b.quiet(500, s)
	times = 0.1
	b.alertsOf(60, s)
	for range 100 {
		for line, p := range b.next(s)[:5] {
			if p > alertAt {
				t.Fatalf("line %d has p = %g", line, p)
			}
		}
	}
}

// mostFalseWindows returns those of the worst of 100 healthy lines whose errors are cached.
func mostFalseWindows(t *testing.T, cache int) float64 {
	b, alerts := newBench(t, 100, Config{}), make([]float64, 100)
	b.metric = "ifInErrors"
	s := unevenly(b, cache, 0.5, new(1.0))
	for range 1500 {
		for line, p := range b.next(s) {
			alerts[line] += oneIf(p <= alertAt)
		}
	}
	return slices.Max(alerts)
}

// Without its beat, a line alerts at each refresh.
func TestMissedPollsCostCachedErrorsNoBeat(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, cache := range []int{25, 35, 43, 47, 55} {
		if most := mostFalseWindows(t, cache); most > 0 {
			t.Errorf("with a cache of %d s, a line alerts in %v windows", cache, most)
		}
	}
}

func TestAPollThatIsMissedEarlyGivesACacheNoBaselineOfZero(t *testing.T) {
	t.Parallel()
	b := newBench(t, 500, Config{})
	b.metric = "ifHCInOctets"
	b.quiet(100, unevenly(b, 25, 1e6, new(1.0)))
}

func TestMissedPollsHideNoFaultOfACachedCounter(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for metric, c := range map[string]struct{ rate, fault float64 }{"ifHCInOctets": {1e6, 0.1}, "ifInErrors": {0.5, 50}} {
		for _, cache := range []int{7, 13, 15, 20, 22, 25, 27, 35} {
			b, times := newBench(t, 20, Config{}), 1.0
			b.metric = metric
			s := unevenly(b, cache, c.rate, &times)
			b.quiet(300, s)
			times = c.fault
			b.alertsOf(40, s)
			for range 100 {
				if p := b.next(s)[:5]; slices.ContainsFunc(p, func(p float64) bool { return p > alertAt }) {
					t.Fatalf("%s, cached for %d s, has %v in window %d", metric, cache, p, b.window)
				}
			}
		}
	}
}

// jittered polls counters that are cached for 20 s about every 30 s. Line 0 counts *times as much.
func jittered(b *bench, times *float64) signal {
	totals, due := make([]float64, len(b.Lines())), make([]int, len(b.Lines()))
	return func(line, second int) float64 {
		if (second+7*line)%20 == 0 {
			totals[line] += math.Round(2e5 * b.noisy(0, 0) * (1 + (*times-1)*oneIf(line == 0)))
		}
		if second < due[line] {
			return noSample
		}
		due[line] = (second+45)/30*30 + b.random.IntN(7) - 3
		return totals[line]
	}
}

// fallAndReturn has such traffic fall to a tenth after so many windows, and counts the fault's healthy ones. Its repair must not alert.
func fallAndReturn(t *testing.T, after int) (healthy int) {
	b, times := newBench(t, 20, Config{}), 1.0
	b.metric = "ifHCInOctets"
	s := jittered(b, &times)
	b.quiet(after, s)
	times = 0.1
	b.alertsOf(40, s)
	healthy = b.healthyOf(600, s)
	times = 1
	b.alertsOf(20, s)
	b.quiet(200, s)
	b.sighted(100, s)
	return healthy
}

func TestJitterInItsPollsHidesNoCache(t *testing.T) {
	t.Parallel()
	if healthy := fallAndReturn(t, 300); healthy > 0 {
		t.Errorf("%d of 600 windows are healthy", healthy)
	}
}

// Until the cache is known, the fall is under three times the noise.
func TestAFallIsNotHealthyWhileAQuickCacheIsUnknown(t *testing.T) {
	t.Parallel()
	for _, after := range []int{70, 100, 120} {
		if healthy := fallAndReturn(t, after); healthy > 0 {
			t.Errorf("a fall after %d windows is healthy in %d", after, healthy)
		}
	}
}

// Such a fault is found between two refreshes, when the counter stands still.
func TestCachedErrorsThatFailBeforeTheirBeatIsKnownAreRepaired(t *testing.T) {
	t.Parallel()
	const lines, repair = 200, 500
	b, totals := newBench(t, lines, Config{}), make([]float64, lines)
	b.metric = "ifInErrors"
	s := func(line, second int) float64 {
		if (second+7*line)%60 == 0 {
			totals[line] += b.poisson(30) * (1 + 49*oneIf(line < 60 && second > 1000+20*line && second < 10*repair))
		}
		if second%10 > 0 || b.random.Float64() < 0.2 {
			return noSample
		}
		return 1e6 + totals[line]
	}
	b.alertsOf(repair+12, s)
	for range 200 {
		if line := slices.IndexFunc(b.next(s), func(p float64) bool { return p <= alertAt }); line >= 0 {
			t.Fatalf("line %d alerts %d windows after its repair", line, b.window-repair)
		}
	}
}

// A few of so many lines have no error in their first seconds, by chance.
func TestAQuietStartIsNotTakenForTheUsualRateOfCachedErrors(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 1000, Config{})
	b.metric = "ifInErrors"
	b.quiet(150, refreshed(b, 5, 1, 0.5, new(0.5)))
}
