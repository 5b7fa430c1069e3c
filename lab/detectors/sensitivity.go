package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// strong is the p-value of a clear fault.
const strong = 1e-12

type sensitivityCommand struct {
	population
}

// Run finds the rise at which half of the lines reach 1e-12 in its first window, for the test and for an oracle.
func (c *sensitivityCommand) Run() error {
	kinds, err := c.kinds()
	if err != nil {
		return err
	}
	header("noise", "oracle needs", "test needs", "ratio", "recall at 1x the oracle's", "1.5x", "2x", "3x", "5x", "10x")
	printRows(kinds, func(n *noise) string {
		f, t := c.start(0, n)
		f.run(t, c.Windows, nil)
		recall := func(fault float64) float64 {
			future, found, verdicts := f.fork(), 0.0, 0.0
			for _, p := range t.clone().window(future.next(future.fair, fault)) {
				if p <= strong {
					found++
				}
				if !math.IsNaN(p) {
					verdicts++
				}
			}
			return found / verdicts
		}
		ideal, needed := oracle(n, f.random), leastFault(n, recall)
		row := fmt.Sprintf("| %s | %.3g | %.3g | %.2f |", n.name, ideal, needed, needed/ideal)
		for _, multiple := range []float64{1, 1.5, 2, 3, 5, 10} {
			row += fmt.Sprintf(" %.0f%% |", 100*recall(multiple*ideal))
		}
		return row
	})
	return nil
}

// leastFault finds, to 1%, the least fault of which half are found. It is infinite if 1e9 is too little.
func leastFault(n *noise, recall func(fault float64) float64) float64 {
	low, high := 0.1, 1e9
	if !(recall(high) >= 0.5) {
		return math.Inf(1)
	}
	for high > 1.01*low {
		if middle := math.Sqrt(low * high); recall(middle) >= 0.5 {
			high = middle
		} else {
			low = middle
		}
	}
	if n.counts {
		return math.Round(high + 0.01)
	}
	return high
}

// oracle returns the least fault that a test can find in half of its first full
// windows if it knows the noise's true law, level and cycle. It takes the best
// mean of consecutive order statistics, from the minimum to the plain mean, each
// with its true one-sided threshold for 1e-12, found by importance sampling.
func oracle(n *noise, random *rand.Rand) float64 {
	const trials = 200_000
	tilted := newTilt(n)
	a, b := make([]float64, tilted.samples), make([]float64, tilted.samples)
	var state [3]float64
	// window returns the second of two windows, sorted, that follow on from a fair past.
	window := func() []float64 {
		for range 10 {
			n.next(&state, random.NormFloat64(), random.NormFloat64())
		}
		future, values := state, make([]float64, tilted.samples)
		for i := range values {
			values[i] = n.next(&future, a[i], b[i])
		}
		return slices.Sorted(slices.Values(values[n.samples:]))
	}
	rare, weights, usual := make([][]float64, trials), make([]float64, trials), make([][]float64, 1000)
	for i := range rare {
		weights[i] = tilted.draw(random, a, b) / trials
		rare[i] = window()
	}
	for i := range usual {
		tilt{tilted.samples, tilted.leans[:1]}.draw(random, a, b)
		usual[i] = window()
	}
	best := math.Inf(1)
	for from := range min(n.samples, 5) {
		for to := from + 1; to <= n.samples; to++ {
			best = min(best, oracleFor(n, from, to, rare, weights, usual))
		}
	}
	return best
}

// oracleFor is the least fault that the mean of the ranks from..to finds. A
// quantised line's level is a quarter of a step from a step's middle.
func oracleFor(n *noise, from, to int, rare [][]float64, weights []float64, usual [][]float64) float64 {
	level := n.quantum / 4
	if n.counts {
		level = 0
	}
	statistic := func(sorted []float64, fault float64) float64 {
		sum := 0.0
		for _, v := range sorted[from:to] {
			sum += n.round(level + v + fault)
		}
		return sum
	}
	outcomes := make([][2]float64, len(rare))
	for i, sorted := range rare {
		outcomes[i] = [2]float64{statistic(sorted, 0), weights[i]}
	}
	slices.SortFunc(outcomes, func(x, y [2]float64) int { return cmp.Compare(y[0], x[0]) })
	threshold := 0.0
	for i, chance := 0, 0.0; chance <= strong; i++ {
		threshold, chance = outcomes[i][0], chance+outcomes[i][1]
	}
	return leastFault(n, func(fault float64) float64 {
		found := 0.0
		for _, sorted := range usual {
			if statistic(sorted, fault) > threshold {
				found++
			}
		}
		return found / float64(len(usual))
	})
}
