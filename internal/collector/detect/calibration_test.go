package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func burstyCount(b *bench, state *float64) float64 {
	if b.random.Float64() < 0.005+0.6*min(*state, 1) {
		*state = math.Ceil(10 * b.random.ExpFloat64())
	} else {
		*state = 0
	}
	return *state
}

// A small version of lab/detectors' calibration, on lines of very different scales.
func TestHealthyPValuesAreValid(t *testing.T) {
	lengthy.Test(t)
	const lines, windows = 150, 800
	for name, noise := range map[string]func(b *bench, state *float64) float64{
		"gaussian": func(b *bench, _ *float64) float64 { return b.random.NormFloat64() },
		"cauchy":   func(b *bench, _ *float64) float64 { return b.random.NormFloat64() / b.random.NormFloat64() },
		"correlated": func(b *bench, state *float64) float64 {
			*state = 0.95**state + b.random.NormFloat64()
			return *state
		},
		"bursty":                burstyCount,
		"bursty on many scales": burstyCount,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, states := newBench(t, lines, Config{}), make([]float64, lines)
			decade := 10.0
			if name == "bursty" { // A count has one unit on every line.
				decade = 1
			}
			under := map[float64]float64{1e-2: 0, 1e-3: 0, 1e-4: 0, 1e-7: 0}
			for range windows {
				for _, p := range b.next(func(line, _ int) float64 { return noise(b, &states[line]) * math.Pow(decade, float64(line%5)) }) {
					for level := range under {
						if p <= level {
							under[level]++
						}
					}
				}
			}
			for level, count := range under {
				if count > level*lines*windows {
					t.Errorf("%g of %d p-values are at most %g", count, lines*windows, level)
				}
			}
			if name == "bursty on many scales" { // A large line's burst is the start of a small line's fault, so only its length tells.
				b.alertsOf(6, constant(1e4))
			}
			if p := b.next(func(int, int) float64 { return 1e4 })[0]; !(p <= clearAt) {
				t.Errorf("a huge fault gives p = %g: the test is deaf", p)
			}
		})
	}
}

func BenchmarkWindow(b *testing.B) {
	const lines = 3500
	bench := newBench(b, lines, Config{})
	values := make([]float64, 1<<16)
	for i := range values {
		values[i] = bench.noisy(0, 0)
	}
	s := func(line, second int) float64 { return values[(line*7919+second)%len(values)] }
	bench.quiet(100, s)
	for b.Loop() { // A collector goes over each window twice.
		bench.feed(s)
		bench.Seal(int64(firstTest + bench.window - 1))
		bench.Learn()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines*10), "ns/sample")
}
