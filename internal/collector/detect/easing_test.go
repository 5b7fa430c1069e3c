package detect

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// dimmed is light that is polled every five minutes. The first line has lost so many decibels at each hour.
func (b *bench) dimmed(lost func(hour float64) float64) signal {
	b.metric, b.alert = "rx_power_dbm", alertAt
	return every(300, func(line, second int) float64 {
		return -12 - lost(float64(second)/3600)*oneIf(line == 0) + 0.08*b.random.NormFloat64()
	})
}

func TestADeepDecayThatSlowlyRegainsHalfAlertsThroughout(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	s := b.dimmed(func(hour float64) float64 { return 16*ramp(hour, 30, 33) - 8*ramp(hour, 34, 46) })
	b.alertsOf(34*360, s)
	b.alerting(14*360, s)
}

func TestADecayThatEasesToFiveDecibelsAndWobblesAlertsUntilItsRepair(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(78, 6))
	for range 6 {
		deepest, eased := 7+5*random.Float64(), 36+6*random.Float64()
		wobble, period := random.Float64(), 2+6*random.Float64()
		b := newBench(t, 12, Config{})
		s := b.dimmed(func(hour float64) float64 {
			lost := deepest*ramp(hour, 28, 33) - (deepest-5)*ramp(hour, 34, eased)
			return (lost + wobble*math.Sin(2*math.Pi*max(hour-eased, 0)/period)) * oneIf(hour < 56)
		})
		b.alertsOf(34*360, s)
		b.alerting(22*360, s)
		b.quiet(30, s)
		b.sighted(3*360, s)
	}
}

func TestALineThatHasAgedIsHealthyOnceADecayIsRepaired(t *testing.T) {
	t.Parallel()
	b := newBench(t, 6, Config{})
	s := b.dimmed(func(hour float64) float64 { return 3.5*ramp(hour, 24, 48) + 4*ramp(hour, 200, 204)*oneIf(hour < 206) })
	b.alertsOf(205*360, s)
	b.alerting(360, s)
	b.quiet(30, s)
	b.sighted(3*360, s)
}

func TestALineThatAgedPastItsTetherIsHealthyOnceADecayIsRepaired(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(78, 7))
	for range 3 {
		aged, lost := 4.25+0.25*random.Float64(), 4+2*random.Float64()
		b := newBench(t, 4, Config{})
		s := b.dimmed(func(hour float64) float64 {
			return aged*ramp(hour, 24, 48) + lost*ramp(hour, 300, 304)*oneIf(hour < 306)
		})
		b.quiet(300*360, s)
		b.alertsOf(5*360, s)
		b.alerting(360, s)
		b.alertsOf(30, s)
		b.sighted(3*360, s)
	}
}

// It is then at a level that it had on its way down, before it alerted, and its baseline begins again from there.
func TestKnownIssueADecayThatOnceRegainsHalfReadsHealthyAsItSinksAgain(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	s := b.dimmed(func(hour float64) float64 {
		return 7*ramp(hour, 30, 33) - 4.5*ramp(hour, 34, 38) + 2.5*ramp(hour, 40, 44)
	})
	b.alertsOf(33*360, s)
	b.alerting(360, s)
	b.alertsOf(10*360, s)
	healthy := b.healthyOf(360, s)
	knownbug.Shows(t, healthy > 0, "5 dB down, it reads healthy in %d windows", healthy)
}

// While it falls, it looks like the end of a new daily cycle's first swing, however high it still is.
func TestKnownIssueADelayThatRoseSlowlyIsBlindWhileItEases(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "rtt_ms", alertAt
	s := every(300, func(line, second int) float64 {
		hour := float64(second) / 3600
		return 20 + (60*ramp(hour, 26, 33)-30*ramp(hour, 34, 46))*oneIf(line == 0) + 0.3*b.random.NormFloat64()
	})
	b.alertsOf(33*360, s)
	b.alerting(360, s)
	blind := 0
	for range 12 * 360 {
		if math.IsNaN(b.next(s)[0]) {
			blind++
		}
	}
	knownbug.Shows(t, blind > 360, "at over twice its level, it is blind for %.1f hours", float64(blind)/360)
	b.alertsOf(3*360, s)
	b.alerting(360, s)
}

// Its light is in milliwatts, and two lines in five have decayed with it.
func TestKnownIssueADecayThatManyLinesShareCanReadHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 60, Config{})
	b.metric, b.alert = "rx_power_mw", alertAt
	const decayed = 24
	s := every(300, func(line, second int) float64 {
		lost := 7 * ramp(float64(second)/3600-float64(line%8*3), 87, 111) * oneIf(line < decayed)
		return math.Pow(10, (-12-lost+0.08*b.random.NormFloat64())/10)
	})
	b.alertsOf(140*360, s)
	var healthy [decayed]int
	for range 100 * 360 {
		for line, p := range b.next(s)[:decayed] {
			healthy[line] += int(oneIf(p > alertAt))
		}
	}
	worst := slices.Max(healthy[:])
	knownbug.Shows(t, worst > 360, "7 dB down, a line reads healthy for %.1f hours in 100", float64(worst)/360)
}

func TestKnownIssueARepairThatLeavesAboutAToleranceFlapsBetweenAlertingAndBlind(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	s := b.dimmed(func(hour float64) float64 { return 12*ramp(hour, 30, 31) - 10*oneIf(hour >= 36) })
	b.alertsOf(35*360, s)
	b.alerting(360, s)
	flaps, wasBlind := 0, false
	for range 24 * 360 {
		blind := math.IsNaN(b.next(s)[0])
		flaps, wasBlind = flaps+int(oneIf(blind && !wasBlind)), blind
	}
	knownbug.Shows(t, flaps > 5, "2 dB down, it turns blind %d times in a day", flaps)
}

// Its baseline goes back to a level of the last few days, which the ageing had left for good.
func TestKnownIssueALineThatHasJustAgedAlertsOnAfterADecayIsRepaired(t *testing.T) {
	t.Parallel()
	b := newBench(t, 6, Config{})
	s := b.dimmed(func(hour float64) float64 { return 4.5*ramp(hour, 24, 48) + 4*ramp(hour, 72, 76)*oneIf(hour < 78) })
	b.quiet(72*360, s)
	b.alertsOf(7*360, s)
	alerts := b.alertsOf(24*360, s)
	knownbug.Shows(t, alerts > 360, "it alerts for %.1f hours of the day after its repair", float64(alerts)/360)
}
