package core

import (
	"slices"
	"testing"
)

func remembering(w *world) { w.remembers = true }

func TestSimulationKeepsThePromisesThroughWitnessedStarts(t *testing.T) {
	var seen coverage
	simulate((*schedules+1)/2, noFlaw, func(seed uint64, w *world, failure any) {
		if seen.add(w.seen); failure != nil {
			t.Errorf("-seed %d -schedules 1: %v", seed, failure)
		}
	}, remembering)
	if t.Logf("%+v", seen); *schedules >= 1000 && seen.resumptions < 200 {
		t.Errorf("too few starts were witnessed")
	}
}

func TestSimulationNoticesMissingWitnesses(t *testing.T) {
	violations := 0
	simulate(200, noWitnesses, func(_ uint64, _ *world, failure any) {
		if _, broken := failure.(violation); broken {
			violations++
		}
	}, remembering)
	if t.Logf("%d schedules broke a promise", violations); violations == 0 {
		t.Error("a host's own memory seems to be enough")
	}
}

// besideADeadVoter has 2 and 3 answer as given, while 4 has just started too and 5 is down. It reports whether the node takes part.
func besideADeadVoter(t *testing.T, previous uint64, testimonies [2]uint64) bool {
	s := newScripted(t)
	s.now, s.cfg.Previous = callTicks, previous
	for range 10 {
		a := Answer{Start: 1, Term: 7, Last: s.log.last(), Membership: s.log.head.Membership}
		for i, testimony := range testimonies {
			a.Previous = testimony
			s.answer(a, uint64(2+i))
		}
		a.Previous, a.Suspect = 0, true
		s.answer(a, 4)
	}
	if s.guard != nil && !slices.Contains(s.Status().WaitingFor, 5) {
		t.Fatalf("it waits for %v", s.Status().WaitingFor)
	}
	return s.guard == nil
}

func TestTwoRestartsWithOneVoterDownNeedTwoWitnesses(t *testing.T) {
	for testimonies, want := range map[[2]uint64]bool{{9, 9}: true, {9, 0}: false, {9, 8}: false, {8, 8}: false} {
		if got := besideADeadVoter(t, 9, testimonies); got != want {
			t.Errorf("with the testimonies %v, taking part is %v", testimonies, got)
		}
	}
}

// In a second history 2 and 3 are cut off for a moment, and 1, 4 and 5 commit a window that a reader gets. Then 5 dies, and the machines
// of 1 and 4 boot from copies of just before. No memory outlives a boot, so every disk and message is the same as here, where nothing was lost.
func TestLimitTwoRebootsWithOneVoterDownWaitForIt(t *testing.T) {
	if besideADeadVoter(t, 0, [2]uint64{9, 9}) || besideADeadVoter(t, 0, [2]uint64{}) {
		t.Error("it takes part")
	}
}
