package detect

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A collapsingGauge is a metric with its lowest healthy level and noise, and how far a collapse moves it.
type collapsingGauge struct {
	name               string
	level, noise, move float64
}

// missedAfterABlip has a third of the lines collapse for some windows of their warm-up, beginning within eight of each other.
// It returns for how many windows a later collapse of another line reads healthy.
func (g collapsingGauge) missedAfterABlip(t *testing.T, from, lasts int) int {
	b := newBench(t, 120, Config{})
	b.metric, b.random = g.name, rand.New(rand.NewPCG(1, 2))
	healthy := func(line, _ int) float64 { return g.level + float64(line%13) + g.noise*b.random.NormFloat64() }
	b.alertsOf(50, func(line, second int) float64 {
		since := second/10 - from - line%8
		return healthy(line, second) + g.move*oneIf(line%3 == 1 && since >= 0 && since < lasts)
	})
	return b.healthyOf(30, with(plus(healthy, g.move), healthy))
}

func TestABlipOfManyGaugesInTheWarmUpHidesNoLaterCollapse(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, g := range []collapsingGauge{{"rx_power_dbm", -24, 0.05, -11}, {"snr_margin_db", 16, 0.2, -14}, {"rtt_ms", 20, 0.5, 480}, {"rtt_ms", 20, 0.5, 100}, {"reading", 20, 0.3, 30}} {
		for _, lasts := range []int{1, 2, 6} {
			for from := 0; from < WarmUp; from += 4 {
				if missed := g.missedAfterABlip(t, from, lasts); missed > 0 {
					t.Errorf("after a blip of %d windows from window %d, a collapse of %s reads healthy in %d", lasts, from, g.name, missed)
				}
			}
		}
	}
}

func TestSlightStepsOfManyLinesLightWeakenNoLaterCollapse(t *testing.T) {
	t.Parallel()
	for name, unit := range map[string]func(dBm float64) float64{
		"rx_power_dbm": func(dBm float64) float64 { return dBm },
		"rx_power_mw":  func(dBm float64) float64 { return math.Pow(10, dBm/10) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 80, Config{})
			b.metric = name
			s := polled(func(line, second int) float64 {
				dimmed, collapsed := line >= 50 && second >= 650 && second < 1000, line == 0 && second >= 1250
				return unit(-19 + 0.2*b.random.Float64() - oneIf(dimmed) - 12*oneIf(collapsed))
			})
			b.quiet(125, s)
			b.within(2, s)
			b.alerting(100, s)
		})
	}
}
