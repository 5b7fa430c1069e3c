package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// evenings dips by so much for three hours of every day.
func evenings(depth float64) func(float64) float64 {
	return func(hour float64) float64 {
		return depth * math.Pow(math.Sin(math.Pi*ramp(math.Mod(hour, 24), 19, 22)), 2)
	}
}

var dslMargin = wording{"adslAturCurrSnrMgn", 20, -1, 10, 0.1}

// Between such polls the dip moves by most of a tolerance, and by several in all.
func TestAQuickDipIsLearntAtPollsOfAQuarterHour(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	alertsBy := func(hours float64) int {
		return tale{hours: hours, move: evenings(9), noise: 0.1}.tell(t, dslMargin, 900, 1).falseAlerts
	}
	if later := alertsBy(96) - alertsBy(24); later > 0 {
		t.Errorf("%d windows alert after its first night", later)
	}
}

// Such a dip outruns its smoothed level by more than a step would have to, though no poll is far from the last.
func TestADeepSmoothDipIsLearntFromItsFirstNight(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed, poll := range []int{60, 120, 300} {
		alertsBy := func(hours float64) int {
			return tale{hours: hours, move: evenings(15), noise: 0.3}.tell(t, dslMargin, poll, uint64(seed)).falseAlerts
		}
		if later := alertsBy(48) - alertsBy(24); later > 0 {
			t.Errorf("polled every %d s, %d windows alert in its second night", poll, later)
		}
	}
}

// A fall that has come and gone at the same hours on earlier days is blind.
func TestADipThatIsAsSuddenAsAStepAlertsOnlyOnItsFirstTwoNights(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dip := func(hour float64) float64 {
		return decay(19, 19.3, 9)(math.Mod(hour, 24)) - decay(21, 21.3, 9)(math.Mod(hour, 24))
	}
	for _, poll := range []int{60, 300, 900} {
		alertsBy := func(hours float64) int {
			return tale{hours: hours, move: dip, noise: 0.1}.tell(t, dslMargin, poll, 1).falseAlerts
		}
		if later := alertsBy(144) - alertsBy(48); later > 0 {
			t.Errorf("polled every %d s, %d windows alert after its second night", poll, later)
		}
	}
}

func TestALearntDipExcusesNoStepAtItsHoursAtPollsOfAQuarterHour(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	fall := func(hour float64) float64 { return evenings(9)(min(hour, 48)) + stepAt(67, 6)(hour) }
	if got := (tale{hours: 69, move: fall, noise: 0.1, faultyFrom: 67.6}).tell(t, dslMargin, 900, 1); got != (outcome{}) {
		t.Errorf("%+v", got)
	}
}

// Half an hour into the decay, it is past the profile's tolerance but too shallow to alert.
func TestAQuickDecayStopsReadingHealthyOnceItIsPastItsTolerance(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, poll := range []int{60, 300} {
		if got := (tale{hours: 32, move: decay(30, 31, 8), noise: 0.2, faultyFrom: 30.5}).tell(t, dslMargin, poll, 1); got != (outcome{}) {
			t.Errorf("polled every %d s: %+v", poll, got)
		}
	}
}

// The repair leaves what a mild evening takes, so the smoothed level is slow to come home.
func TestADecayThatIsRepairedInADipIsNoSwing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	falls := func(hour float64) float64 {
		repaired := decay(38, 39.5, 9)(hour) * oneIf(hour < 44.2)
		return max(repaired, evenings(2.6)(hour)) + decay(62, 63.5, 8)(hour)
	}
	if got := (tale{hours: 66, move: falls, noise: 0.2, faultyFrom: 63.7}).tell(t, dslMargin, 60, 1); got != (outcome{}) {
		t.Errorf("%+v", got)
	}
}

func TestADelayThatWarmsUpInItsDailySwingLearnsIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	busy := func(hour float64) float64 {
		return 50 * math.Pow(math.Sin(math.Pi*ramp(math.Mod(hour+9, 24), 0, 12)), 2)
	}
	alertsBy := func(hours float64) int {
		return tale{hours: hours, move: busy, noise: 0.3}.tell(t, wording{"ping_average_response_ms", 25, 1, 1, 0.01}, 60, 1).falseAlerts
	}
	if later := alertsBy(76) - alertsBy(30); later > 0 {
		t.Errorf("%d windows alert after its first whole swing", later)
	}
}

// A baseline of 24 such polls would lag by six hours, and take the cycle for noise.
func TestADailyCycleHidesNoStepAtPollsOfAQuarterHour(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	fall := func(hour float64) float64 { return 1.2*math.Cos(2*math.Pi*hour/24) + stepAt(33, 5)(hour) }
	if got := (tale{hours: 40, move: fall, noise: 0.2, faultyFrom: 34}).tell(t, dslMargin, 900, 1); got != (outcome{}) {
		t.Errorf("%+v", got)
	}
}

// The step's second poll is only half as far from the smoothed level, which a dip's lag would excuse.
func TestAStepJustBeforeALearntDipAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	fall := func(hour float64) float64 { return evenings(7)(min(hour, 48)) + stepAt(64.9, 6)(hour) }
	for seed := range uint64(3) {
		if got := (tale{hours: 66.5, move: fall, noise: 0.35, faultyFrom: 65.3}).tell(t, dslMargin, 300, seed); got != (outcome{}) {
			t.Errorf("seed %d: %+v", seed, got)
		}
	}
}
