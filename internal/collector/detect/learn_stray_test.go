package detect

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// All lines swing by a fifth each day. Line 0 also loses 70% of its level over three days.
func TestASlowDecayOfAGaugeThatMovesOnMostLinesIsNotLearnt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const day = 86400
	b := newBench(t, 10, Config{})
	healthy := func(line, second int) float64 {
		return b.noisy(line, second) + 20*math.Sin(float64(line)+2*math.Pi*float64(second)/day)
	}
	s := every(60, with(func(line, second int) float64 {
		return healthy(line, second) - 70*max(0, float64(second-day)/(3*day))
	}, healthy))
	b.quiet(day/10, s)
	b.alertsOf(3*day/10, s)
	passed := b.healthyOf(100, s)
	if passed > 0 {
		t.Errorf("%d of 100 windows are healthy at the end", passed)
	}
	b.alerting(100, s)
	b.alertsOf(60, every(60, healthy))
	b.sighted(day/10, every(60, healthy))
}

// Each line has a daily cycle of its own. Weather moves a third of them, or all, by up to their whole level for days.
// Line 0 stays indoors, and in some worlds loses 90% of its level.
func TestADecayAlertsAmongDailyCyclesAndTheWeatherDoesNot(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lines, day = 12, 86400.0
	for seed := range uint64(4) {
		b, decays := newBench(t, lines, Config{}), seed%2 == 1
		b.random, b.alert = rand.New(rand.NewPCG(seed, 7)), alertAt
		var swing, phase, exposure [lines]float64
		for line := range lines {
			swing[line], phase[line] = 8+8*b.random.Float64(), b.random.Float64()
			exposure[line] = (0.5 + b.random.Float64()/2) * oneIf(!decays && line > 0 && (seed == 0 || line%3 == 0))
		}
		s := every(60, func(line, second int) float64 {
			days := float64(second) / day
			change := 100*exposure[line] - 90*oneIf(decays && line == 0)
			return (100 + change*min(max(days-1, 0)/2, 1)) * (b.noisy(0, 0) + swing[line]*math.Sin(phase[line]+2*math.Pi*days)) / 100
		})
		if !decays {
			b.quiet(4*windowsADay, s)
			continue
		}
		b.quiet(windowsADay, s)
		b.within(3*windowsADay, s)
		b.alertsOf(60, s)
		b.alerting(windowsADay, s)
	}
}
