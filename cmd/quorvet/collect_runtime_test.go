package main

import "testing"

// A series makes as much garbage in a large collector as in a small one.
func TestALargerCollectorCollectsGarbageNoMoreOften(t *testing.T) {
	const usual = 15
	for _, garbagePerMille := range []uint64{50, 100, 150, 500} {
		collections := func(live uint64) float64 {
			inWindow := live * garbagePerMille / 1000
			return 100 * float64(inWindow) / float64(live*garbagePercent(usual, live, inWindow))
		}
		for live := uint64(usualHeap); live < 2<<30; live += live / 4 {
			if got, small := collections(live), collections(usualHeap); got > 1.25*max(small, 1) {
				t.Errorf("a heap of %d MiB is collected %.1f times a window, and a small one %.1f times", live>>20, got, small)
			}
		}
	}
	if got := garbagePercent(usual, 8*usualHeap, 1<<20); got > usual/4 {
		t.Errorf("a large heap with little garbage has %d%% of room", got)
	}
}
