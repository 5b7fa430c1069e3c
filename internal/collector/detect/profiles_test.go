package detect

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// losses gives each poll's share of 50 pings, times a factor.
func (b *bench) losses(chance, factor float64) signal {
	return polled(func(int, int) (lost float64) {
		for range 50 {
			lost += oneIf(b.random.Float64() < chance)
		}
		return factor * lost / 50
	})
}

func TestALossIsReadOnItsOwnScale(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		whole float64
	}{
		{"ping_loss_percent", 1}, {"ping_loss_percent", 100}, {"ping_loss_ratio", 1}, {"ping.loss.ratio", 100}, {"ping_loss_ratio_percent", 100},
		{"icmppingloss[,50]", 100}, {"wan_loss_ratio", 100}, {"wan_loss_ratio_percent", 100}, {"wan_loss_percent", 100},
	} {
		b := newBench(t, 30, Config{})
		b.metric = c.name
		healthy := b.losses(0.003, c.whole)
		b.alertsOf(5, healthy)
		b.sighted(100, healthy)
		b.within(12, with(b.losses(1, c.whole), healthy))
	}
}

func TestALineIsBlindWhereItsSamplesContradictAGuess(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		healthy, odd float64
		why          string
	}{"wan_loss_percent": {0, 1, "never been over 1"}, "wan_success": {1, 5, "not between 0 and 1"}} {
		b := newBench(t, 5, Config{})
		b.metric = name
		b.quiet(50, constant(c.healthy))
		if healthy := b.healthyOf(50, with(constant(c.odd), constant(c.healthy))); healthy > 0 || !strings.Contains(b.WhyBlind(0), c.why) {
			t.Errorf("%s: %d windows are healthy, and the reason is %q", name, healthy, b.WhyBlind(0))
		}
	}
}

func TestADeclaredLevelAlertsOnlyInItsBadDirectionAndPastItsTolerance(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                          string
		usual, noise, harmless, fault float64
	}{
		{"adslAturCurrSnrMgn", 120, 2, 108, 80}, {"adslAturCurrSnrMgn", 120, 2, 200, 2147483646}, {"adslAturCurrSnrMgn", 12, 0.2, 11, 8},
		{"adslAturCurrAtn", 190, 0, 140, 250}, {"xdsl2ChStatusActDataRate", 80e6, 0, 100e6, 50e6}, {"docsIfSigQSignalNoise", 390, 2, 430, 350},
		{"docsIfCmtsCmStatusRxPower", 0, 0, -5, -80}, {"docsIfDownChannelPower", 0, 0, 50, -80},
		{"docsIf3CmStatusUsTxPower", 420, 2, 350, 470}, {"hwGponOntOpticalDdmRxPower", -2200, 5, -2300, -2600},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBench(t, 20, Config{})
			b.metric = c.name
			at := func(level float64) signal {
				return polled(func(int, int) float64 {
					return level + math.Round(c.noise*b.random.NormFloat64()*10)/10*oneIf(level < 1e9)
				})
			}
			b.quiet(100, at(c.usual))
			b.sighted(10, with(at(c.harmless), at(c.usual)))
			b.sighted(40, at(c.usual))
			b.within(5, with(at(c.fault), at(c.usual)))
		})
	}
}

// A modem is built for at most 15 dBmV.
func TestACableModemsPowerMayRiseButNotIntoOverload(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct{ usual, harmless, fault float64 }{{110, 140, 220}, {-80, 100, 190}, {170, 185, 220}, {0, 110, -60}, {11.01, 12, 22}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			b := newBench(t, 20, Config{})
			b.metric, b.alert = "docsIfDownChannelPower", alertAt
			at := func(level float64) signal {
				unit := 1 - 0.9*oneIf(c.usual != math.Trunc(c.usual)) // Its poller has turned tenths into dBmV.
				return polled(func(int, int) float64 { return level + unit*math.Round(2*b.random.NormFloat64()) })
			}
			b.quiet(100, at(c.usual))
			b.sighted(50, with(at(c.harmless), at(c.usual)))
			b.sighted(40, at(c.usual))
			b.within(5, with(at(c.fault), at(c.usual)))
			b.alerting(1000, with(at(c.fault), at(c.usual)))
			b.alertsOf(5, at(c.usual))
			b.sighted(50, at(c.usual))
		})
	}
}

// retraining polls a line every 10 s for an hour, in which it retrains once. From then on it does so every five minutes.
func retraining(t *testing.T) (*bench, signal) {
	b := newBench(t, 20, Config{})
	b.metric, b.alert = "adslAtucPerfInits", alertAt
	s := with(polled(func(_, second int) float64 { return 5 + oneIf(second > 2000) + float64(max(second-3600, 0)/300) }), polled(constant(5)))
	b.quiet(360, s)
	return b, s
}

func TestARetrainEveryFiveMinutesAlertsAtQuickPolls(t *testing.T) {
	t.Parallel()
	b, s := retraining(t)
	b.within(360, s)
	if healthy := b.healthyOf(360, s); healthy > 0 {
		t.Errorf("%d of 360 windows are healthy after its first alert", healthy)
	}
}

// Four may be a modem that is switched off and on.
func TestARetrainEveryFiveMinutesAlertsByTheFifth(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, poll := range []int{1, 10, 30, 60, 300} {
		for _, start := range []int{3600, 3625, 3650} {
			b := newBench(t, 20, Config{})
			b.metric, b.alert = "adslAtucPerfInits", alertAt
			s := with(every(poll, func(_, second int) float64 { return 5 + oneIf(second > 2000) + float64(max(second-start, 0)/300) }), every(poll, constant(5)))
			b.quiet(360, s)
			found := b.alertsOf(5*30+5+max(poll/10, 6)+1, s)
			b.alertsOf(30, s)
			if healthy := b.healthyOf(360, s); found == 0 || healthy > 0 {
				t.Errorf("at polls of %d s from %d, %d windows alert by then, and %d later ones are healthy", poll, start, found, healthy)
			}
		}
	}
}

func TestThreeRetrainsADayAreNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, poll := range []int{10, 300} {
		b := newBench(t, 100, Config{})
		b.metric = "adslAtucPerfInits"
		b.quiet(4000, every(poll, running(func(int, int) float64 { return b.poisson(3 * float64(poll) / 86400) })))
	}
}

func TestADeclarationFindsWhatAGuessMisses(t *testing.T) {
	t.Parallel()
	declared := func(keys string) *bench { return newBench(t, 20, must.Get(ParseConfig([]byte("others: "+keys)))) }

	b, rising := declared("{kind: gauge}"), polled(func(line, second int) float64 { return float64(500 + (second+40*line)/800) })
	b.quiet(400, rising)
	b.within(3, with(polled(constant(0)), rising))

	b = declared("{bad: high}")
	idle := func(int, int) float64 { return 500 * math.Exp(b.random.NormFloat64()) }
	b.quiet(100, idle)
	b.within(3, with(plus(idle, 6e5), idle))
}

func TestOnlyTheSeriesThatLinesHaveTakeMemory(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1000, Config{})
	for line, name := range b.Lines() {
		id, tested := b.Metric("net.if.status[ifOperStatus." + name + "]")
		if !tested || b.Observe(line, id, timeOf(0), 1) != Taken {
			t.Fatalf("line %d is not tested", line)
		}
	}
	room := 0
	for _, m := range b.metrics {
		room += cap(m.series.rows)
	}
	if room != 1000 {
		t.Errorf("1,000 lines with one series each have room for %d", room)
	}
}

// Each is polled three times between its restarts, as one for a quarter of an hour is at five minutes.
func TestARiseOfErrorsAlertsInACountThatKeepsRestarting(t *testing.T) {
	t.Parallel()
	const every = 5 * time.Minute
	for _, name := range []string{"xdsl2PMChCurr15MCodingViolations", "crc_errors_15min", "crc_errors"} {
		b, d, totals := newBench(t, 40, Config{}), New(Config{}, every), make([]float64, 40)
		d.SetLines(b.Lines())
		id, _ := d.Metric(name)
		for poll := range int64(300) {
			for line := range totals {
				usual, since := 0.5+float64(line%8), 1.0
				if poll%3 == 0 {
					totals[line], since = 0, float64(line)/40
				}
				totals[line] += b.poisson(since * usual * (1 + 59*oneIf(line < 10 && poll >= 200)))
				d.Observe(line, id, time.Unix(0, (6e6+poll)*int64(every)), totals[line])
			}
			for line, p := range d.Close(6e6 + poll) {
				if faulty := line < 10 && poll >= 215; faulty && !(p <= alertAt) || line >= 10 && poll > 100 && !(p > alertAt) {
					t.Fatalf("%s: line %d has p = %g at poll %d", name, line, p, poll)
				}
			}
		}
	}
}
