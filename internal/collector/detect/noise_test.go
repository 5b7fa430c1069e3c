package detect

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
)

// shifting raises one line after another by 10 sigmas, a hundredth of its level, for a few windows each.
func shifting(b *bench) signal {
	return func(line, second int) float64 {
		v := 900 + b.noisy(line, second)
		if turn := second / 100; line == 1+turn%30 && second%100 < 30+10*(turn%4) {
			return v + 10
		}
		return v
	}
}

func TestSlightShiftsThatKeepPassingAreNoise(t *testing.T) {
	b := newBench(t, 200, Config{})
	s := shifting(b)
	b.quiet(400, s)

	b.alerting(1, with(plus(s, -200), s)) // A large change is never excused.
	b.sighted(5, s)
	b.sighted(400, with(plus(s, 10), s)) // A change within the default tolerance is none.
}

func TestLargeFaultsThatKeepPassingExcuseNothing(t *testing.T) {
	b := newBench(t, 50, tolerant(4))
	b.quiet(150, b.noisy)
	for range 20 {
		b.alerting(5, with(plus(b.noisy, -50), b.noisy))
		b.sighted(5, b.noisy)
	}
	b.alerting(1, with(plus(b.noisy, -8), b.noisy))
}

func TestAnIdleCounterThatIsOftenResetStaysACounter(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.quiet(600, with(func(_, second int) float64 {
		if second%500 < 250 {
			return 0
		}
		return 3
	}, func(_, second int) float64 { return float64(second / 50) }))
	if s := b.metrics[0].at(0).Reader; !s.Counter {
		t.Errorf("after %d rises and %d falls it is a gauge", s.Rises, s.Falls)
	}
}

func TestALoneLineIsNotAlarmedByItsFirstSpike(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.quiet(200, polled(b.noisy))
	b.sighted(1, polled(plus(b.noisy, 500)))
	b.alerting(20, polled(plus(b.noisy, 500)))
}

// The file has 20 lines. Their "level" was noisy for 155 windows, with the first
// 80 too high in the last 5, and then "errors_total" rose now and then for 150.
func TestReleasedBaselinesOpenWhole(t *testing.T) {
	data, err := os.ReadFile("testdata/version-2.baselines")
	if err != nil {
		t.Fatal(err)
	}
	b := newBench(t, 0, Config{})
	if err := b.Load(data); err != nil {
		t.Fatal(err)
	}
	b.window, b.metric = 305, "level"
	for range 30 {
		if p := b.next(with(plus(b.noisy, 80), b.noisy)); len(p) != 20 || !(p[0] <= clearAt) || !(slices.Min(p[1:]) > 1e-6) {
			t.Fatalf("window %d: got %v, want only the first line to alert", b.window, p)
		}
	}
	b.metric = "errors_total"
	b.next(constant(0))
	b.alerting(1, with(func(_, second int) float64 { return 500 * float64(second) }, constant(0)))
}

func TestValuesFromACacheAreNotTakenForSteadyOnes(t *testing.T) {
	b := newBench(t, 300, Config{})
	cache := make([]float64, 300)
	s := func(line, second int) float64 {
		if second == 0 || (second+line)%60 == 0 {
			cache[line] = b.noisy(line, second) - 70
		}
		return cache[line]
	}
	b.quiet(300, s)
	b.alerting(10, with(plus(s, -25), s))
}

// The lines climb by half their noise in every window, and turn round at a stroke.
func TestABaselineKeepsUpWithASteepLine(t *testing.T) {
	b := newBench(t, 50, Config{})
	s := func(line, second int) float64 { return b.noisy(line, second) - math.Abs(float64(second-9000))/20 + 500 }
	b.quiet(1200, s)
	for _, windows := range []int{1, 3, 20, 100} {
		b.alerting(windows, with(plus(s, -150), s))
		b.sighted(60, s)
	}
	b.window += 100 // Nothing is heard.
	b.quiet(100, s)
	b.alerting(1, with(plus(s, -80), s))
}

func TestAFaultThatBuildsUpIsNotFollowed(t *testing.T) {
	b := newBench(t, 50, tolerant(10))
	b.quiet(300, b.noisy)
	ramp := with(func(line, second int) float64 { return b.noisy(line, second) - float64(second-3000)/20 }, b.noisy)
	for range 30 {
		b.next(ramp)
	}
	b.alerting(100, ramp)
}

// A household's traffic is idle or a thousand times that, for minutes at a time.
func TestAMetricThatAlertsOnMostLinesIsNotTestedAndIsNamed(t *testing.T) {
	b := newBench(t, 20, Config{})
	s := func(line, second int) float64 {
		return b.noisy(line, second) * (1 + 1000*oneIf(second > 1000 && (second+40*line)%800 < 200))
	}
	b.alertsOf(400, s)
	b.blind(1000, s)
	if warnings := b.Warnings(); len(warnings) != 1 || !strings.HasPrefix(warnings[0], "value is not tested") {
		t.Errorf("got %q", warnings)
	}
}

func TestWhereRoutesOftenShiftALargerShiftIsNotRare(t *testing.T) {
	b, routes := newBench(t, 20, Config{}), make([]float64, 20)
	b.metric = "rtt_ms"
	s := func(line, second int) float64 {
		if second%10 == 0 && b.random.Float64() < 0.01 {
			routes[line] = 8 * b.random.Float64()
		}
		return 100 + routes[line] + 0.1*b.random.NormFloat64()
	}
	b.quiet(500, s)
	b.quiet(100, with(plus(s, 20), s))
	b.alerting(1, with(plus(s, 1000), s))
}

// One sample in 20,000 is past the tolerance. Few lines ever show that, but all come near it.
func TestATailThatReachesTheToleranceIsNotTakenForGaussian(t *testing.T) {
	b := newBench(t, 300, Config{Others: MetricConfig{Bad: High, Tolerance: Tolerance{Stated: true, Size: 9}}})
	b.quiet(1500, polled(func(int, int) float64 { return 100 + b.random.ExpFloat64() }))
}

func TestSpikesRightAfterARepairDoNotContinueTheFault(t *testing.T) {
	b := newBench(t, 50, Config{})
	spiky := func(line, second int) float64 { return b.noisy(line, second) + b.chance(0.03, 30) }
	b.quiet(200, spiky)
	b.alerting(3, with(plus(spiky, 500), spiky))
	b.sighted(1, with(func(line, second int) float64 { return b.noisy(line, second) + 30*oneIf(second%10 < 2) }, spiky))
}

func TestTwoImpulsesInARowAreNoFaultOnALineThatHadNone(t *testing.T) {
	b := newBench(t, 1, Config{Others: MetricConfig{Kind: Gauge}})
	b.metric = "crc_errors"
	b.quiet(200, polled(constant(0)))
	b.quiet(2, polled(constant(10)))
	b.quiet(10, polled(constant(0)))
	b.within(4, polled(constant(2000)))
}

// stepsFound counts how many of 20 lines alert within 100 polls of a fall, where the noise is 5.
func stepsFound(t *testing.T, fall float64) int {
	b, found := newBench(t, 200, Config{}), map[int]bool{}
	b.quiet(400, polled(func(int, int) float64 { return 100 + 5*b.random.NormFloat64() }))
	for range 100 {
		for line, p := range b.next(polled(func(line, _ int) float64 { return 100 - fall*oneIf(line < 20) + 5*b.random.NormFloat64() })) {
			if p <= alertAt {
				found[line] = true
			}
			if p <= alertAt && line >= 20 {
				t.Fatalf("window %d: line %d has p = %g", b.window, line, p)
			}
		}
	}
	return len(found)
}

func TestAStepOfFourTimesAWhiteNoiseAlertsAtOneSampleAWindow(t *testing.T) {
	if found := stepsFound(t, 20); found < 19 {
		t.Errorf("%d of 20 lines alerted", found)
	}
}

// Such a line's baseline lies between its two levels, so it once stayed in one departure for good, and was never found restless.
func TestTrafficThatGoesOnAndOffStopsAlerting(t *testing.T) {
	for _, c := range []struct {
		poll    int
		on, off float64
	}{{1, 0.01, 0.01}, {10, 0.02, 0.05}} {
		b, on, alerts := newBench(t, 60, Config{}), make([]bool, 60), 0
		b.metric = "ifHCInOctets"
		s := every(c.poll, running(func(line, _ int) float64 {
			on[line] = b.random.Float64() < map[bool]float64{false: c.on, true: 1 - c.off}[on[line]]
			return math.Round(1e5 * oneIf(on[line]) * math.Exp(0.3*b.random.NormFloat64()))
		}))
		b.alertsOf(900, s)
		for range 300 {
			for _, p := range b.next(s) {
				alerts += int(oneIf(p <= 1e-9))
			}
		}
		if alerts > 180 {
			t.Errorf("%+v: %d of 18,000 verdicts alert", c, alerts)
		}
	}
}

func TestTrafficThatStopsJustAfterAStalePollAlerts(t *testing.T) {
	b, times := newBench(t, 20, Config{}), 1.0
	b.metric, b.alert = "ifHCInOctets", alertAt
	s := polled(running(func(line, _ int) float64 {
		return math.Round((1e6 + 3e4*b.random.NormFloat64()) * (1 + (times-1)*oneIf(line == 0)))
	}))
	b.quiet(68, s)
	for _, times = range []float64{0, 2} {
		b.next(s)
	}
	times = 0
	b.within(30, s)
}
