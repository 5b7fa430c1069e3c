package detect

import (
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// polled keeps one sample of each window.
func polled(s signal) signal { return every(10, s) }

func every(seconds int, s signal) signal {
	return func(line, second int) float64 {
		if second%seconds > 0 {
			return noSample
		}
		return s(line, second)
	}
}

// chance is v with chance p, and otherwise 0.
func (b *bench) chance(p, v float64) float64 {
	if b.random.Float64() < p {
		return v
	}
	return 0
}

// alertsOf runs windows, and counts those in which line 0 alerts.
func (b *bench) alertsOf(windows int, s signal) (alerts int) {
	for range windows {
		if b.next(s)[0] <= b.alert {
			alerts++
		}
	}
	return alerts
}

func TestARateThatAdaptsBySmallStepsStaysQuiet(t *testing.T) {
	lengthy.Test(t)
	b, rates := newBench(t, 100, Config{}), make([]float64, 100)
	adapting := polled(func(line, second int) float64 {
		if second == 0 || b.random.Float64() < 0.01 {
			rates[line] = 4 * math.Round(12_000*(1+0.004*b.random.NormFloat64()))
		}
		return rates[line]
	})
	b.quiet(4000, adapting)
	b.within(2, with(polled(constant(0)), adapting))
	b.alerting(5, with(polled(constant(0)), adapting))
}

func TestAFirstSampleDoesNotBecomeTheBaseline(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.metric = "event_count"
	b.quiet(300, polled(func(_, second int) float64 {
		if second == 0 || second == 1000 {
			return 1
		}
		return 0
	}))
}

func TestFewerErrorsAreNoFault(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "crc_errors"
	b.quiet(150, b.noisy)
	b.quiet(50, constant(0))

	for _, name := range []string{"low_alarm_margin", "pre_fec_q_factor", "seconds_since_alarm"} {
		b := newBench(t, 20, Config{})
		b.metric = name
		b.quiet(150, b.noisy)
		b.alerting(1, plus(b.noisy, -50))
	}

	both := newBench(t, 20, Config{Others: MetricConfig{Bad: Both}})
	both.metric = "crc_errors"
	both.quiet(150, both.noisy)
	both.alerting(1, constant(0))
}

func TestALevelThatOnlyRisesIsNotTakenForACounter(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "attenuation_db"
	rising := func(_, second int) float64 { return 14 + float64(second)/10_000 }
	b.quiet(200, rising)
	b.alerting(30, with(plus(rising, 20), rising))
}

func TestMostPingsLostAlerts(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		feed   func(signal) signal
		alerts int // of 1,000 windows
		// ending is for how many windows it may still alert after the repair.
		ending int
	}{
		"ten a window": {func(s signal) signal { return s }, 900, 1},
		"two a window": {func(s signal) signal { return every(5, s) }, 400, 2}, // Both are lost in 640.
		"one a window": {polled, 700, 8},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 200, Config{})
			losing := func(share float64) signal {
				return c.feed(func(int, int) float64 { return 1 - b.chance(share, 1) })
			}
			b.quiet(300, losing(0.002))
			if got := b.alertsOf(1000, with(losing(0.8), losing(0.002))); got < c.alerts {
				t.Errorf("%d windows alerted, want %d", got, c.alerts)
			}
			b.alertsOf(c.ending, c.feed(constant(1)))
			b.sighted(100, losing(0.002))
		})
	}
}

func TestACountOfOneThatStaysAlerts(t *testing.T) {
	b := newBench(t, 200, Config{Others: MetricConfig{Kind: Gauge, Bad: High}})
	strays, lost := polled(func(int, int) float64 { return b.chance(0.005, 1) }), polled(constant(1))
	b.quiet(300, strays)
	b.alertsOf(12, with(lost, strays))
	b.alerting(300, with(lost, strays))
}

func TestOneToTwoIsAFaultOnlyInAStatus(t *testing.T) {
	for _, seconds := range []int{1, 10} {
		one, two := every(seconds, constant(1)), every(seconds, constant(2))
		status := newBench(t, 200, Config{})
		status.metric = "ifOperStatus"
		status.quiet(150, one)
		status.alerting(300, with(two, one))
		status.sighted(50, one)

		clients := newBench(t, 200, Config{})
		clients.quiet(150, one)
		clients.quiet(300, with(two, one))
		clients.within(1+min(seconds, 6), with(every(seconds, constant(0)), one))
		clients.alerting(5, with(every(seconds, constant(0)), one))
	}
}

func TestARatioThatRestsAtOneIsStillAGauge(t *testing.T) {
	b := newBench(t, 50, Config{})
	b.quiet(150, constant(1))
	b.alerting(5, with(constant(0.2), constant(1)))
	b.sighted(5, constant(1))
	b.sighted(100, with(constant(0.99), constant(1)))
}

func TestAPoolsFirstErrorsAreNotAFaultUntilTheyLast(t *testing.T) {
	b := newBench(t, 200, Config{Others: MetricConfig{Kind: Gauge}})
	none := polled(constant(0))
	b.quiet(150, none)
	b.quiet(1, with(polled(constant(17)), none))
	b.quiet(5, none)
	b.alertsOf(10, with(polled(constant(20_000)), none))
	b.alerting(50, with(polled(constant(20_000)), none))
}

func TestTheEndOfAFaultDoesNotSetTheBaseline(t *testing.T) {
	for _, first := range []float64{-8, 8} {
		b := newBench(t, 20, Config{})
		b.quiet(150, b.noisy)
		b.alerting(40, with(plus(b.noisy, 500), b.noisy))
		b.sighted(3, with(plus(b.noisy, first), b.noisy))
		b.sighted(100, b.noisy)
	}
}

func TestBlipsOnOtherLinesOnlyDelayADeadLine(t *testing.T) {
	b := newBench(t, 200, Config{})
	up := polled(func(line, second int) float64 {
		if line > 0 && line <= 5 && second/10 == 100+8*line {
			return 0
		}
		return 1
	})
	b.alertsOf(200, up)
	b.alertsOf(10, with(polled(constant(0)), up))
	b.alerting(100, with(polled(constant(0)), up))
}

func TestACounterThatWrapsDuringAnOutage(t *testing.T) {
	b := newBench(t, 50, Config{})
	s := polled(func(_, second int) float64 { return math.Mod(float64(100*second)+30*b.random.Float64(), 50_000) })
	b.quiet(310, s)
	b.window += 51 // It is a little past where it was.
	b.quiet(30, s)
}

func TestAToleranceSaysWhichChangesMatter(t *testing.T) {
	for _, tolerance := range []string{"20", "2%"} {
		config, err := ParseConfig([]byte("others: {tolerance: " + tolerance + "}"))
		if err != nil {
			t.Fatal(err)
		}
		b := newBench(t, 3, config)
		level := plus(b.noisy, 900)
		b.quiet(300, level)
		b.alerting(5, with(plus(level, 25), level)) // With no tolerance, so slight a change waits.
		b.sighted(5, level)
		b.sighted(600, with(plus(level, 15), level))
	}
	for _, bad := range []string{"-1", "2 dB", ".nan", "[1]"} {
		if _, err := ParseConfig([]byte("others: {tolerance: " + bad + "}")); err == nil {
			t.Errorf("a tolerance of %s was accepted", bad)
		}
	}
}

// shortOutages takes 59 lines down, one after another, for one or two polls each.
func shortOutages(b *bench) signal {
	return polled(func(line, second int) float64 {
		if window := second/10 - 100 - line; line > 0 && line < 60 && window >= 0 && window <= line%2 {
			return 3 + b.random.NormFloat64()
		}
		return b.noisy(line, second)
	})
}

func TestShortOutagesDoNotHideLongerOnes(t *testing.T) {
	b := newBench(t, 200, tolerant(10))
	s := shortOutages(b)
	b.alertsOf(200, s)
	dead := with(polled(constant(2)), s)
	b.alerting(50, dead)
}

// stopping makes line 0's counter stand still from the bench's next window.
func stopping(b *bench, s signal) signal {
	last := 10*b.window - 1
	return with(func(line, _ int) float64 { return s(line, last) }, s)
}

func TestACachedCounterThatStopsAlerts(t *testing.T) {
	for _, refresh := range []int{3, 10} {
		b := newBench(t, 200, Config{})
		b.metric = "octets"
		s := func(line, second int) float64 {
			read := float64((second + line) / refresh * refresh)
			return 1e6*read + 1e5*math.Round(math.Sin(read*read))
		}
		b.quiet(200, s)
		b.window += 10 // Nothing is heard.
		b.quiet(20, s)
		stopped := stopping(b, s)
		b.within(2, stopped)
		b.alerting(50, stopped)
	}
}

func TestACounterThatWrapsEveryFewPolls(t *testing.T) {
	b := newBench(t, 200, Config{})
	b.metric = "ifInOctets"
	s := polled(func(line, second int) float64 {
		return math.Mod(1e8*float64(second+line)+math.Round(1e7*b.random.Float64()), 1<<32)
	})
	b.quiet(200, s)
	b.next(with(polled(constant(5)), s))
	b.next(with(polled(constant(5)), s))
	b.alerting(50, with(polled(constant(5)), s))
}

func TestZeroIsNothingSpecialInASignedMetric(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, 200, Config{})
	s := func(line, second int) float64 {
		return math.Round(float64(line-100)/4+8*math.Sin(float64(second)/14_000)+0.1*b.random.NormFloat64()) / 10
	}
	b.quiet(1500, s)
	b.alerting(5, with(plus(s, -20), s))
}

func TestOddValuesInAFaultAreNotItsEnd(t *testing.T) {
	for _, odd := range []float64{-65535, 180} {
		b := newBench(t, 50, Config{})
		healthy := polled(b.noisy)
		b.quiet(300, healthy)
		faulty := with(polled(plus(b.noisy, 900)), healthy)
		b.alerting(40, faulty)
		b.next(with(polled(constant(odd)), healthy))
		b.alerting(40, with(polled(plus(b.noisy, 80)), healthy))
		b.sighted(100, healthy)
	}
}

func TestCountsThatWakeInTheMorning(t *testing.T) {
	b := newBench(t, 100, Config{Others: MetricConfig{Kind: Gauge}})
	b.quiet(2000, polled(func(line, second int) (count float64) {
		rate := math.Pow(max(float64(second-5000-10*line), 0)/2000, 2)
		for left := rate - b.random.ExpFloat64(); left > 0; left -= b.random.ExpFloat64() {
			count++
		}
		return count
	}))
}

func TestABurstyCounterIsNotBlindedAfterItsWarmUp(t *testing.T) {
	b := newBench(t, 20, Config{Others: MetricConfig{Kind: Counter}})
	s := every(5, running(func(int, int) float64 { return b.chance(0.5, math.Round(1e4*b.random.ExpFloat64())) }))
	b.alertsOf(3*WarmUp, s)
	for window := range 2000 {
		if slices.ContainsFunc(b.next(s), math.IsNaN) {
			t.Fatalf("a line has no verdict in window %d", window)
		}
	}
}

func TestAWholeNumberThatIsNoCountHasTheUsualTolerance(t *testing.T) {
	for name, noise := range map[string]float64{"attenuation": 0.5, "value": 0} {
		b := newBench(t, 20, Config{})
		b.metric = name
		s := func(int, int) float64 { return math.Round(20 + noise*b.random.NormFloat64()) }
		b.quiet(100, s)
		b.alerting(100, with(plus(s, 11), s))
	}
	b := newBench(t, 20, Config{}) // It may be a count, but is far steadier than one of calls.
	s := func(int, int) float64 { return math.Round(40 + 0.4*b.random.NormFloat64()) }
	b.quiet(100, s)
	b.alerting(100, with(plus(s, 28), s))
}
