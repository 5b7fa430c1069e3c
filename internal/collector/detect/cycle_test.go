package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

const windowsADay = 8640

// swinging has line 0 move smoothly by so much and back, every day. The other lines stand still.
func (b *bench) swinging(level, by, noise float64) signal {
	return every(60, func(line, second int) float64 {
		return level + noise*b.random.NormFloat64() + oneIf(line == 0)*by*math.Pow(math.Sin(math.Pi*float64(second)/86400), 2)
	})
}

func TestADailyCycleThatHasBeenSeenOnceDoesNotAlert(t *testing.T) {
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

// Until it has come back once, it looks like a decay. A signal's cycle is never learnt.
func TestKnownIssueALargeDailyCycleAlerts(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "snr_margin_db", alertAt
	s := b.swinging(18, -9, 0.2)
	b.alertsOf(2*windowsADay, s)
	alerts := b.alertsOf(windowsADay, s)
	knownbug.Shows(t, alerts > 0, "%d windows of its third day alert", alerts)
}

// Its rise is taken for a small step, so the baseline never follows it far enough to learn the cycle.
func TestKnownIssueANoisyGaugesEveningRiseAlerts(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "level", alertAt
	s := every(60, func(line, second int) float64 {
		late := float64(second%86400-43200) / 9000
		return (100 + 40*oneIf(line == 0)*math.Exp(-late*late)) * (1 + 0.05*b.random.NormFloat64())
	})
	alerts := b.alertsOf(2*windowsADay, s)
	knownbug.Shows(t, alerts > 0, "%d windows of two days alert", alerts)
}
