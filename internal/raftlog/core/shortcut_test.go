package core

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// following returns a recovered follower of member 2, in term 10.
func following(t *testing.T) *scripted {
	s := newScripted(t)
	s.recover()
	s.fromLeader(&pb.Message{Type: pb.MsgHeartbeat.Enum()})
	return s
}

func (s *scripted) fromLeader(m *pb.Message) {
	m.From, m.Term = new(uint64(2)), new(uint64(10))
	s.Receive(Message{From: 2, Raft: m})
	s.settle()
}

func (s *scripted) receiveEntry(term uint64) {
	s.fromLeader(&pb.Message{
		Type: pb.MsgApp.Enum(), LogTerm: new(uint64(1)), Index: new(uint64(1)),
		Entries: []*pb.Entry{{Term: new(term), Index: new(uint64(2))}},
	})
}

func TestReceiptsCommitOnlyWhatTheLeaderCould(t *testing.T) {
	entry := func(term uint64) func(*scripted) { return func(s *scripted) { s.receiveEntry(term) } }
	change := func(s *scripted) { s.receiveChange(pb.ConfChangeRemoveNode, 5, s.log.head.Membership.Members[:4], 1) }
	for name, c := range map[string]struct {
		store   func(*scripted)
		from    []uint64
		commits bool
	}{
		"a majority":                    {entry(10), []uint64{2, 3}, true},
		"a minority":                    {entry(10), []uint64{2}, false},
		"a stranger":                    {entry(10), []uint64{2, 6}, false},
		"a majority without the leader": {entry(10), []uint64{3, 4}, true},
		"an entry of an earlier term":   {entry(7), []uint64{2, 3, 4, 5}, false},
		"an entry that it has not got":  {func(*scripted) {}, []uint64{2, 3, 4, 5}, false},
		"a change of members":           {change, []uint64{2, 3, 4, 5}, false},
	} {
		s := following(t)
		c.store(s)
		for _, peer := range c.from {
			s.Receive(Message{From: peer, Receipt: &Receipt{Term: 10, Index: 2}})
		}
		if commits := s.raft.BasicStatus().GetCommit() == 2; commits != c.commits {
			t.Errorf("%s: committed is %v", name, commits)
		}
	}
}

func TestSpareThatOvertakesItsPredecessorIsNotRejected(t *testing.T) {
	s := following(t)
	s.sent = nil
	s.fromLeader(&pb.Message{
		Type: pb.MsgApp.Enum(), LogTerm: new(uint64(10)), Index: new(uint64(2)), Context: []byte("spare"),
		Entries: []*pb.Entry{{Term: new(uint64(10)), Index: new(uint64(3))}},
	})
	if len(s.sent) > 0 {
		t.Fatalf("it answered %+v", s.sent[0].Raft)
	}
}

func (s *scripted) has(kind pb.MessageType) bool {
	s.settle()
	return slices.ContainsFunc(s.sent, func(m Message) bool { return m.Raft.GetType() == kind && !m.Raft.GetReject() })
}

func TestFirstVoterStandsAsSoonAsTheLeaderDisconnects(t *testing.T) {
	s := following(t)
	if s.Disconnected(2); !s.has(pb.MsgPreVote) {
		t.Fatal("it did not stand")
	}
}

func TestCandidateThatAsksJustBeforeTheDisconnectionIsHeard(t *testing.T) {
	s := following(t)
	if s.grants(pb.MsgPreVote, 11, s.log.last()) {
		t.Fatal("it deserted a live leader")
	}
	if s.Disconnected(2); !s.has(pb.MsgPreVoteResp) || s.has(pb.MsgPreVote) {
		t.Fatal("it must support that candidate, and not stand against it")
	}
}

func TestCandidateDefersToABetterOneOnlyOnce(t *testing.T) {
	s := following(t)
	s.Disconnected(2)
	for _, want := range []bool{false, true} {
		s.settle()
		s.grants(pb.MsgPreVote, 11, peerLog)
		for _, peer := range []uint64{3, 4} {
			s.Receive(Message{From: peer, Raft: &pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: new(peer), Term: new(uint64(11))}})
		}
		if s.has(pb.MsgVote) != want {
			t.Fatalf("it must ask for votes: %v", want)
		}
		s.campaign()
	}
}

// Voter 2 answers heartbeats at once, while the entries that it lacks are long on their way.
func TestALaggingFollowerIsNotSentItsBacklogAtEveryHeartbeat(t *testing.T) {
	const backlog = 500 << 10
	s := elected(t)
	sent := func() (size int, last *pb.Message) {
		for _, m := range s.sent {
			if m.To == 2 && m.Raft.GetType() == pb.MsgApp {
				size, last = size+entryBytes(m.Raft), m.Raft
			}
		}
		return size, last
	}
	if err := s.Propose(s.Prepare(1, make([]byte, backlog))); err != nil {
		t.Fatal(err)
	}
	s.settle()
	s.sent = nil
	s.hear(pb.MsgHeartbeatResp, s.term(), slices.Repeat([]uint64{2}, 20)...)
	size, probe := sent()
	if size < backlog || size >= 2*backlog {
		t.Fatalf("it was sent %d bytes", size)
	}
	// The entries were lost, and only the last probe is answered.
	s.sent = nil
	s.Receive(Message{From: 2, Raft: &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(2)), Term: new(s.term()), Index: probe.Index}})
	s.settle()
	if size, _ := sent(); size < backlog {
		t.Errorf("after its answer it was sent %d bytes", size)
	}
}

func TestEntriesJoinTheLogAheadOfTheDiskAfterAnyOtherWrite(t *testing.T) {
	for name, other := range map[string]Write{
		"a compaction": {Compact: Point{Term: 1, Index: 1}},
		"a poll":       {polls: []Message{{From: 3, Poll: &Poll{}}}},
	} {
		s := following(t)
		entry := func(index uint64) Write {
			return Write{Entries: []*pb.Entry{{Term: new(uint64(10)), Index: new(index)}}, Sync: true}
		}
		s.Buffered(other)
		s.Buffered(entry(2)) // It comes during the other's sync, and the next during its own.
		s.Written(other)
		if s.Buffered(entry(3)); s.log.last().Index != 3 {
			t.Errorf("after %s, entry 3 waits for the disk", name)
		}
	}
}
