package detect

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAFaultInTheWarmUpAlertsIfItsNeighboursShowIt(t *testing.T) {
	// So many windows after the warm-up may pass until it alerts, by the seconds between polls. One that begins then takes as long.
	for seconds, windows := range map[int]int{1: 2, 10: 12} {
		for onset := 2; onset < WarmUp; onset++ {
			b := newBench(t, 20, Config{})
			if b.metric = "snr_margin_db"; seconds > 1 {
				b.alert = alertAt
			}
			healthy, faulty := every(seconds, b.margin(20)), every(seconds, b.margin(10))
			b.blind(onset, healthy)
			if n := b.healthyOf(WarmUp-onset, faulty); n > 0 && seconds == 1 {
				t.Errorf("from window %d, %d were healthy", onset, n)
			}
			b.within(windows, faulty)
			b.alerting(50, faulty)
			b.sighted(50, healthy)
		}
	}
}

func TestALineThatSettlesInItsWarmUpIsHealthy(t *testing.T) {
	for _, levels := range [][2]float64{{30, 20}, {24, 18.7}, {20, 17}, {10, 20}} {
		b := newBench(t, 20, Config{})
		b.metric = "snr_margin_db"
		b.blind(2, b.margin(levels[0]))
		b.quiet(100, b.margin(levels[1]))
	}
}

func TestAGaugeThatHasOnlyRisenAlertsIfItsNameShowsItsKind(t *testing.T) {
	for name, fallen := range map[string]float64{"registered_onts": 0, "online_subscribers": 300} {
		b := newBench(t, 20, Config{})
		b.metric = name
		rising := polled(func(line, second int) float64 { return float64(500 + (second+40*line)/800) })
		b.quiet(400, rising)
		b.within(4, with(polled(constant(fallen)), rising))
		b.alerting(100, with(polled(constant(fallen)), rising))
		b.sighted(400, rising)
	}
}

// A series that is taken to have fallen has its seeds cut short, and so gives verdicts too soon.
func TestNoiseInTheWarmUpIsNoFallWhateverTheTolerance(t *testing.T) {
	b := newBench(t, 2000, tolerant(0))
	b.metric = "snr_margin_db"
	tenths := polled(func(int, int) float64 { return math.Round(200+0.35*b.random.NormFloat64()) / 10 })
	for range WarmUp {
		for line, p := range b.next(tenths) {
			if p >= 0 {
				t.Fatalf("window %d: line %d has p = %g", b.window, line, p)
			}
		}
	}
}

func TestALineThatSettlesFarBelowItsNeighboursIsHealthy(t *testing.T) {
	for _, windows := range []int{2, 5, 10} {
		t.Run(fmt.Sprint("from an odd level/", windows), func(t *testing.T) {
			b := newBench(t, 20, Config{})
			b.metric = "snr_margin_db"
			b.blind(windows, b.margin(31))
			b.quiet(200, b.margin(10))
			b.sighted(10, b.margin(10))
		})
		t.Run(fmt.Sprint("after its first answer/", windows), func(t *testing.T) {
			b := newBench(t, 20, Config{})
			b.metric = "snr_margin_db"
			b.blind(30, b.probed(0, b.margin(0)))
			b.quiet(1+windows, b.probed(1, b.margin(20)))
			b.quiet(200, b.probed(1, b.margin(10)))
			b.sighted(10, b.probed(1, b.margin(10)))
		})
	}
}

// missedAfterFalls has a twentieth of some new lines down at a time, each for so many polls, from some window on.
// Then another line falls by 8 dB. It returns in how many windows that reads healthy.
func missedAfterFalls(t *testing.T, seed uint64, fall float64, lasts, from int) int {
	b := newBench(t, 200, Config{})
	b.metric, b.random = "dsl_snr_margin_db", rand.New(rand.NewPCG(1+seed, 2))
	healthy := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
	b.alertsOf(max(30, from+8), polled(func(line, second int) float64 {
		return healthy(line, second) - fall*oneIf(second/10 >= from && line%10 == 1 && (second/10+line/10)/lasts%2 == 0)
	}))
	return b.healthyOf(30, polled(with(plus(healthy, -8), healthy)))
}

func TestFaultsThatComeAndGoInTheWarmUpDeafenNoOtherLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed, fall := range []float64{14, 8, 20, 0} {
		for _, lasts := range []int{1, 2, 3, 5} {
			for _, from := range []int{0, 12} {
				if missed := missedAfterFalls(t, uint64(seed), fall, lasts, from); missed > 1 {
					t.Errorf("after falls of %g dB for %d polls from window %d, the fault reads healthy in %d windows", fall, lasts, from, missed)
				}
			}
		}
	}
}

// One sample in 500 is wrong, so some young line soon has two in a row.
func TestAPairOfGlitchesOnAYoungSignalRaisesNoAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, wrong := range []float64{0, 1} {
		b := newBench(t, 200, Config{})
		b.metric = "snr_db"
		glitching := polled(func(line, second int) float64 {
			if window := second / 10; (window*201+line*7)%500 == 0 && line > 0 || line == 0 && (window == 150 || window == 151) {
				return wrong
			}
			return 20 + 0.3*b.random.NormFloat64()
		})
		b.alertsOf(150, glitching)
		b.next(glitching)
		if p := b.next(glitching)[0]; p <= alertAt {
			t.Errorf("a pair of readings of %g has p = %g", wrong, p)
		}
	}
}

// The test is still too young to find a fall of two polls.
func TestShortFaultsJustAfterTheWarmUpDeafenNoOtherLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed, fall := range []float64{8, 5} {
		for _, lasts := range []int{1, 2, 3} {
			for _, from := range []int{WarmUp + 2, 2 * WarmUp, 5 * WarmUp} {
				if missed := missedAfterFalls(t, uint64(seed), fall, lasts, from); missed > 1 {
					t.Errorf("after falls of %g dB for %d polls from window %d, the fault reads healthy in %d windows", fall, lasts, from, missed)
				}
			}
		}
	}
}

func TestAFaultInASteadyGaugeIsFoundAtAnyAgeAfterItHasSettled(t *testing.T) {
	type gauge struct {
		name         string
		well, faulty float64
	}
	gauges := []gauge{{"onu_online", 1, 0}, {"pppoe_connected", 1, 0}, {"onu_alarm", 0, 1}, {"channels", 4, 0}, {"value", 100, 50}}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 78))
		g, every, onset := gauges[random.IntN(len(gauges))], []int{1, 10, 30}[random.IntN(3)], settledAfter+random.IntN(30)
		b := newBench(t, 1+random.IntN(12), Config{})
		b.metric = g.name
		poll := max(every, 10)
		polled := func(line, second int) float64 {
			switch {
			case second%every != 0:
				return noSample
			case line == 0 && second >= onset*poll:
				return g.faulty
			}
			return g.well
		}
		for b.window*10 < (onset+60)*poll {
			if p := b.next(polled)[0]; b.window*10 > (onset+15)*poll && p > alertAt {
				t.Fatalf("seed %d: %s, polled every %d s, has been faulty since poll %d, and has p = %g in window %d", seed, g.name, every, onset, p, b.window)
			}
		}
	}
}
