package main

import "testing"

func TestOnlyAWholeGuardIsSafe(t *testing.T) {
	for name, safe := range map[string]bool{
		"shipped": true, "vote-by-floor": true, "no-guard": false, "bare-majority": false, "no-copy": false,
	} {
		m := model{design: designs[name], nodes: 5, campaigns: 1, restarts: 1, maxTerm: 4}
		if states, path := m.check(); (path == nil) != safe {
			t.Errorf("%s: after %d states, the path to a broken promise has %d steps", name, states, len(path))
		}
	}
}
