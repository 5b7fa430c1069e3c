package detect

import (
	"fmt"
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const windowsADay = 8640

// swinging has line 0 move smoothly by so much and back, every day. The other lines stand still.
func (b *bench) swinging(level, by, noise float64) signal {
	return every(60, func(line, second int) float64 {
		return level + noise*b.random.NormFloat64() + oneIf(line == 0)*by*math.Pow(math.Sin(math.Pi*float64(second)/86400), 2)
	})
}

func TestADailyCycleThatHasBeenSeenOnceDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "temperature_celsius", alertAt
	s := b.swinging(30, 18, 0.2)
	b.alertsOf(windowsADay, s)
	b.quiet(2*windowsADay, s)
	b.within(30, plus(s, 15))
}

func TestADecayThatWasRepairedAlertsAgain(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "level", alertAt
	s := every(60, func(line, second int) float64 {
		return 100 + b.random.NormFloat64() - oneIf(line == 0)*60*float64(max(second%86400-7200, 0))/86400
	})
	for day := range 3 {
		if alerts := b.alertsOf(windowsADay, s); alerts < windowsADay/4 {
			t.Errorf("day %d has %d alerts", day, alerts)
		}
	}
}

func TestALargeDailyCycleIsLearntFromItsFirstWholeSwing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		metric    string
		level, by float64
		hour      int // at which the collector starts
	}{{"snr_margin_db", 18, -9, 0}, {"snr_margin_db", 18, -12, 4}, {"rx_power_dbm", -18, -8, 21}, {"attenuation_db", 20, 10, 12}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			b := newBench(t, 12, Config{})
			b.metric, b.alert, b.window = c.metric, alertAt, 360*c.hour
			s := b.swinging(c.level, c.by, 0.2)
			b.alertsOf(windowsADay, s)
			b.sighted(2*windowsADay, s)
		})
	}
}

func TestANoisyGaugesEveningRiseIsLearntFromTheFirst(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "level", alertAt
	s := every(60, func(line, second int) float64 {
		late := float64(second%86400-43200) / 9000
		return (100 + 40*oneIf(line == 0)*math.Exp(-late*late)) * (1 + 0.05*b.random.NormFloat64())
	})
	b.alertsOf(windowsADay, s)
	b.sighted(3*windowsADay, s)
}

func TestASignalsCycleHidesNoOtherFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		hours int
		fall  func(hour float64) float64
	}{
		"a deeper swing":        {12, func(hour float64) float64 { return hour / 2 }},
		"a sudden fall":         {4, func(hour float64) float64 { return 5 * oneIf(hour > 3.9) }},
		"a fade at other times": {23, func(hour float64) float64 { return 0.75 * max(hour-12, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 12, Config{})
			b.metric, b.alert = "snr_margin_db", alertAt
			s := b.swinging(18, -9, 0.2)
			b.alertsOf(windowsADay, s)
			faulty := with(every(60, func(line, second int) float64 { return s(line, second) - c.fall(float64(second)/3600-24) }), s)
			b.alertsOf(360*c.hours, faulty)
			b.within(360, faulty)
		})
	}
}

func TestASwingThatDeepensDayByDayAlertsAgain(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "snr_margin_db", alertAt
	b.alertsOf(windowsADay, b.swinging(18, -9, 0.2))
	alerts := 0
	for _, by := range []float64{-10.5, -12, -13.5, -15, -16.5} {
		alerts += b.alertsOf(windowsADay, b.swinging(18, by, 0.2))
	}
	if alerts == 0 {
		t.Error("a swing grew from 9 to 16.5 dB with no alert")
	}
}

// Until it has come back once, it looks like a decay, so the line is blind.
func TestTheFirstSwingOfALargeDailyCycleDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		metric    string
		level, by float64
		hour      int // at which the collector starts
	}{{"snr_margin_db", 18, -9, 0}, {"snr_margin_db", 18, -12, 4}, {"snr_margin_db", 18, -12, 0}, {"rx_power_dbm", -18, -8, 21}, {"attenuation_db", 20, 10, 23}} {
		b := newBench(t, 12, Config{})
		b.metric, b.alert, b.window = c.metric, alertAt, 360*c.hour
		if alerts := b.alertsOf(windowsADay, b.swinging(c.level, c.by, 0.2)); alerts > 0 {
			t.Errorf("%v: %d windows of its first day alert", c, alerts)
		}
	}
}

func TestAFirstSwingHidesNoFault(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		level   func(hours float64) float64 // from noon on
		windows int
	}{
		"it sticks":            {func(float64) float64 { return 9 }, 4 * 360},
		"it turns, and sticks": {func(hours float64) float64 { return 9 + min(hours, 1) }, 15 * 360},
		"it falls at once":     {func(float64) float64 { return 4 }, 30},
		"it falls faster":      {func(hours float64) float64 { return 9 - 6*hours }, 360},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 12, Config{})
			b.metric, b.alert = "snr_margin_db", alertAt
			s := b.swinging(18, -9, 0.2)
			b.alertsOf(9*360, s)
			b.blind(3*360, s)
			faulty := with(every(60, func(_, second int) float64 { return c.level(float64(second)/3600-12) + 0.2*b.random.NormFloat64() }), s)
			b.within(c.windows, faulty)
			b.alerting(100, faulty)
		})
	}
}

func TestADelayThatTreblesEveryDayDoesNotAlert(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric = "rtt_ms"
	b.quiet(4*windowsADay, b.swinging(20, 40, 0.2))
}

// One swing frees a gauge with no bad direction from its tether. This one then loses 90% of its level in a day and a half.
func TestASlowDecayOfAGaugeThatOnceSwungIsNotLearnt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "level", alertAt
	b.alertsOf(windowsADay, b.swinging(100, -60, 1))
	s := every(60, func(line, second int) float64 {
		return 100 + b.random.NormFloat64() - oneIf(line == 0)*min(60*float64(second-86400)/86400, 90)
	})
	b.alertsOf(2*windowsADay, s)
	healthy := b.healthyOf(100, s)
	if healthy > 0 {
		t.Errorf("%d of 100 windows are healthy at the end", healthy)
	}
	b.alerting(100, s)
}

// Its first rise looks like a small step.
func TestANoisyGaugesFirstEveningRiseDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "level", alertAt
	s := every(60, func(line, second int) float64 {
		late := float64(second%86400-43200) / 9000
		return (100 + 40*oneIf(line == 0)*math.Exp(-late*late)) * (1 + 0.05*b.random.NormFloat64())
	})
	alerts := b.alertsOf(2*windowsADay, s)
	if alerts > 0 {
		t.Errorf("%d windows of two days alert", alerts)
	}
}

// busyEvenings has line 0 treble within a few hours, every day.
func (b *bench) busyEvenings() signal {
	return every(60, func(line, second int) float64 {
		late := float64(second%86400-43200) / 9000
		return 10 + 20*oneIf(line == 0)*math.Exp(-late*late) + 0.3*b.random.NormFloat64()
	})
}

func TestAQuickDailyCycleAlertsOnlyOnce(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "cpu_percent", alertAt
	b.alertsOf(windowsADay, b.busyEvenings())
	b.quiet(3*windowsADay, b.busyEvenings())
}

func TestADelayThatSticksAtTheTopOfItsSwingAlertsThatDay(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "rtt_ms", alertAt
	s := b.swinging(20, 40, 0.2)
	b.alertsOf(windowsADay*3/2, s)
	stuck := with(b.swinging(60, 0, 0.2), s)
	b.within(6*360, stuck)
	b.alerting(windowsADay, stuck)
}
