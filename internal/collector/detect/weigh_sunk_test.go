package detect

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// lapping has a counter of 32 bits make so many laps in each poll.
func lapping(t *testing.T, seed uint64) (b *bench, laps func(float64) signal) {
	b, rate, total := newBench(t, 1, Config{}), 0.0, 0.0
	b.metric, b.alert, b.random = "ifInOctets", alertAt, rand.New(rand.NewPCG(seed, 2))
	s := polled(func(int, int) float64 {
		total = math.Mod(total+math.Round(rate*(1<<32)*b.noisy(0, 0)/100), 1<<32)
		return total
	})
	return b, func(r float64) signal { rate = r; return s }
}

// surging gives line 0 so many times the steady traffic of 99 others.
func surging(t *testing.T) (b *bench, times func(float64) signal) {
	b, factor := newBench(t, 100, Config{}), 1.0
	b.metric, b.alert = "ifHCInOctets", alertAt
	s := polled(running(func(line, _ int) float64 { return math.Round(1e4 * b.noisy(0, 0) * (1 + (factor-1)*oneIf(line == 0))) }))
	b.quiet(200, s)
	return b, func(f float64) signal { factor = f; return s }
}

func TestAFallOfACounterThatWrapsQuicklyIsNotHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(20) {
		b, laps := lapping(t, seed)
		usual, fallen := float64(seed%3)+0.5+0.3*b.random.Float64(), 0.08*b.random.Float64()
		b.quiet(200, laps(usual))
		b.alertsOf(12, laps(fallen))
		if healthy := b.healthyOf(400, laps(fallen)); healthy > 0 {
			t.Fatalf("%d windows are healthy after a fall from %.2f laps to %.3f", healthy, usual, fallen)
		}
		b.alertsOf(2, laps(usual))
		b.sighted(10, laps(usual))
		if b.metrics[0].at(0).Reader.Blurred {
			b.sighted(100, laps(usual))
		} else {
			b.quiet(100, laps(usual)) // It is blind while it keeps wrapping, as it was before its fall.
		}
		b.alertsOf(20, laps(fallen))
		b.Accept(0)
		if healthy := b.healthyOf(400, laps(fallen)); healthy < 400-2*(WarmUp+1) { // It warms up again if it ceases to be blurred.
			t.Fatalf("%d of 400 windows are healthy after its acceptance", healthy)
		}
		b.quiet(WarmUp, laps(fallen))
		b.within(20, laps(0))
	}
}

func TestACounterWhoseLapsChangeSlowlyIsHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, seed := range []uint64{1, 2, 4, 9} {
		b, laps := lapping(t, seed)
		b.quiet(100, laps(0.6))
		for window := range 8640 {
			b.sighted(1, laps(0.6+float64(seed)*(1-math.Cos(2*math.Pi*float64(window)/8640))/2))
		}
	}
}

func TestAFallOfATrunkThatOnceSurgedIsNotHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for range 8 {
		b, times := surging(t)
		surge, fallen := 6*math.Pow(200, random.Float64()), 0.01+0.25*random.Float64()
		b.alertsOf(3+random.IntN(100), times(surge))
		b.alertsOf(10+random.IntN(200), times(1))
		b.alertsOf(2, times(fallen))
		if healthy := b.healthyOf(100, times(fallen)); healthy > 0 {
			t.Fatalf("%d windows are healthy at %.2f of the traffic, after a surge to %.0f times", healthy, fallen, surge)
		}
		b.alertsOf(2, times(1))
		b.sighted(20, times(1))
		b.alertsOf(10, times(fallen))
		b.Accept(0)
		b.quiet(WarmUp+2, times(fallen))
		b.sighted(20, times(fallen))
		b.within(20, times(0))
	}
}

func TestATrunkThatOnceSurgedIsHealthyAsItsEveningEnds(t *testing.T) {
	t.Parallel()
	b, times := surging(t)
	b.alertsOf(20, times(10))
	b.alertsOf(20, times(1))
	for window := range 500 {
		b.sighted(1, times(math.Pow(0.05, float64(window)/500)))
	}
}

func TestTheEndOfADownloadThatBlursACounterLeavesItsLineHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(20) {
		b, laps := lapping(t, seed)
		idle, download := 0.001+0.05*b.random.Float64(), 0.5+0.3*b.random.Float64()
		b.quiet(100, laps(idle))
		b.alertsOf(60+b.random.IntN(200), laps(download))
		b.alertsOf(300, laps(idle)) // It warms up again as it ceases to be blurred.
		b.sighted(100, laps(idle))
		b.within(20, laps(0))
	}
}
