package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// scripted is voter 1 of five, on a disk that stores at once. The test plays its peers.
// These cases are too rare for random schedules to catch a rule that goes missing.
type scripted struct {
	*Node
	t         *testing.T
	sent      []Message
	poll      Poll
	discarded bool
}

func newScripted(t *testing.T) *scripted {
	var members []Member
	for id := range uint64(5) {
		members = append(members, Member{ID: id + 1, Voter: true})
	}
	cfg := Config{ID: 1, Now: func() time.Time { return timeOf(0) }, Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}
	node, err := New(cfg, bootstrapImage(members).Stored)
	if err != nil {
		t.Fatal(err)
	}
	s := &scripted{Node: node, t: t}
	s.settle()
	return s
}

func (s *scripted) settle() {
	for more := true; more; {
		out := s.Drain()
		s.discarded = s.discarded || out.Discard
		for _, m := range out.Messages {
			if s.sent = append(s.sent, m); m.Poll != nil && m.Poll.After == 0 {
				s.poll = *m.Poll
			}
		}
		for _, w := range out.Writes {
			s.Buffered(w)
			s.Written(w)
		}
		more = len(out.Writes) > 0
	}
}

// answer has some peers answer the poll that is open now.
func (s *scripted) answer(a Answer, peers ...uint64) {
	a.Nonce, a.Term = s.poll.Nonce, max(a.Term, s.poll.Raise)
	for _, peer := range peers {
		s.Receive(Message{From: peer, Answer: &a})
		s.settle()
	}
}

func (s *scripted) expectRaise(want uint64) {
	s.t.Helper()
	if s.poll.Raise != want {
		s.t.Fatalf("the open poll asks for term %d, not %d", s.poll.Raise, want)
	}
}

// grants asks for a vote or a pre-vote.
func (s *scripted) grants(kind pb.MessageType, term uint64, last Point) bool {
	s.sent = nil
	s.Receive(Message{From: 2, Raft: &pb.Message{
		Type: kind.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(term), LogTerm: new(last.Term), Index: new(last.Index),
	}})
	s.settle()
	return len(s.sent) == 1 && !s.sent[0].Raft.GetReject()
}

var peerLog = Point{Term: 7, Index: 40}

// pass answers all three rounds, from peers whose logs end at last.
func (s *scripted) pass(last Point) {
	for range 3 {
		s.answer(Answer{Start: 1, Term: 7, Last: last}, 2, 3, 4)
	}
}

func (s *scripted) recover() { s.pass(s.log.last()) }

// give answers the last request for entries with those of peerLog up to an index.
func (s *scripted) give(sourceLast Point, through uint64) {
	var request Message
	for _, m := range s.sent {
		if m.Poll != nil && m.Poll.After > 0 {
			request = m
		}
	}
	term, _ := s.log.Term(request.Poll.After)
	stretch := &pb.Message{Index: new(request.Poll.After), LogTerm: new(term)}
	for index := request.Poll.After + 1; index <= through; index++ {
		stretch.Entries = append(stretch.Entries, &pb.Entry{Term: new(peerLog.Term), Index: new(index)})
	}
	data, _ := proto.Marshal(stretch)
	s.Receive(Message{From: request.To, Answer: &Answer{Nonce: request.Poll.Nonce, Term: 9, Last: sourceLast, Stretch: data}})
	s.settle()
}

func TestGuardLevelsBeforeItFences(t *testing.T) {
	s, peer := newScripted(t), Answer{Start: 1, Term: 7, Last: peerLog}
	s.answer(peer, 2, 3)
	s.expectRaise(0) // A bare majority is not enough, since this node is in it.
	s.answer(Answer{Start: 1, Term: 11, Last: peerLog}, 4)
	s.expectRaise(11)
	s.answer(peer, 2, 3, 5)
	s.expectRaise(13)
	if s.grants(pb.MsgVote, 14, peerLog) {
		t.Fatal("it voted before the fence was answered")
	}
}

func TestFenceWaitsForABusyLeaderButNotForEver(t *testing.T) {
	idle := Answer{Start: 1, Term: 7, Last: peerLog}
	busy := Answer{Start: 1, Term: 7, Last: peerLog, Busy: true}
	for name, release := range map[string]func(*scripted){
		"it is done":      func(s *scripted) { s.answer(idle, 2) },
		"it falls silent": func(s *scripted) { s.now += restTicks + 1; s.answer(idle, 3) },
		"time is up":      func(s *scripted) { s.now += busyTicks; s.answer(busy, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			for range 3 {
				s.answer(busy, 2)
				s.answer(idle, 3, 4)
			}
			s.expectRaise(7)
			release(s)
			s.expectRaise(9)
		})
	}
}

func TestGuardIgnoresAnswersToEarlierPolls(t *testing.T) {
	s := newScripted(t)
	for _, peer := range []uint64{2, 3, 4, 5} {
		s.Receive(Message{From: peer, Answer: &Answer{Nonce: s.poll.Nonce + 2, Start: 1, Term: 7, Last: peerLog}})
	}
	s.settle()
	s.expectRaise(0)
}

func TestGuardCountsOnlySuspectsThatRanBeforeTheRound(t *testing.T) {
	s, peer := newScripted(t), Answer{Start: 1, Term: 7, Last: peerLog}
	suspect := Answer{Start: 5, Term: 7, Last: peerLog, Suspect: true}
	s.answer(peer, 2, 3, 4)
	s.answer(peer, 2, 3)
	s.answer(suspect, 4)
	s.answer(suspect, 4)
	s.answer(peer, 5)
	s.expectRaise(7) // 2 and 3 answered before 4 was known to have restarted.
	s.answer(peer, 2)
	s.expectRaise(7) // Two suspects call for all five.
	s.answer(peer, 3)
	s.expectRaise(9)
}

func TestNodeIsSilentUntilItHoldsTheFloor(t *testing.T) {
	s := newScripted(t)
	s.pass(peerLog)
	s.give(peerLog, 39)
	for _, kind := range []pb.MessageType{pb.MsgPreVote, pb.MsgVote, pb.MsgHeartbeat, pb.MsgApp} {
		s.Receive(Message{From: 2, Raft: &pb.Message{Type: kind.Enum(), From: new(uint64(2)), Term: new(uint64(8))}})
	}
	s.settle()
	if i := slices.IndexFunc(s.sent, func(m Message) bool { return m.Raft != nil }); i >= 0 || s.log.last().Index != 39 {
		t.Fatalf("at %+v it has sent %+v", s.log.last(), s.sent)
	}
	s.give(peerLog, 40)
	if s.grants(pb.MsgVote, 10, Point{Term: 7, Index: 39}) || !s.grants(pb.MsgVote, 10, peerLog) {
		t.Fatal("its vote did not follow the log that it copied")
	}
}

func TestNodeBehindTheFloorRefusesEvenACandidateThatHoldsIt(t *testing.T) {
	s := newScripted(t)
	s.pass(peerLog)
	if s.grants(pb.MsgPreVote, 10, peerLog) || s.grants(pb.MsgVote, 10, peerLog) {
		t.Fatal("it voted")
	}
}

func TestNothingIsCopiedFromALogBelowTheFloor(t *testing.T) {
	s := newScripted(t)
	s.pass(peerLog)
	if s.give(Point{Term: 7, Index: 39}, 39); s.log.last().Index != 1 {
		t.Fatalf("the log ends at %+v", s.log.last())
	}
}

func TestPreVoteIsGrantedFromTheTermBeforeIt(t *testing.T) {
	s := newScripted(t)
	s.recover()
	if !s.grants(pb.MsgPreVote, 20, peerLog) || s.log.hard.GetTerm() != 19 {
		t.Fatalf("the stored term is %d", s.log.hard.GetTerm())
	}
}

func TestLatePreVotesForAnEarlierTermAreNotCounted(t *testing.T) {
	s := following(t)
	s.Disconnected(2)
	for _, term := range []uint64{10, 12, 11} {
		s.settle()
		for _, peer := range []uint64{3, 4} {
			s.Receive(Message{From: peer, Raft: &pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: new(peer), Term: new(term)}})
		}
		if stands := s.has(pb.MsgVote); stands != (term == 11) {
			t.Fatalf("after pre-votes for term %d, standing in term 11 is %v", term, stands)
		}
	}
}

// receiveChange has the leader of term 10 send a change as entry 2.
func (s *scripted) receiveChange(kind pb.ConfChangeType, id uint64, members []Member, commit uint64) {
	entryType, data, _ := pb.MarshalConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(id), Context: mustJSON(members)})
	s.Receive(Message{From: 2, Raft: &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(2)), Term: new(uint64(10)), LogTerm: new(uint64(1)), Index: new(uint64(1)), Commit: new(commit),
		Entries: []*pb.Entry{{Term: new(uint64(10)), Index: new(uint64(2)), Type: entryType.Enum(), Data: data}},
	}})
	s.settle()
}

func TestAnswerNamesAMembershipThatIsCommittedButNotApplied(t *testing.T) {
	s := newScripted(t)
	s.recover()
	s.receiveChange(pb.ConfChangeRemoveNode, 5, s.log.head.Membership.Members[:4], 2)
	s.Receive(Message{From: 3, Poll: &Poll{Nonce: 1}})
	s.settle()
	if membership := s.sent[len(s.sent)-1].Answer.Membership; len(membership.Members) != 4 {
		t.Fatalf("it answered with %+v", membership)
	}
}
