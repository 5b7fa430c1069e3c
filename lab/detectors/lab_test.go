package main

import (
	"math"
	"math/rand/v2"
	"testing"
)

// The oracle rests on the importance sampler, so known answers check both.
func TestTheOracleMatchesKnownThresholds(t *testing.T) {
	const gaussianAt1e12 = 7.034
	for name, want := range map[string]float64{
		"gaussian":      gaussianAt1e12 / math.Sqrt(10),
		"one-gaussian":  gaussianAt1e12,
		"one-student-4": math.Pow(3e12, 0.25),
	} {
		kinds, _ := population{Noise: []string{name}}.kinds()
		if got := oracle(kinds[0], rand.New(rand.NewPCG(1, 1))); math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s: the oracle needs %g, want %g", name, got, want)
		}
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
