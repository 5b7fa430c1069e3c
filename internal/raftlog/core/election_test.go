package core

import (
	"errors"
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
	s := elected(t)
	if beats := s.wait(s.TickDeaf, 50*heartbeatTicks, pb.MsgHeartbeat); beats != 50 || !s.leads() {
		t.Fatalf("%d heartbeats, and leading is %v", beats, s.leads())
	}
	if s.wait(s.Tick, 2*quorumTicks, pb.MsgHeartbeat); s.leads() {
		t.Fatal("it leads on after a real silence")
	}
}

// elected returns member 1 as a leader that has heard no answer to its first entry.
func elected(t *testing.T) *scripted {
	s := newScripted(t)
	s.recover()
	s.campaign()
	s.settle()
	term := s.term() + 1
	s.hear(pb.MsgPreVoteResp, term, 2, 3)
	s.hear(pb.MsgVoteResp, term, 2, 3)
	return s
}

// lastBeat returns the last heartbeat that was sent.
func (s *scripted) lastBeat() (beat *pb.Message) {
	s.settle()
	for _, m := range s.sent {
		if m.Raft.GetType() == pb.MsgHeartbeat {
			beat = m.Raft
		}
	}
	return beat
}

func TestABusyLeaderIsReplacedSoonerUnlessItsCommandIsHeavy(t *testing.T) {
	leader := elected(t)
	patience := func() (ticks int) {
		follower := following(t)
		follower.fromLeader(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Index: leader.lastBeat().Index})
		follower.receiveEntry(10)
		for ticks = 1; follower.wait(follower.Tick, 1, pb.MsgPreVote) == 0; ticks++ {
		}
		return ticks
	}
	if beats := leader.wait(leader.Tick, heartbeatTicks, pb.MsgHeartbeat); beats != 1 || patience() != electionTicks {
		t.Errorf("idle: %d heartbeats, and %d ticks of patience", beats, patience())
	}
	leader.SetBusy(true)
	if beats := leader.wait(leader.Tick, heartbeatTicks, pb.MsgHeartbeat); beats < 3 || patience() != electionTicks-hurriedGainTicks {
		t.Errorf("busy: %d heartbeats, and %d ticks of patience", beats, patience())
	}
	if err := leader.Propose(leader.Prepare(1, make([]byte, heavyBytes))); err != nil || patience() != electionTicks {
		t.Errorf("after a heavy command: %v, and %d ticks of patience", err, patience())
	}
}

func TestANewLeadersFirstCommandWaitsForNoAnswer(t *testing.T) {
	s := elected(t)
	if s.sent = nil; s.Propose(s.Prepare(1, []byte("a window"))) != nil || !s.has(pb.MsgApp) {
		t.Fatal("it was not sent")
	}
}

func TestANewLeaderWaitsToHearWhoIsUpBeforeItRefusesARemoval(t *testing.T) {
	s := elected(t)
	s.reached.Term = s.term() // Voters 2 and 3 have made it established.
	if err := s.Remove(1, 2); !errors.Is(err, ErrNotYet) {
		t.Fatalf("at once: %v", err)
	}
	for range quorumTicks {
		s.hear(pb.MsgHeartbeatResp, s.term(), 2, 3)
		s.Tick()
	}
	if err := s.Remove(1, 2); err == nil || errors.Is(err, ErrNotYet) || errors.Is(err, ErrNotLeader) {
		t.Fatalf("after 4 and 5 have stayed silent: %v", err)
	}
}
