//go:build integration

package main

import "testing"

func TestEveryNoiseIsValidDownTo1e12(t *testing.T) {
	c := tailsCommand{population: population{Test: "shipped", Lines: 2000, Windows: 500, Bad: "high", Seed: 92}, Rounds: 30}
	for i := range noises {
		t.Run(noises[i].name, func(t *testing.T) {
			t.Parallel()
			total := c.estimate(&noises[i])
			for level, threshold := range thresholds {
				if ratio := total.under[level] / total.verdicts / threshold; !(ratio <= 1) {
					t.Errorf("p <= %g comes %.2g times as often as it may", threshold, ratio)
				}
			}
		})
	}
}
