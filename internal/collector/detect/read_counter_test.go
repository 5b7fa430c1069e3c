package detect

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestACounterThatRestartsEveryFewPollsIsNoGauge(t *testing.T) {
	b, totals := newBench(t, 1000, Config{}), make([]float64, 1000)
	b.metric = "Curr15MCodingViolations"
	b.quiet(6*150, every(60, func(line, second int) float64 {
		totals[line] = totals[line]*oneIf(second%900 > 0) + b.chance(0.15+0.1*float64(line%8), math.Ceil(3*math.Exp(b.random.NormFloat64())))
		return totals[line]
	}))
}

func TestAnIdleCounterAmongGaugesMayRestartAndTheMetricIsNamed(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.quiet(200, func(line, second int) float64 {
		switch {
		case line == 0:
			return 5000 * oneIf(second < 1000)
		case line < 5:
			return 100 * float64(second)
		}
		return b.noisy(line, second)
	})
	if warnings := b.Warnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "kind: gauge") || len(b.Warnings()) > 0 {
		t.Errorf("want one warning, once: got %q", warnings)
	}
}

func TestTwoRestartsInTwoPollsGiveNoRate(t *testing.T) {
	for _, config := range []Config{{}, tolerant(10)} {
		b := newBench(t, 50, config)
		uptime := polled(func(_, second int) float64 { return 100*float64(second) + b.random.Float64() })
		b.quiet(200, uptime)
		b.quiet(1, with(polled(constant(700)), uptime))
		b.quiet(20, with(plus(uptime, 750-201_000), uptime))
	}
}

func TestSlowerPollsOfACachedCounterAreNoFault(t *testing.T) {
	b := newBench(t, 50, Config{})
	cached := func(_, second int) float64 { return 1e6*float64(second/10*10) + 1e4*math.Sin(float64(second/10)) }
	b.quiet(200, every(5, cached))
	b.quiet(200, every(25, cached))
}

func TestTwoShallowRestartsMakeNoGaugeAmongCounters(t *testing.T) {
	b := newBench(t, 20, Config{})
	falls := func(_, second int) float64 {
		return [...]float64{0, 8, 6, 28, 27, 35, 47, 56}[min(max(second/100-2, 0), 7)]
	}
	b.quiet(200, polled(with(falls, func(_, second int) float64 { return float64(second / 50) })))
}

// A third of its windows show no change, so its low side is tested in some and not in others.
func TestACacheLongerThanAWindowIsNeverSuspect(t *testing.T) {
	b := newBench(t, 200, Config{})
	cached := func(line, second int) float64 {
		read := float64((second + 5*line) / 15 * 15)
		return 1e6*read + 4e5*math.Sin(read*read+float64(line))
	}
	b.quiet(200, every(30, cached))
	for range 100 {
		for line, p := range b.next(every(5, cached)) {
			if p <= suspectAt {
				t.Fatalf("window %d: line %d has p = %g", b.window, line, p)
			}
		}
	}
}

func TestRestartsBeforeThePeersAreKnownMakeNoGauge(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.quiet(300, polled(func(line, second int) float64 {
		switch {
		case line == 0 && second < 20:
			return 5000 / float64(1+100*second)
		case line == 0:
			return 1000 * float64(second/800)
		case line < 5:
			return 100 * float64(second)
		}
		return b.noisy(line, second)
	}))
}

// It is read as a counter while it rises. What it read at first is no baseline for later.
func TestAGaugeThatRoseSlowlyAndTurnsIsNoFault(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.quiet(400, polled(with(func(_, second int) float64 {
		poll := second / 10
		return 10 + 0.05*float64(min(poll, 60-poll%2))
	}, b.noisy)))
}

func TestARestartLoopMakesNoGauge(t *testing.T) {
	for _, c := range []struct {
		name        string
		lines, each int
	}{{"ifInOctets", 20, 3}, {"ifInOctets", 20, 1}, {"ifInOctets", 1, 1}, {"crc_errors_total", 20, 2}, {"value", 1, 3}} {
		b, totals := newBench(t, c.lines, Config{Metrics: map[string]MetricConfig{"ifInOctets": {Bad: Both}}}), make([]float64, c.lines)
		b.metric = c.name
		looping, rate := false, 1000.0
		s := polled(func(line, second int) float64 {
			if looping && line == 0 && second/10%c.each == 0 {
				totals[0] = -500
			}
			totals[line] += math.Round(1000 + (rate-1000)*oneIf(line == 0) + 30*b.random.NormFloat64())
			return totals[line]
		})
		b.quiet(200, s)
		looping = true
		b.alertsOf(200, s)
		looping = false
		b.alertsOf(5, s)
		b.sighted(200, s)
		rate = 20_000
		b.within(4, s)
	}
}

func TestACounterThatWasTakenForAGaugeIsCorrected(t *testing.T) {
	for _, lines := range []int{1, 20} {
		b, totals := newBench(t, lines, Config{}), make([]float64, lines)
		b.metric = "ifInOctets"
		s := polled(func(line, second int) float64 {
			if line == 0 && second < 1000 { // It restarts before every poll.
				totals[0] = 0
			}
			totals[line] += math.Round(1000 + 30*b.random.NormFloat64())
			return totals[line]
		})
		b.alertsOf(100+2*settledRises+WarmUp+2, s)
		b.sighted(200, s)
	}
}

func TestTwoLinesThatRiseMakeNoCounterOfTheRest(t *testing.T) {
	b := newBench(t, 200, Config{})
	b.metric = "adslAtucChanCurrTxRate"
	s := polled(func(line, second int) float64 {
		return 50_000 + 200*float64(min(second/200, 3))*oneIf(line == 10 || line == 11)
	})
	b.quiet(100, s)
	b.within(3, with(polled(constant(10_000)), s))
}

func TestACounterWithAGaugesNameMayRestart(t *testing.T) {
	for name, rate := range map[string]float64{"registered_onts": 1, "io_time_ms": 50, "deregistered_onts": 0.02, "new_subscribers": 0.02, "rebooted_modems": 0.02} {
		t.Run(name, func(t *testing.T) {
			b, totals := newBench(t, 20, Config{}), slices.Repeat([]float64{5000}, 20)
			b.metric = name
			s := polled(func(line, _ int) float64 {
				totals[line] += b.poisson(rate * (1 - 0.9*oneIf(line == 1)))
				return totals[line]
			})
			b.quiet(400, s)
			totals[0], totals[1] = 0, 0
			b.quiet(5, s)
			b.sighted(200, s)
		})
	}
}

func TestALineIsNotHealthyWhileItsCounterRestartsTooOftenForARate(t *testing.T) {
	b, totals, looping := newBench(t, 20, Config{}), make([]float64, 20), false
	b.metric = "crc_errors_total"
	s := b.probed(1, polled(func(line, second int) float64 {
		if totals[line] += b.poisson(20); looping && line == 0 {
			totals[0] = 3000 * float64(1+second/10%2)
		}
		return totals[line]
	}))
	b.quiet(300, s)
	looping = true
	b.alertsOf(mostSkipped+1, s)
	if healthy := b.healthyOf(100, s); healthy > 0 {
		t.Errorf("%d of 100 windows are healthy", healthy)
	}
	looping = false
	b.alertsOf(5, s)
	b.sighted(100, s)
}

func TestACounterThatStopsRestartingAtEveryPollIsBlindUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	for _, poll := range []int{1, 10, 60} {
		b, total, rate := newBench(t, 1, Config{}), 0.0, 1000.0
		b.metric, b.alert = "frames", alertAt
		s := every(poll, func(_, second int) float64 {
			total = total*oneIf(second >= 6000) + math.Round(rate+30*b.random.NormFloat64()*oneIf(rate > 0))
			return total
		})
		b.quiet(600, s)
		b.blind(600, s)
		if why := b.WhyBlind(0); !strings.Contains(why, "like a counter") || !b.Accept(0) {
			t.Errorf("it is blind because %s, or cannot be accepted", why)
		}
		b.quiet(200, s)
		b.sighted(100, s)
		rate = 0
		b.within(60, s)
	}
}

func TestAGaugeThatDoublesAndStaysAlerts(t *testing.T) {
	t.Parallel()
	b := newBench(t, 20, Config{})
	b.metric = "frames"
	s := polled(func(int, int) float64 { return math.Round(1000 + 30*b.random.NormFloat64()) })
	b.quiet(400, s)
	b.within(5, with(plus(s, 1000), s))
	b.alerting(50, with(plus(s, 1000), s))
}

// slowTotals have each of 40 lines step once in a day or so, from 0.
func slowTotals(line, second int) float64 { return float64(second / (60_000 + 1000*line)) }

func TestTheHighWordOfATotalIsACounter(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, name := range []string{"output_gigawords", "rxCounterWraps", "rollovers"} {
		b := newBench(t, 40, Config{})
		b.metric = name
		b.quiet(2*windowsADay, every(300, slowTotals))
	}
}

// Until some line counts past 1, the same samples are those of an alarm's flag.
func TestASlowTotalOfAnyNameStopsAlertingOnceALineHasCountedPastOne(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b, s := newBench(t, 40, Config{}), every(300, slowTotals)
	b.alertsOf(12_200, s)
	b.quiet(2*windowsADay, s)
}

func TestKnownIssueTheFirstStepOfATotalWithNoTellingNameAlerts(t *testing.T) {
	t.Parallel()
	var samples [2][]float64
	var alerts [2]int
	for world, value := range []func(second int) float64{
		func(second int) float64 { return float64(second / 3000) }, // a healthy total
		func(second int) float64 { return oneIf(second >= 3000) },  // the flag of an alarm, which must alert
	} {
		b := newBench(t, 40, Config{})
		s := recorded(polled(with(func(_, second int) float64 { return value(second) }, constant(0))), &samples[world])
		b.quiet(300, s)
		alerts[world] = b.alertsOf(10, s)
	}
	if alerts[1] == 0 {
		t.Error("the flag does not alert")
	}
	knownbug.Shows(t, alerts[0] > 0, "a healthy total alerts in %d windows after its first step", alerts[0])
	if !slices.Equal(samples[0], samples[1]) {
		t.Error("the total and the flag gave different samples")
	}
}

// Each line takes a step about every 1,000 s.
func TestRareStepsOfATotalWithNoTellingNameDoNotAlertWhileItsKindIsOpen(t *testing.T) {
	t.Parallel()
	b, totals := newBench(t, 300, Config{Others: MetricConfig{Bad: High}}), make([]float64, 300)
	s := polled(func(line, _ int) float64 {
		totals[line] += math.Ceil(20*b.random.ExpFloat64()) * oneIf(b.random.Float64() < 0.01)
		return totals[line]
	})
	b.alertsOf(30, s)
	b.quiet(300, s)
	b.sighted(20, s)
}
