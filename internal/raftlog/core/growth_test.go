package core

import "testing"

func sevenVoters() Membership {
	m := Membership{Index: 30}
	for id := range uint64(7) {
		m.Members = append(m.Members, Member{ID: id + 1, Voter: true})
	}
	return m
}

func TestRoundsBeginAgainWhenAPollNamesOtherVoters(t *testing.T) {
	s, peer := newScripted(t), Answer{Start: 1, Term: 7, Last: peerLog}
	s.answer(peer, 2, 3, 4)
	s.expectRaise(7)
	s.Receive(Message{From: 6, Poll: &Poll{Nonce: 1, Membership: sevenVoters()}})
	s.settle()
	s.answer(peer, 2, 3, 4)
	s.expectRaise(0)
	s.answer(Answer{Start: 1, Term: 11, Last: peerLog}, 7)
	s.expectRaise(11)
}

func TestSuspectsAloneLeaveNewerMembersTimeToCall(t *testing.T) {
	s, suspect := newScripted(t), Answer{Start: 1, Term: 7, Last: peerLog, Suspect: true}
	for range 5 { // Each new suspect begins the round again.
		s.answer(suspect, 2, 3, 4, 5)
	}
	s.expectRaise(0)
	s.now = callTicks
	s.answer(suspect, 2)
	s.expectRaise(7)
}

func TestNoQuorumLacksTheEntryOfItsOwnMembership(t *testing.T) {
	s, behind := newScripted(t), Answer{Start: 1, Term: 7, Last: Point{Term: 7, Index: 29}}
	s.Receive(Message{From: 6, Poll: &Poll{Nonce: 1, Membership: sevenVoters()}})
	s.settle()
	s.answer(behind, 2, 3, 4, 5)
	if s.expectRaise(0); s.Vouch() == nil {
		t.Error("disks that lack a committed entry were vouched for")
	}
}

// Only a vouch can end that wait, and the command offers none unless a voter is named.
func TestARemovedVoterIsNamedIfRecoveryNeedsIt(t *testing.T) {
	s := newScripted(t)
	s.cfg.Removed, s.now = func(id uint64) bool { return id == 5 }, callTicks
	for range 4 {
		s.answer(Answer{Start: 1, Term: 7, Last: peerLog, Suspect: true}, 2, 3, 4)
	}
	if got := s.Status().WaitingFor; len(got) != 1 || got[0] != 5 {
		t.Errorf("it waits for %v", got)
	}
}
