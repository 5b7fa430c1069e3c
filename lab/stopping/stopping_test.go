package main

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestOnlyTheQuietRuleNeitherWaitsForTheDeadNorLosesTheSlow(t *testing.T) {
	lengthy.Test(t)
	results, err := compare(options{Lines: 50_000, Collectors: 420, PerLine: 21, Windows: 40, Seed: 3, Stragglers: []float64{0.01, 0.3}, Dead: []float64{0, 0.3}})
	if err != nil {
		t.Fatal(err)
	}
	longest, late := map[string]float64{}, map[string]int{}
	for _, r := range results {
		if r.dead == 0 && r.found.clear < 500 {
			t.Fatalf("only %d clear faults in a cell", r.found.clear)
		}
		late[r.rule] += r.found.clear - r.kept.clear
		for _, wait := range r.waits {
			longest[r.rule] = max(longest[r.rule], wait)
		}
	}
	if longest["quiet"] > 3 || longest["2 x 80%"] < 10 || 5*late["quiet"] > late["wait 0.2 s"] {
		t.Errorf("the longest waits are %v, and the clear faults that came late %v", longest, late)
	}
}
