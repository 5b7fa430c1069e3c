package main

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestTheImportanceSamplerMatchesAKnownTail(t *testing.T) {
	lengthy.Test(t)
	const trials, gaussianAt1e12 = 200_000, 7.034
	kinds, _ := population{Noise: []string{"gaussian"}}.kinds()
	tilted, random, chance := newTilt(kinds[0]), rand.New(rand.NewPCG(1, 1)), 0.0
	a, b := make([]float64, tilted.samples), make([]float64, tilted.samples)
	for range trials {
		if weight := tilted.draw(random, a, b); mean(a[10:]) > gaussianAt1e12/math.Sqrt(10) {
			chance += weight / trials
		}
	}
	if math.Abs(chance/1e-12-1) > 0.2 {
		t.Errorf("got %g, want 1e-12", chance)
	}
}

func TestEveryCandidateFindsAHugeFault(t *testing.T) {
	for name := range candidates {
		f, test := population{Test: name, Lines: 50, Bad: "high"}.start(0, &noises[0])
		f.run(test, 600, nil)
		if p := median(test.clone().window(f.next(f.fair, 1000))); !(p <= 1e-6) {
			t.Errorf("%s: the median p-value is %g", name, p)
		}
	}
}
