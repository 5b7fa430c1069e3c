package detect

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// fading has line 0 move evenly by so much between two hours, and stay there.
func (b *bench) fading(level, by, noise, from, until float64) signal {
	return every(60, func(line, second int) float64 {
		done := min(max((float64(second)/3600-from)/(until-from), 0), 1)
		return level + noise*b.random.NormFloat64() + oneIf(line == 0)*by*done
	})
}

// So young and small a collector is not certain of it, but its p-values raise an alert in a small fleet.
func TestADecayThatHasAlertedGoesOnAlertingOnceItLevelsOff(t *testing.T) {
	t.Parallel()
	b := newBench(t, 10, Config{})
	b.metric, b.alert = "rx_power_dbm", 1e-5
	s := b.fading(-18, -12, 0.1, 2, 5)
	b.within(5*360, s)
	b.alertsOf(60, s)
	b.alerting(4*360, s)
}

func TestADecayDoesNotWaitIfAWholeDayHasShownNoCycle(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		metric           string
		level, by, noise float64
	}{{"rx_power_dbm", -18, -12, 0.1}, {"rtt_ms", 20, 60, 0.5}, {"level", 100, -60, 1}} {
		t.Run(c.metric, func(t *testing.T) {
			b := newBench(t, 10, Config{})
			b.metric, b.alert = c.metric, alertAt
			s := b.fading(c.level, c.by, c.noise, 26, 38)
			b.quiet(26*360, s)
			b.within(7*360, s)
		})
	}
}

func TestAcceptAfterCountsFromTheEndOfTheWait(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{time.Minute, time.Hour, 4 * time.Hour} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			b := newBench(t, 10, Config{AcceptAfter: after})
			b.metric, b.alert = "rx_power_dbm", alertAt
			s := b.fading(-18, -12, 0.1, 2, 8)
			if alerts, want := b.alertsOf(22*360, s), int(after/(10*time.Second)); alerts <= want-6 || alerts > want { // A poll is six windows.
				t.Errorf("%d windows alert, and not %d", alerts, want)
			}
			b.sighted(100, s)
		})
	}
}

func TestAPartialRepairOfAShortFallGoesOnAlerting(t *testing.T) {
	t.Parallel()
	b, s := afterAFall(t, Config{}, 60, 0.6)
	b.alerting(720, s)
}

func TestAPartialRepairGoesOnAlertingIfAWholeDayHasShownNoSuchDemand(t *testing.T) {
	t.Parallel()
	b, times := newBench(t, 8, Config{}), 1.0
	b.metric = "ifHCInOctets"
	s := every(60, running(func(line, _ int) float64 { return math.Round(1e4 * b.noisy(0, 0) * (1 + (times-1)*oneIf(line == 0))) }))
	b.quiet(26*360, s)
	times = 0.1
	b.alertsOf(400, s)
	times = 0.6
	b.alerting(400, s)
}

// The step is so near its bound that its alert has gaps, and with this seed the test of slight steps finds it in one.
func TestAStepThatHasAlertedAtSlowPollsDoesNotBeginToWait(t *testing.T) {
	t.Parallel()
	b := newBench(t, 20, Config{})
	b.random, b.alert = rand.New(rand.NewPCG(30, 3)), alertAt
	healthy := func(int, int) float64 { return 100 + 5*b.random.NormFloat64() }
	b.quiet(windowsADay/2, every(120, healthy))
	if b.alertsOf(72, every(120, with(plus(healthy, -24), healthy))) == 0 {
		t.Fatal("the step did not alert")
	}
	if alerts := b.alertsOf(2400, every(120, with(plus(healthy, -14), healthy))); alerts < 2000 {
		t.Errorf("%d of the next 2,400 windows alert", alerts)
	}
}

func TestADelayThatTreblesEveryDayIsHealthyOnceItsCycleIsKnown(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric = "rtt_ms"
	s := b.swinging(20, 40, 0.2)
	b.quiet(2*windowsADay, s)
	b.sighted(windowsADay, s)
}

func TestTheAlertForASlowDecayHoldsUntilItsRepair(t *testing.T) {
	t.Parallel()
	b := newBench(t, 10, Config{})
	b.metric, b.alert = "rx_power_dbm", alertAt
	s, changes, last := b.fading(-18, -6, 0.1, 2, 12), 0, 0
	for range 2 * windowsADay {
		if alerts := b.alertsOf(1, s); alerts != last {
			changes, last = changes+1, alerts
		}
	}
	if changes != 1 {
		t.Errorf("its alert begins or ends %d times", changes)
	}
	b.alertsOf(12, b.fading(-18, 0, 0.1, 0, 1))
	b.sighted(360, b.fading(-18, 0, 0.1, 0, 1))
}

func TestALineThatHadDriftedFarIsHealthyOnceAStepIsRepaired(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 10, Config{})
	b.metric, b.alert = "rx_power_dbm", alertAt
	drifted := b.fading(-18, -5.4, 0.1, 1, 6)
	b.quiet(8*360, drifted)
	fallen := with(b.fading(-33, 0, 0.1, 0, 1), drifted)
	b.alertsOf(30, fallen)
	b.alerting(360, fallen)
	b.alertsOf(12, drifted)
	b.quiet(360, drifted)
}

func TestTheRepairOfADecayHidesNoLaterFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, again := range map[string]func(float64) float64{"a step": stepAt(36, 4), "another decay": decay(36, 37, 8)} {
		fall := func(hour float64) float64 { return decay(26, 30, 8)(hour)*oneIf(hour < 31) + again(hour) }
		for _, poll := range []int{10, 60} {
			story := tale{hours: 40, move: fall, noise: 0.15, faultyFrom: 37.5}
			if got := story.tell(t, wording{"adslAturCurrSnrMgn", 20, -1, 10, 0.1}, poll, 1); got != (outcome{}) {
				t.Errorf("%s, polled every %d s: %+v", name, poll, got)
			}
		}
	}
}

func TestADayOfSlowPollsShowsThatThereIsNoCycle(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	story := tale{hours: 42, move: decay(32, 38, 10), noise: 0.1, faultyFrom: 39}
	if got := story.tell(t, wording{"docsIfSigQSignalNoise", 38, -1, 10, 0.1}, 900, 1); got != (outcome{}) {
		t.Errorf("%+v", got)
	}
}

func TestTheWayBackFromADipHidesNoLaterStep(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, depth := range []float64{3, 4.5} {
		hump := func(hour, from, until float64) float64 { return math.Pow(math.Sin(math.Pi*ramp(hour, from, until)), 2) }
		dip := func(hour float64) float64 { return depth*hump(hour, 19, 22) + 2*hump(hour, 15, 27) }
		for _, poll := range []int{10, 60} {
			story := tale{hours: 35, move: func(hour float64) float64 { return dip(hour) + stepAt(32, 5)(hour) }, noise: 0.05, wander: 0.3, faultyFrom: 32.5}
			if got := story.tell(t, wording{"adslAturCurrSnrMgn", 20, -1, 10, 0.1}, poll, 1); got != (outcome{}) {
				t.Errorf("after a dip of %g dB, polled every %d s: %+v", depth, poll, got)
			}
		}
	}
}
