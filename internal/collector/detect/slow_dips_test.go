package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// evenings dips by so much for three hours of every day.
func evenings(depth float64) func(float64) float64 {
	return func(hour float64) float64 {
		return depth * math.Pow(math.Sin(math.Pi*ramp(math.Mod(hour, 24), 19, 22)), 2)
	}
}

var dslMargin = wording{"adslAturCurrSnrMgn", 20, -1, 10, 0.1}

// Between such polls the dip moves by most of a tolerance, so its way out and back are taken for steps.
func TestKnownIssueAQuickDipAlertsEveryNightAtPollsOfAQuarterHour(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	alertsBy := func(hours float64) int {
		return tale{hours: hours, move: evenings(9), noise: 0.1}.tell(t, dslMargin, 900, 1).falseAlerts
	}
	fourth := alertsBy(96) - alertsBy(72)
	knownbug.Shows(t, fourth > 0, "%d windows of its fourth night alert", fourth)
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
