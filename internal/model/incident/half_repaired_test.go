package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAPageDoesNotEndWhileItsLinesAreBackInTickets(t *testing.T) {
	for seed := range uint64(12) {
		random, s := rand.New(rand.NewPCG(seed, 81)), newScene(t, 60*node)
		if seed%2 == 1 {
			s.label("ticket_after: 10m", nil)
		}
		each := 5 + random.IntN(5)
		stays, returns := span(0, each), span(port, each)
		both := slices.Concat(stays, returns)
		s.play(2, seen{clear: both})
		if s.pages() == 0 {
			t.Fatalf("seed %d: %q", seed, s.titles())
		}
		s.play(7+random.IntN(12), seen{clear: stays})
		for range 60 {
			s.play(1, seen{clear: both})
			if !s.holder(stays[0]).Paging() {
				t.Fatalf("seed %d: the page has ended: %q", seed, s.titles())
			}
		}
		s.play(40, seen{})
		if slices.ContainsFunc(s.saved, func(i saved) bool { return i.State.Live() }) {
			t.Errorf("seed %d: after the repair there are %q", seed, s.titles())
		}
	}
}
