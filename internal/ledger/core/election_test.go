package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// hear passes on a Raft message from each of some peers.
func (s *scripted) hear(kind pb.MessageType, term uint64, peers ...uint64) {
	for _, peer := range peers {
		s.Receive(Message{From: peer, Raft: &pb.Message{Type: kind.Enum(), From: new(peer), To: new(uint64(1)), Term: new(term)}})
		s.settle()
	}
}

// wait calls tick so many times, and counts the messages of a kind that go to voter 2.
func (s *scripted) wait(tick func(), ticks int, kind pb.MessageType) (count int) {
	s.sent = nil
	for range ticks {
		tick()
		s.settle()
	}
	for _, m := range s.sent {
		if m.To == 2 && m.Raft != nil && m.Raft.GetType() == kind {
			count++
		}
	}
	return count
}

func TestADeafFollowerDoesNotStand(t *testing.T) {
	s := newScripted(t)
	s.recover()
	s.hear(pb.MsgHeartbeat, s.term(), 2)
	if s.wait(s.TickDeaf, 10*electionTicks, pb.MsgPreVote) > 0 || s.Status().Leader != 2 {
		t.Fatal("it gave up on a leader that it could not have heard")
	}
	if s.wait(s.Tick, electionTicks, pb.MsgPreVote) != 1 {
		t.Fatal("it did not stand after a real silence")
	}
}

func TestADeafLeaderKeepsItsPlaceAndItsHeartbeats(t *testing.T) {
	s := newScripted(t)
	s.recover()
	s.campaign()
	s.settle()
	term := s.term() + 1
	s.hear(pb.MsgPreVoteResp, term, 2, 3)
	s.hear(pb.MsgVoteResp, term, 2, 3)
	if beats := s.wait(s.TickDeaf, 50*heartbeatTicks, pb.MsgHeartbeat); beats != 50 || !s.leads() {
		t.Fatalf("%d heartbeats, and leading is %v", beats, s.leads())
	}
	if s.wait(s.Tick, 2*quorumTicks, pb.MsgHeartbeat); s.leads() {
		t.Fatal("it leads on after a real silence")
	}
}
