package detect

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A slowFault is one that no single window shows. It is on the first third of a bench's lines.
type slowFault struct {
	healthy, faulty signal
	// So many windows come before the fault. Half of its lines must alert within typical, and all within longest.
	history, typical, longest int
	// A repaired line may go on alerting for so many windows on average.
	ringing float64
}

func (b *bench) wantFound(f slowFault) {
	b.t.Helper()
	b.quiet(f.history, f.healthy)
	first, lapses := make([]int, len(b.Lines())/3), 0
	for window := 1; window <= f.longest; window++ {
		for line, p := range b.next(func(line, second int) float64 {
			return map[bool]signal{true: f.faulty, false: f.healthy}[line < len(first)](line, second)
		}) {
			switch {
			case line >= len(first) && p <= alertAt:
				b.t.Fatalf("healthy line %d has p = %g", line, p)
			case line >= len(first):
			case first[line] == 0 && p <= alertAt:
				first[line] = window
			case first[line] > 0 && p > alertAt:
				lapses++
			}
		}
	}
	if slices.Sort(first); first[0] == 0 || first[len(first)/2] > f.typical || 30*lapses > f.longest*len(first) {
		b.t.Errorf("the lines first alert in windows %v, and are then healthy in %d", first, lapses)
	}
	ringing := 0.0
	for range 200 {
		for _, p := range b.next(f.healthy) {
			ringing += oneIf(p <= alertAt) / float64(len(first))
		}
	}
	if b.sighted(20, f.healthy); ringing > f.ringing {
		b.t.Errorf("a repaired line alerts in %.1f windows", ringing)
	}
}

func TestATenfoldRiseToThreeErrorsAMinuteAlertsOnEveryLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for poll, metric := range map[int]string{10: "crc_errors_total", 60: "ifInDiscards"} {
		b, totals := newBench(t, 90, Config{}), make([]float64, 90)
		b.metric = metric
		at := func(rate float64) signal {
			return every(poll, func(line, _ int) float64 {
				totals[line] += b.poisson(rate * float64(poll))
				return totals[line]
			})
		}
		b.wantFound(slowFault{healthy: at(0.005), faulty: at(0.05), history: 1000, typical: 210, longest: 600, ringing: 12})
	}
}

func TestASlowDecayAlertsInTheEnd(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for metric, c := range map[string]struct{ level, change float64 }{
		"rx_power_dbm": {-18, -16}, "adslAturCurrSnrMgn": {200, -160}, "attenuation_db": {20, 16}, "sync_rate": {5e4, -4e4}, "level": {100, -70}, "rtt_ms": {20, 60},
	} {
		t.Run(metric, func(t *testing.T) {
			b := newBench(t, 15, Config{})
			b.metric = metric
			healthy := b.around(c.level)
			decaying := func(line, second int) float64 { return healthy(line, second) + c.change*float64(second-6000)/86400 }
			b.wantFound(slowFault{healthy: every(60, healthy), faulty: every(60, decaying), history: 600, typical: 5400, longest: 6000, ringing: 1})
		})
	}
}

func TestASmallStepAlertsWithNoTolerance(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		poll, history int
		step          float64
	}{{10, 100, -16}, {10, 400, 16}, {10, 60, -25}, {2, 400, -15}, {1, 60, -12}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			b := newBench(t, 60, Config{})
			healthy := func(int, int) float64 { return 100 + 5*b.random.NormFloat64() }
			b.wantFound(slowFault{healthy: every(c.poll, healthy), faulty: every(c.poll, plus(healthy, c.step)), history: c.history, typical: 100, longest: 400, ringing: 1})
		})
	}
}

func TestAStepWithinTheToleranceIsLearnt(t *testing.T) {
	t.Parallel()
	b := newBench(t, 60, Config{})
	healthy := func(int, int) float64 { return 100 + 5*b.random.NormFloat64() }
	b.quiet(400, polled(healthy))
	b.quiet(600, polled(func(line, second int) float64 { return healthy(line, second) - 9*oneIf(line < 20) }))
}

func TestSlightLossAlertsAndIsHeld(t *testing.T) {
	t.Parallel()
	b := newProbes(t, 30)
	b.wantFound(slowFault{healthy: b.losing(0.002), faulty: b.losing(0.07), history: 100, typical: 80, longest: 600, ringing: 15})
	b.quiet(1000, with(b.losing(0.03), b.losing(0.002)))
}

func TestOutagesAndLossAtOnePollAMinuteAlertInTheEnd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ down, in, windows int }{"60 s in 300": {60, 300, 260}, "120 s in 900": {120, 900, 800}, "30% loss": {0, 1, 400}} {
		t.Run(name, func(t *testing.T) {
			b := newProbes(t, 20)
			b.alert = alertAt
			b.quiet(300, every(60, constant(1)))
			faulty := every(60, with(func(line, second int) float64 {
				return oneIf(second%c.in >= c.down) * b.losing(0.3*oneIf(c.down == 0))(line, second)
			}, constant(1)))
			if b.within(c.windows, faulty); b.healthyOf(1000, faulty) > 0 {
				t.Error("the line reads healthy again")
			}
		})
	}
}

func TestAYoungCodesChangeIsNotLearnt(t *testing.T) {
	t.Parallel()
	for _, history := range []int{WarmUp + 1, 28, 50} {
		for _, lines := range []int{1, 2, 20} {
			b := newBench(t, lines, Config{})
			b.metric, b.alert = "onu_state", alertAt
			b.quiet(history, polled(constant(5)))
			changed := polled(with(constant(6), constant(5)))
			b.within(30, changed)
			b.alerting(200, changed)
		}
	}
}

func TestAStepOfThreeTimesAWhiteNoiseAlertsOnMostLines(t *testing.T) {
	t.Parallel()
	if found := stepsFound(t, 15); found < 15 {
		t.Errorf("%d of 20 lines alerted", found)
	}
}

// Polls are two minutes apart, and the step is three times the noise.
func TestASmallStepAtSlowPollsIsNotLearnt(t *testing.T) {
	t.Parallel()
	b := newBench(t, 20, Config{})
	healthy := func(int, int) float64 { return 100 + 5*b.random.NormFloat64() }
	b.quiet(2400, every(120, healthy))
	fallen := every(120, with(plus(healthy, -15), healthy))
	b.alertsOf(1200, fallen)
	passed := b.healthyOf(120, fallen)
	if passed > 0 {
		t.Errorf("100 polls after the step, %d of 120 windows are healthy", passed)
	}
	b.alert = alertAt
	b.within(windowsADay, fallen)
	b.alertsOf(240, every(120, healthy))
	b.sighted(120, every(120, healthy))
}

// The line is polled once a minute, and is down for two minutes in every fifteen.
func TestRepeatedOutagesAtSlowPollsAreNotHealthy(t *testing.T) {
	t.Parallel()
	b := newProbes(t, 20)
	b.quiet(360, every(60, constant(1)))
	s := every(60, with(func(_, second int) float64 { return oneIf(second%900 >= 120) }, constant(1)))
	b.alertsOf(270, s)
	healthy := b.healthyOf(90, s)
	b.alert = alertAt
	b.within(1000, s)
	if healthy > 0 {
		t.Errorf("%d of the 90 windows from its fourth outage on are healthy", healthy)
	}
}
