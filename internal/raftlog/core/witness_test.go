package core

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func remembering(w *world) { w.remembers = true }

func TestSimulationKeepsThePromisesThroughWitnessedStarts(t *testing.T) {
	lengthy.Test(t)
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
	lengthy.Test(t)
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

// besideADeadVoter has 2 and 3 answer as given of a brief stop, while 4 has just started too and 5 is down. It reports whether the node takes part.
func besideADeadVoter(t *testing.T, previous uint64, testimonies [2]uint64) bool {
	s := newScripted(t)
	s.now, s.cfg.Previous = callTicks, previous
	for range 10 {
		a := Answer{Start: 1, Term: 7, Brief: true, Last: s.log.last(), Membership: s.log.head.Membership}
		for i, testimony := range testimonies {
			a.Previous = testimony
			s.answer(a, uint64(2+i))
		}
		a.Previous, a.Suspect, a.Term = 0, true, BootstrapTerm+1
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

// While 2 and 3 were cut off, 1 ran on another machine, and an operator vouched for it, 4 and 5. Now it is back on its first machine.
func TestAStartIsNotWitnessedPastARunThatWasVouchedFor(t *testing.T) {
	for name, fenced := range map[string]Answer{"stayed up": {Previous: 11}, "restarted": {Suspect: true}} {
		s := newScripted(t)
		s.now, s.cfg.Previous = callTicks, 9
		fenced.Start, fenced.Term, fenced.Membership = 1, BootstrapTerm+2, s.log.head.Membership
		fenced.Last = Point{Term: BootstrapTerm, Index: s.log.last().Index + 1}
		for range 10 {
			s.answer(Answer{Start: 1, Term: BootstrapTerm, Previous: 9, Last: s.log.last(), Membership: s.log.head.Membership}, 2, 3)
			s.answer(fenced, 4, 5)
		}
		if s.guard == nil || s.guard.floor == nil {
			t.Errorf("it does not copy the log of those that %s", name)
		}
	}
}

func TestAWitnessedStartDoesNotStandInATermThatItMayHaveLed(t *testing.T) {
	s := newScripted(t)
	s.cfg.Previous = 9
	if s.answer(Answer{Start: 1, Term: 7, Previous: 9, Last: peerLog, Membership: s.log.head.Membership}, 2, 3, 4); s.guard != nil || s.term() != 7 {
		t.Errorf("it is in term %d, with the guard %+v", s.term(), s.guard)
	}
}

func TestVotesAreAskedOnlyForALogThatIsSynced(t *testing.T) {
	s := following(t)
	last, from, term := s.log.last(), new(uint64(2)), new(s.term())
	s.Receive(Message{From: 2, Raft: &pb.Message{
		Type: pb.MsgApp.Enum(), From: from, Term: term, LogTerm: &last.Term, Index: &last.Index, Entries: []*pb.Entry{{Term: term, Index: new(last.Index + 1)}},
	}})
	s.Receive(Message{From: 2, Raft: &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: from, Term: term}})
	s.collect()
	if slices.ContainsFunc(s.out.Messages, func(m Message) bool { return m.Raft.GetType() == pb.MsgVote }) {
		t.Fatal("it asks before its disk has the entry")
	}
	if s.settle(); !s.has(pb.MsgVote) {
		t.Fatal("it never asks")
	}
}
