package detect

import (
	"math"
	"testing"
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
	b, rates := newBench(t, 100, Config{}), make([]float64, 100)
	adapting := polled(func(line, second int) float64 {
		if second == 0 || b.random.Float64() < 0.01 {
			rates[line] = 4 * math.Round(12_000*(1+0.004*b.random.NormFloat64()))
		}
		return rates[line]
	})
	b.quiet(4000, adapting)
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
	for name, c := range map[string]struct {
		feed   func(signal) signal
		alerts int // of 1,000 windows
	}{
		"ten a window": {func(s signal) signal { return s }, 900},
		"two a window": {func(s signal) signal { return every(5, s) }, 400}, // Both are lost in 640.
		"one a window": {polled, 700},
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
			b.next(c.feed(constant(1)))
			b.sighted(100, losing(0.002))
		})
	}
}

func TestACountOfOneThatStaysAlerts(t *testing.T) {
	b := newBench(t, 200, Config{Others: MetricConfig{Kind: Gauge}})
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
	for _, first := range []float64{-12, 12} {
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
