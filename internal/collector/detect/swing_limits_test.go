package detect

import (
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Each test here builds a healthy world and a faulty one. They send the same samples until the healthy one turns back.

// worlds are two courses of line 0's level, by the hour. The other lines keep the level that both begin with.
type worlds struct {
	metric          string
	poll            int
	noise           float64
	healthy, faulty func(hour float64) float64
}

// runUntil feeds each world to a bench of its own, with the same noise, and fails unless their samples are the same.
func (w worlds) runUntil(t *testing.T, hour int) (benches [2]*bench, signals [2]signal, last float64) {
	var samples [2][]float64
	for i, level := range []func(float64) float64{w.healthy, w.faulty} {
		b := newBench(t, 12, Config{})
		b.metric, b.alert = w.metric, alertAt
		benches[i], signals[i] = b, every(w.poll, func(line, second int) float64 {
			return level(float64(second)/3600*oneIf(line == 0)) + w.noise*b.random.NormFloat64()
		})
		for s := recorded(signals[i], &samples[i]); b.window < 360*hour; {
			last = b.next(s)[0]
		}
	}
	if !slices.Equal(samples[0], samples[1]) {
		t.Fatalf("the worlds differ before hour %d", hour)
	}
	return benches, signals, last
}

// wantAlertInBoth is for a fault that must have alerted by the hour at which the healthy world turns. That is clear within some hours.
func (w worlds) wantAlertInBoth(t *testing.T, turns, clearWithin int) {
	benches, signals, p := w.runUntil(t, turns)
	if !(p <= alertAt) {
		t.Errorf("the fault has p = %g", p)
	}
	benches[1].alerting(12*360, signals[1])
	alerts := benches[0].alertsOf(clearWithin*360, signals[0])
	knownbug.Shows(t, alerts > 0, "the healthy line alerts in %d windows after its height, until its turn is clear", alerts)
	benches[0].quiet((12-clearWithin)*360, signals[0])
	benches[0].quiet(windowsADay, signals[0]) // Its next swing is known.
}

// A load trebles within a few hours of its first day. It is a busy evening, or a fault that stays.
// A decay of that speed must alert three tolerances from where it began, which is long before the evening's height.
func TestKnownIssueTheFirstSwingOfAQuickCycleAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	evening := func(hour float64) float64 { return 10 + 20*math.Exp(-math.Pow((math.Mod(hour, 24)-12)/2.5, 2)) }
	stays := func(hour float64) float64 { return evening(min(hour, 12)) }
	worlds{"cpu_percent", 60, 0.3, evening, stays}.wantAlertInBoth(t, 12, 2)
}

// A delay that was steady for a day more than doubles in the next twelve hours. It is a new daily cycle, or a decay that stays.
// Such a decay must alert, as in TestADecayDoesNotWaitIfAWholeDayHasShownNoCycle. One that waited might be repaired unreported.
func TestKnownIssueACycleThatBeginsOnItsSecondDayAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	cycle := func(hour float64) float64 { return 20 + 30*math.Pow(math.Sin(math.Pi*max(hour-26, 0)/24), 2) }
	stays := func(hour float64) float64 { return cycle(min(hour, 38)) }
	worlds{"rtt_ms", 60, 0.2, cycle, stays}.wantAlertInBoth(t, 38, 3)
}

// A noisy gauge is polled every five minutes, and after two days is lower by under three times its noise.
// Either it took a step past its tolerance, which is a fault. Or it sank over an hour, by far less than a slow move may, and is back within the day.
func TestLimitASlightStepAtSlowPollsIsOnlyBlindForADay(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const noise = 5
	swell := func(hour float64) float64 { return 100 - 14*(ramp(hour, 47.5, 48.5)-ramp(hour, 68, 69)) }
	step := func(hour float64) float64 { return 100 - 14*oneIf(hour >= 48) }
	// Noise hides which it was. Samples halfway between the two are as likely in either world, and usual in both.
	squares := 0.0
	for poll := range 68 * 12 {
		squares += math.Pow((swell(float64(poll)/12)-step(float64(poll)/12))/2/noise, 2)
	}
	if squares > 4 {
		t.Fatalf("samples between the worlds are %.1f standard deviations from each", math.Sqrt(squares))
	}
	sent := func(later func(float64) float64) func(float64) float64 {
		return func(hour float64) float64 {
			if hour >= 68 {
				return later(hour)
			}
			return (swell(hour) + step(hour)) / 2
		}
	}
	benches, signals, p := worlds{"value", 300, noise, sent(swell), sent(step)}.runUntil(t, 68)
	if !math.IsNaN(p) {
		t.Errorf("p = %g, and either verdict is wrong in one world", p)
	}
	benches[0].quiet(6*360, signals[0])
	benches[0].sighted(6*360, signals[0])
	benches[1].within(windowsADay, signals[1])
}
