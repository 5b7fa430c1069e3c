package detect

import (
	"math"
	"slices"
	"testing"
	"time"
)

// newMargins is a bench of warm lines at 20 dB.
func newMargins(t *testing.T, config Config) *bench {
	b := newBench(t, 20, config)
	b.metric = "snr_margin_db"
	b.quiet(100, b.margin(20))
	return b
}

// margin puts line 0 at a level, and the others at 20.
func (b *bench) margin(level float64) signal {
	return func(line, _ int) float64 { return 20 + (level-20)*oneIf(line == 0) + 0.2*b.random.NormFloat64() }
}

// probed gives each line a probe too, which line 0 answers as told.
func (b *bench) probed(answer float64, s signal) signal {
	return func(line, second int) float64 {
		probe, _ := b.Metric("probe_success")
		b.Observe(line, probe, timeOf(second), max(answer, oneIf(line > 0)))
		return s(line, second)
	}
}

func TestAFaultThatBeginsInAGapAlerts(t *testing.T) {
	for level, config := range map[float64]Config{11: {}, 17: {}, 15: tolerant(3)} {
		for _, gap := range []int{30, 10_000} {
			b := newMargins(t, config)
			b.skip(gap)
			b.within(2, b.margin(level))
			b.alerting(200, b.margin(level))
			b.sighted(20, b.margin(20))
		}
	}
}

func TestAFaultThatBeganAfterTheLastSaveIsFoundAgain(t *testing.T) {
	b := newMargins(t, Config{})
	before := saved(t, b.Detector)
	b.alerting(16, b.margin(12))
	if err := b.Load(before); err != nil {
		t.Fatal(err)
	}
	b.skip(12)
	b.alerting(100, b.margin(12))
}

func TestALineMayComeBackAnywhereInItsDailyCycle(t *testing.T) {
	b := newBench(t, 3, tolerant(1))
	daily := every(60, func(_, second int) float64 {
		return 15 + 1.5*math.Cos(2*math.Pi*float64(second)/86400) + 0.1*b.random.NormFloat64()
	})
	b.quiet(8640, daily)
	b.skip(4320)
	b.sighted(600, daily)
}

func TestADipEndsNoFault(t *testing.T) {
	for _, depth := range []float64{-2, 0, math.MaxUint16} {
		b := newMargins(t, Config{})
		b.within(1, b.margin(-50))
		for range 2 {
			b.alerting(40, b.margin(16))
			b.alerting(30, with(constant(depth), b.margin(20)))
		}
		b.sighted(20, b.margin(20))
	}
}

func TestAnUnsteadyFaultIsNeverLearnt(t *testing.T) {
	for name, replies := range map[string]func(b *bench) float64{
		"at random": func(b *bench) (count float64) {
			for range 10 {
				count += b.chance(0.5, 1)
			}
			return count
		},
		"every second one": func(*bench) float64 { return 5 },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 100, Config{})
			b.metric = "replies_count"
			well := func(int, int) float64 { return 10 - b.chance(0.02, 1) }
			losing := false
			s := polled(running(func(line, second int) float64 {
				if losing && line == 0 {
					return replies(b)
				}
				return well(line, second)
			}))
			b.quiet(100, s)
			losing = true
			b.within(20, s)
			b.alertsOf(100, s)
			healthy, clear := 0.0, 0.0
			for range 600 {
				p := b.next(s)[0]
				healthy, clear = healthy+oneIf(p > alertAt), clear+oneIf(p <= clearAt)
			}
			if healthy > 0 || clear < 480 {
				t.Errorf("of 600 windows, %g are healthy and %g clear", healthy, clear)
			}
			losing = false
			b.alertsOf(backAfter, s)
			b.sighted(100, s)
		})
	}
}

func TestALineThatIsBackAtItsOldLevelIsHealthy(t *testing.T) {
	t.Run("after a gap and a better spell", func(t *testing.T) {
		b := newMargins(t, Config{})
		b.skip(30)
		b.sighted(8, b.margin(25))
		b.sighted(100, b.margin(20))
	})
	t.Run("after it was better for long", func(t *testing.T) {
		b := newMargins(t, Config{})
		b.quiet(800, b.margin(20))
		b.sighted(600, b.margin(25))
		b.sighted(100, b.margin(20))
		b.alerting(5, b.margin(16))
	})
	t.Run("but not once it has been better for longer", func(t *testing.T) {
		b := newMargins(t, Config{})
		b.sighted(300, b.margin(25))
		b.alerting(100, b.margin(20))
	})
	t.Run("after a tolerated rise from zero", func(t *testing.T) {
		b := newBench(t, 20, Config{})
		b.metric = "queue_depth"
		b.quiet(100, constant(0))
		b.quiet(500, with(constant(8), constant(0)))
		b.sighted(100, constant(0))
	})
	t.Run("after accept_after", func(t *testing.T) {
		b := newBench(t, 20, Config{AcceptAfter: 5 * time.Minute})
		b.quiet(100, b.noisy)
		b.alertsOf(100, with(plus(b.noisy, -50), b.noisy))
		b.alerting(3, with(plus(b.noisy, -25), b.noisy))
		b.sighted(100, b.noisy)
		b.alerting(3, with(plus(b.noisy, -50), b.noisy))
	})
}

func TestLostProbesAreErrors(t *testing.T) {
	for _, name := range []string{"lost_probes", "timeouts"} {
		b := newBench(t, 20, Config{})
		b.metric = name
		b.quiet(100, constant(0))
		lossy := with(func(int, int) float64 { return float64(4 + b.random.IntN(5)) }, constant(0))
		b.within(2, lossy)
		b.sighted(100, constant(0))
	}
}

func TestAFirstAnswerEndsNoFault(t *testing.T) {
	for _, alerted := range []int{1, 70} {
		b := newBench(t, 20, Config{})
		b.metric = "snr_margin_db"
		b.quiet(100, b.probed(0, b.margin(20)))
		b.alerting(alerted, b.probed(0, b.margin(5)))
		b.blind(1, b.probed(1, b.margin(5)))
		b.alerting(100, b.probed(1, b.margin(5)))
		b.sighted(20, b.probed(1, b.margin(20)))
	}
}

func TestAFirstAnswerKeepsTheBaselineOfALiveLine(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "snr_margin_db"
	b.quiet(100, b.probed(0, b.margin(20)))
	b.blind(1, b.probed(1, b.margin(20)))
	b.alerting(100, b.probed(1, b.margin(5)))
}

func TestFlappingNeighboursHideNoFault(t *testing.T) {
	b := newMargins(t, Config{})
	// Lines from first on are at 5 dB, and so is line 0 if it is told to be.
	low := func(own bool, first int) signal {
		return b.probed(1, func(line, second int) float64 {
			return b.margin(20)(line, second) - 15*oneIf(own && line == 0 || line >= first)
		})
	}
	for range 4 {
		b.alerting(6, low(true, 8))
		b.alerting(10, low(true, 20))
	}
	if !b.metrics[0].restless {
		t.Fatal("the neighbours have not flapped enough")
	}
	b.sighted(20, low(false, 20))
	for window := range 50 {
		p := b.next(low(true, 19))
		if !(p[0] <= clearAt) || p[19] > alertAt || window > 45 && !(p[19] <= clearAt) {
			t.Fatalf("window %d: a line that never flapped has p = %g, and one that did %g", window, p[0], p[19])
		}
	}
}

func TestAcceptAfterEndsNoFaultOfADeadLineOrOnePastItsLimit(t *testing.T) {
	config, err := ParseConfig([]byte("{accept_after: 5m, metrics: {snr_margin_db: {bad: low, tolerance: 1, limit: 3}}}"))
	if err != nil {
		t.Fatal(err)
	}
	for metric, levels := range map[string][2]float64{
		"snr_margin_db": {20, 1}, "ifOperStatus": {1, 2}, "probe_success": {1, 0}, "loss_percent": {0, 60}, "rx_power_dbm": {-20, noLight}, "sync_kbps": {80_000, 0},
	} {
		t.Run(metric, func(t *testing.T) {
			b := newBench(t, 5, config)
			b.metric = metric
			well := polled(constant(levels[0]))
			b.quiet(100, well)
			bad := with(polled(constant(levels[1])), well)
			b.within(10, bad)
			b.alerting(200, bad)
		})
	}
}

func TestAGapDoesNotCountTowardsAcceptAfter(t *testing.T) {
	b := newMargins(t, Config{AcceptAfter: 5 * time.Minute})
	b.alerting(3, b.margin(5))
	b.skip(100)
	b.alerting(20, b.margin(5))
}

func TestAcceptLeavesAValuePastItsLimitAlerting(t *testing.T) {
	b := newMargins(t, Config{Others: MetricConfig{Bad: Low, Limit: new(3.0)}})
	b.alertsOf(20, polled(b.margin(1)))
	b.Accept(0)
	b.alerting(50, polled(b.margin(1)))
}

func TestADecayWithNoToleranceIsNotFollowed(t *testing.T) {
	for seconds, windows := range map[float64]int{20: 45, 100: 300} { // It loses a hundredth of its level in so many seconds.
		b := newBench(t, 20, Config{})
		b.quiet(300, b.noisy)
		decay := with(func(line, second int) float64 { return b.noisy(line, second) - min(float64(second-3000)/seconds, 60) }, b.noisy)
		b.within(windows, decay)
		b.alerting(600, decay)
		b.sighted(100, b.noisy)
	}
}

func TestStatingAToleranceEndsTheAlertOfAChangeWithinIt(t *testing.T) {
	b := newMargins(t, Config{})
	b.alerting(20, b.margin(16))
	data := saved(t, b.Detector)
	b.Detector = New(tolerant(6), testWindow)
	if err := b.Load(data); err != nil {
		t.Fatal(err)
	}
	b.alertsOf(backAfter, b.margin(16))
	b.sighted(100, b.margin(16))
}

// The first window's level was still a healthy one, so the stop passed for a return from that small fault.
func TestTrafficThatStopsLateInAWindowIsNotLearnt(t *testing.T) {
	const lines, stopped, history = 100, 20, 90
	for _, second := range []int{6, 8} {
		b, demand := newBench(t, lines, Config{}), make([]float64, lines)
		b.metric = "ifHCInOctets"
		s := every(2, running(func(line, now int) float64 {
			demand[line] = 0.9*demand[line] + 0.065*b.random.NormFloat64()
			return math.Round(1e6*math.Exp(demand[line])) * oneIf(line >= stopped || now < 10*history+second)
		}))
		b.quiet(history, s)
		b.next(s)
		for range 30 {
			if p := slices.Max(b.next(s)[:stopped]); !(p <= alertAt) {
				t.Fatalf("window %d: a line with no traffic has p = %g", b.window, p)
			}
		}
	}
}

// A repair may leave a twentieth of a deep fault, and one spike passed for the fault's depth.
func TestASpikeEarlyInAFaultDoesNotMakeTheRestARepair(t *testing.T) {
	for _, rises := range [][]float64{{100, 3000}, {100, 100, 3000}, {3000}} {
		b, wander, rise := newBench(t, 40, Config{}), make([]float64, 40), 0.0
		b.metric, b.alert = "rtt_ms", alertAt
		s := polled(func(line, _ int) float64 {
			wander[line] = 0.9*wander[line] + 0.436*b.random.NormFloat64()
			return 20 + wander[line] + rise*oneIf(line < 4)
		})
		b.quiet(200, s)
		for _, rise = range rises {
			b.next(s)
		}
		rise = 30
		b.alertsOf(5, s)
		if p := slices.Max(b.next(s)[:4]); !(p <= alertAt) {
			t.Errorf("after rises of %v, a line has p = %g", rises, p)
		}
	}
}
