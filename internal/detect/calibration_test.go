package detect

import (
	"math"
	"testing"
)

// A small version of lab/detectors' calibration, on lines of very different scales.
func TestHealthyPValuesAreValid(t *testing.T) {
	const lines, windows = 150, 800
	for name, noise := range map[string]func(b *bench, state *float64) float64{
		"gaussian": func(b *bench, _ *float64) float64 { return b.random.NormFloat64() },
		"cauchy":   func(b *bench, _ *float64) float64 { return b.random.NormFloat64() / b.random.NormFloat64() },
		"correlated": func(b *bench, state *float64) float64 {
			*state = 0.95**state + b.random.NormFloat64()
			return *state
		},
		"bursty": func(b *bench, state *float64) float64 {
			if b.random.Float64() < 0.005+0.6*min(*state, 1) {
				*state = math.Ceil(10 * b.random.ExpFloat64())
			} else {
				*state = 0
			}
			return *state
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, states := newBench(t, lines, Config{}), make([]float64, lines)
			under := map[float64]float64{1e-2: 0, 1e-3: 0, 1e-4: 0, 1e-7: 0}
			for range windows {
				for _, p := range b.next(func(line, _ int) float64 { return noise(b, &states[line]) * math.Pow(10, float64(line%5)) }) {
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
			if p := b.next(func(int, int) float64 { return 1e4 })[0]; !(p <= clearAt) {
				t.Errorf("a huge fault gives p = %g: the test is deaf", p)
			}
		})
	}
}

func TestTailsBoundTheLawsTheyAreFittedTo(t *testing.T) {
	const windows = 1e6
	for name, law := range map[string]struct {
		chance func(z float64) float64
		at1e12 float64
	}{
		"gaussian":    {func(z float64) float64 { return math.Erfc(z/math.Sqrt2) / 2 }, 7.03},
		"exponential": {func(z float64) float64 { return math.Exp(-z) / 2 }, 26.9},
		"power":       {func(z float64) float64 { return math.Pow(1+z*z/4, -2) / 2 }, 1682},
	} {
		var fit tail
		for bin := 1; bin < bins; bin++ {
			fit.Seen.Counts[bin] = math.Round(windows*law.chance(edgeOf(bin))) - math.Round(windows*law.chance(edgeOf(bin+1)))
		}
		fit.refresh(windows, shapes{most: anyShape})
		for bin := 1; edgeOf(bin) < law.at1e12; bin++ {
			if got, want := fit.chance(float32(edgeOf(bin))), law.chance(edgeOf(bin)); got*margin < want {
				t.Errorf("%s: the chance of %g is %g, but the fit says %g", name, edgeOf(bin), want, got)
			}
		}
		if got := fit.chance(float32(2 * law.at1e12)); got > 1e-12 {
			t.Errorf("%s: twice the true threshold gives only %g", name, got)
		}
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
	for b.Loop() {
		bench.next(s)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines*10), "ns/sample")
}
