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

func TestOnlyTheWholeProofOfAWitnessedStartIsSafe(t *testing.T) {
	for name, design := range witnessDesigns {
		states, sound, broken := witnessModel{design, 5}.check()
		if safe := broken == nil; safe != (name == "shipped") || safe && sound == 0 {
			t.Errorf("%s: %d of %d states witness a sound start, and this one a lost disk: %+v", name, sound, states, broken)
		}
	}
}
