package core

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestSimulationKeepsThePromisesThroughSlowLoads(t *testing.T) {
	lengthy.Test(t)
	var seen coverage
	simulate((*schedules+1)/2, noFlaw, func(seed uint64, w *world, failure any) {
		if seen.add(w.seen); failure != nil {
			t.Errorf("-seed %d -schedules 1: %v", seed, failure)
		}
	}, func(w *world) { w.remembers, w.longestLoad = w.chance(0.5), pick(w.rand, 10, 60, 200) })
	if t.Logf("%+v", seen); *schedules >= 1000 && min(seen.commands, seen.installs, seen.lostDisks) < 500 {
		t.Errorf("the schedules exercise too little")
	}
}

func TestALoadingNodeFencesNoClusterThatRuns(t *testing.T) {
	s := newScripted(t)
	s.cfg.Loading = true
	s.answer(Answer{Start: 1, Term: 7, Last: s.log.last()}, 2, 3, 4, 5)
	for range 2 * sightingTicks {
		s.sent = nil
		s.Tick()
		if s.settle(); len(s.sent) > 0 {
			s.answer(Answer{Start: 1, Term: 7, Last: s.log.last()}, 2, 3, 4, 5)
		}
		if s.expectRaise(0); s.Status().Lacking {
			t.Fatal("it asks for a restore")
		}
	}
	s.Loaded()
	s.settle()
	if s.recover(); s.guard != nil {
		t.Error("it does not take part once it has loaded")
	}
}

func TestALoadingNodeDoesItsRoundsAfterAnOutage(t *testing.T) {
	s := newScripted(t)
	s.cfg.Loading, s.now = true, callTicks
	for range 10 {
		s.answer(Answer{Start: 1, Term: 7, Last: s.log.last(), Suspect: true}, 2, 3, 4, 5)
	}
	if s.expectRaise(9); s.guard == nil {
		t.Fatal("it takes part before it has loaded")
	}
	s.Loaded()
	if s.Tick(); s.guard != nil {
		t.Error("it needs another round once it has loaded")
	}
}
