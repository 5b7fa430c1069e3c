package detect

import (
	"math"
	"testing"
)

// fitted returns the tails of so many windows of ten independent samples, each of which passes z with the given chance.
func fitted(windows float64, chance func(z float64) float64) *tails {
	t := &tails{Samples: 10 * windows}
	for span := range spans {
		reached := func(rung int) float64 {
			run := math.Pow(chance(heightOf(rung)-origin), float64(int(1)<<span))
			return math.Round(windows * -math.Expm1(10*math.Log1p(-run)))
		}
		for rung := range rungs - 1 {
			t.Peaks[span][rung] = float32(reached(rung) - reached(rung+1))
		}
	}
	t.refresh(true)
	return t
}

// wantBounded checks that no run of samples is called rarer than it is, down to 1e-13.
func wantBounded(t *testing.T, fit *tails, chance func(z float64) float64) {
	t.Helper()
	for span := range spans {
		for rung := rungOf(3); rung < rungs-1; rung++ {
			z := heightOf(int(rung)) - origin
			// The test multiplies a chance by the number of spans.
			if got, want := float64(fit.chance[span][rung])*spans, math.Pow(chance(z), float64(int(1)<<span)); got < want && want > 1e-13 {
				t.Errorf("the chance of %d samples past %g is %g, but the fit says %g", 1<<span, z, want, got)
			}
		}
	}
}

func TestTailsBoundTheLawsTheyAreFittedTo(t *testing.T) {
	for name, law := range map[string]struct {
		chance func(z float64) float64
		at1e12 float64
	}{
		"gaussian":    {func(z float64) float64 { return math.Erfc(z/math.Sqrt2) / 2 }, 7.03},
		"exponential": {func(z float64) float64 { return math.Exp(-max(z, 0)) / 2 }, 26.9},
		"power":       {func(z float64) float64 { return math.Pow(1+max(z, 0)*z/4, -2) / 2 }, 1682},
	} {
		t.Run(name, func(t *testing.T) {
			for _, windows := range []float64{1e4, 1e6} {
				fit := fitted(windows, law.chance)
				wantBounded(t, fit, law.chance)
				if got := fit.chance[2][rungOf(2*law.at1e12)]; got > 1e-12 {
					t.Errorf("four samples at twice the true threshold give only %g", got)
				}
			}
		})
	}
}

// Rare spikes with a power law overtake the common ones just where the data end.
func TestSpikesMayHideAHeavierKind(t *testing.T) {
	chance := func(z float64) float64 { return 0.002*math.Exp(-max(z, 0)/10) + 2e-6*math.Pow(max(z/30, 1), -3) }
	wantBounded(t, fitted(3e6, chance), chance)
}

// A nearly constant gauge that has glitches reaches the last rung.
func TestTailsWhoseTopIsPastTheLastRungCanBeFitted(t *testing.T) {
	for _, peaks := range []float32{0, 1, 200, 1e5} {
		fit := &tails{Samples: 2 * enoughSamples}
		fit.Peaks[0][40], fit.Peaks[0][rungs-1] = 1e5, peaks
		fit.refresh(true)
		for span := range spans {
			for rung, chance := range fit.chance[span] {
				if !(chance > 0) || span == 0 && chance < peaks/(3*enoughSamples) {
					t.Fatalf("with %g peaks, rung %d of span %d has a chance of %g", peaks, rung, span, chance)
				}
			}
		}
	}
}
