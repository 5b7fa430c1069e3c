package detect

import (
	"math"
	"strings"
	"testing"
)

func TestSamplesWithinTheToleranceAreNoEvidence(t *testing.T) {
	b := newBench(t, 20, Config{})
	s := polled(func(line, second int) float64 { return 90 + b.noisy(line, second)/10 })
	b.quiet(400, s)
	// It swings by many times its noise, and passes its tolerance of 10 once.
	b.quiet(40, with(polled(func(line, second int) float64 {
		return s(line, second) + [...]float64{3, 3, 0}[second/10%3] + 10*oneIf(second == 4210)
	}), s))
}

func TestNoiseThatGrowsWithUseIsNoFault(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.quiet(2500, polled(func(_, second int) float64 {
		awake := max(0, 0.3-math.Cos(2*math.Pi*float64(second)/14400))
		mean := 100 * awake * awake
		return math.Round(max(0, mean+math.Sqrt(mean)*b.random.NormFloat64()))
	}))
}

func TestRisesOfAnErraticMetricAreNotTestedAndItIsNamed(t *testing.T) {
	b := newBench(t, 20, Config{})
	idle := func(int, int) float64 { return 500 * math.Exp(b.random.NormFloat64()) }
	b.quiet(100, idle)
	b.sighted(20, with(plus(idle, 6e5), idle))
	if warnings := b.Warnings(); len(warnings) != 1 || !strings.HasPrefix(warnings[0], "value is tested only for a fall to zero") || len(b.Warnings()) > 0 {
		t.Errorf("want one warning, once: got %q", warnings)
	}

	b = newBench(t, 20, Config{Others: MetricConfig{Bad: High}})
	b.quiet(100, idle)
	b.within(1, with(plus(idle, 6e5), idle))
}

func TestQuickerPollsOfACachedCounterAreNoFault(t *testing.T) {
	b := newBench(t, 20, Config{})
	cached := func(_, second int) float64 { return 1e6 * float64(second/15*15) }
	b.quiet(200, every(30, cached))
	b.quiet(200, every(5, cached))
}

func TestOneEarlyPollKeepsACountersBaseline(t *testing.T) {
	b := newBench(t, 20, Config{})
	total := func(_, second int) float64 { return 1e6 * float64(min(second, 3020)) }
	b.quiet(301, every(60, total))
	b.quiet(1, polled(total))
	b.within(30, with(every(60, total), every(60, func(_, second int) float64 { return 1e6 * float64(second) })))
}
