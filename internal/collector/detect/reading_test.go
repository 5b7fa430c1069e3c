package detect

import (
	"math"
	"os"
	"slices"
	"testing"
)

func newFibres(t *testing.T) *bench {
	b := newBench(t, 1, Config{Others: MetricConfig{Kind: Gauge, Bad: Low, Tolerance: Tolerance{Stated: true, Size: 0.5}}})
	b.metric = "rx_power_dbm"
	return b
}

func (b *bench) light(level float64) signal {
	return polled(func(int, int) float64 { return level + 0.05*b.random.NormFloat64() })
}

func TestALineIsBlindOnceItsAlertingMetricStops(t *testing.T) {
	b := newFibres(t)
	other, _ := b.Metric("tx_power_dbm")
	beside := func(s signal) signal {
		return func(line, second int) float64 {
			b.Observe(line, other, timeOf(second), 2)
			return s(line, second)
		}
	}
	b.quiet(40, beside(b.light(-20)))
	b.alerting(3, beside(b.light(-30)))
	b.next(beside(constant(noSample)))
	b.blind(50, beside(constant(noSample)))
	if !b.Accept(0) {
		t.Error("there was nothing to accept")
	}
	b.sighted(5, beside(constant(noSample)))
}

func TestNoReadingAlertsIfItLastsAndIsNeverLearnt(t *testing.T) {
	for _, code := range []float64{math.Inf(-1), math.MaxInt32, math.MaxUint16} {
		b := newFibres(t)
		b.blind(2*WarmUp, polled(constant(code)))
		b.quiet(40, b.light(-20))
		b.sighted(1, polled(constant(code)))
		b.sighted(5, b.light(-20))
		b.within(2, polled(constant(code)))
		b.alerting(20, polled(constant(code)))
		b.sighted(5, b.light(-20))
		b.alerting(1, b.light(-25))
	}
}

func TestWildFirstReadingsDoNotDeafenALine(t *testing.T) {
	b := newFibres(t)
	b.blind(2, b.light(1e9))
	b.quiet(40, b.light(-20))
	b.alerting(5, b.light(-23))
}

func TestACounterThatReadsZeroOnceNeitherAlertsNorBlinds(t *testing.T) {
	b := newBench(t, 12, Config{})
	b.metric = "ifInUcastPkts"
	s := polled(func(_, second int) float64 { return 1e8 + 500*float64(second) + math.Round(100*b.random.Float64()) })
	b.quiet(100, s)
	b.sighted(1, polled(constant(0)))
	b.sighted(30, s)
}

func TestADecayUsesUpAStatedToleranceAndADailyCycleDoesNot(t *testing.T) {
	b := newBench(t, 3, tolerant(1))
	daily := polled(func(_, second int) float64 {
		return 15 + 1.5*math.Sin(2*math.Pi*float64(second)/86400) + 0.1*b.random.NormFloat64()
	})
	b.quiet(8640, daily)
	from := 10 * b.window
	b.within(180, with(func(line, second int) float64 { return daily(line, second) - 5*float64(second-from)/3600 }, daily))
}

func TestTenTimesTheErrorsAlert(t *testing.T) {
	for rate, windows := range map[float64]int{0.03: 60, 0.3: 12, 30: 1} {
		b := newBench(t, 50, Config{})
		b.metric = "crc_errors_total"
		times := 1.0
		s := running(func(line, _ int) (count float64) {
			mean := rate
			if line == 0 {
				mean *= times
			}
			for left := mean - b.random.ExpFloat64(); left > 0; left -= b.random.ExpFloat64() {
				count++
			}
			return count
		})
		b.quiet(200, s)
		times = 10
		b.within(windows, s)
	}
}

func TestAnInheritedBaselineNeedsNoWarmUp(t *testing.T) {
	b := newBench(t, 2, Config{})
	b.Inherit(0, Baseline{Metric: "value", Usual: 100, Now: 50, Noise: 1, Alerting: true})
	b.alerting(100, plus(b.noisy, -50))
	b.sighted(50, b.noisy)
}

func TestALineFirstSeenDeadIsBlindAndItsRepairNoFault(t *testing.T) {
	for _, bad := range []Direction{Both, Low} {
		b := newBench(t, 5, Config{Others: MetricConfig{Bad: bad}})
		b.blind(100, with(constant(0), b.noisy))
		b.blind(WarmUp, b.noisy)
		b.quiet(1, b.noisy)
		b.sighted(100, b.noisy)
		b.alerting(3, with(constant(0), b.noisy))
	}
}

// The file has 20 lines after 105 windows. Line 0 lost 10 dB in the last 5, line 1 stopped answering then, and line 2 never answered.
func TestReleasedProbesAndFaultsCarryOn(t *testing.T) {
	data, err := os.ReadFile("testdata/version-2-probes.baselines")
	if err != nil {
		t.Fatal(err)
	}
	b := newBench(t, 0, Config{})
	if err := b.Load(data); err != nil || len(b.Survey(0)) == 0 {
		t.Fatal(err)
	}
	probe, _ := b.Metric("probe_success")
	b.window, b.metric = 105, "rx_power_dbm"
	for range 30 {
		p := b.next(func(line, second int) float64 {
			b.Observe(line, probe, timeOf(second), oneIf(line != 1 && line != 2))
			return -20 - 10*oneIf(line == 0) + 0.05*b.random.NormFloat64()
		})
		if !(p[0] <= clearAt && p[1] <= clearAt && math.IsNaN(p[2]) && slices.Min(p[3:]) > 1e-6) {
			t.Fatalf("window %d: got %v", b.window, p)
		}
	}
}

// Noise rises seven times in eight on one series in 700. Taken for a counter, it would warm up twice, and hold up a move.
func TestNoiseThatRisesByChanceIsNoCounter(t *testing.T) {
	b := newBench(t, 1, Config{})
	first := []float64{1, 2, 3, 4, 0, 1, 2, 3, 4, 2, 3, 1, 2, 0}
	for poll := range WarmUp + 1 {
		b.next(func(_, second int) float64 {
			if second%10 != 0 {
				return noSample
			}
			return 30 + first[poll%len(first)]/10
		})
	}
	if b.Survey(0)[0].Learning() {
		t.Errorf("it is still learning after %d polls", WarmUp+1)
	}
}
