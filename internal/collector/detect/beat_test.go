package detect

import (
	"fmt"
	"math"
	"testing"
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
	t.Parallel()
	for _, pace := range [][2]int{{4, 10}, {6, 10}, {7, 10}, {8, 10}, {9, 10}, {3, 5}, {20, 30}, {45, 60}} {
		wantFound(t, "ifHCInOctets", pace[0], pace[1], 100, 10, 30*max(pace[1]/10, 1))
	}
}

func TestACachedCounterOfFewThingsAlertsWhenItStops(t *testing.T) {
	t.Parallel()
	for _, pace := range [][2]int{{30, 10}, {15, 10}, {12, 10}, {35, 10}, {5, 1}, {60, 10}, {300, 10}, {120, 60}} {
		for _, each := range []float64{10, 300} {
			wantFound(t, "ifHCInUcastPkts", pace[0], pace[1], each/float64(pace[0]), 0, (20+pace[0])*(1+int(oneIf(each < fewEvents))))
		}
	}
}

func TestARiseOfErrorsThatAreCachedForMinutesAlerts(t *testing.T) {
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
