package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestACountWhoseRateWandersIsNotCalledClearTooSoon(t *testing.T) {
	lengthy.Test(t)
	for name, mean := range map[string]func(b *bench, state *float64) float64{
		"wandering": func(b *bench, state *float64) float64 {
			*state = 0.95**state + 0.25*b.random.NormFloat64()
			return 0.05 * math.Exp(*state)
		},
		"steady": func(*bench, *float64) float64 { return 0.07 },
		"bursts among strays": func(b *bench, state *float64) float64 {
			*state = oneIf(b.random.Float64() < 0.002+0.3**state)
			return 0.01 + 3**state
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const lines = 500
			b, states := newBench(t, lines, Config{}), make([]float64, lines)
			b.quiet(400, func(line, _ int) (count float64) {
				for left := mean(b, &states[line]) - b.random.ExpFloat64(); left > 0; left -= b.random.ExpFloat64() {
					count++
				}
				return count
			})
			trial := &bench{Detector: b.Clone(), window: b.window}
			if p := trial.next(constant(4))[0]; name == "wandering" && !(p > 1e-11) {
				t.Errorf("four in every sample gives p = %g, and is not that rare", p)
			}
			b.within(2, with(constant(20), constant(0)))
		})
	}
}
