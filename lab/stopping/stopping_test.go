package main

import "testing"

func TestOnlyTheContentRuleNeverLosesAClearFault(t *testing.T) {
	results, err := compare(options{Lines: 50_000, Collectors: 420, PerLine: 21, Windows: 40, Seed: 3, Stragglers: []float64{0.01, 0.3}})
	if err != nil {
		t.Fatal(err)
	}
	lost := map[string]int{}
	for _, r := range results {
		if r.found.clear < 500 {
			t.Fatalf("only %d clear faults in a cell", r.found.clear)
		}
		lost[r.rule] += r.found.clear - r.kept.clear
	}
	if lost["content"] != 0 || lost["wait the grace"] == 0 || lost["count 80%"] == 0 {
		t.Errorf("clear faults lost, by rule: %v", lost)
	}
}
