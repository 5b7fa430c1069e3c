package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader that is cut off from some voters may need a stalling disk for every commit, while
// a majority with good disks reach each other. Its heartbeats would keep that majority from forming.
// So a follower that hears a candidate while commits stall tries a pre-vote, which fails unless there is one.

const (
	// stallTicks is how long an entry may be stored here and not committed.
	stallTicks = 100
	// shunTicks is how long the leader then goes unheard. It is too short to make the leader step down.
	shunTicks = 30
)

// stall is a follower's watch on its leader's commits. It bears on no safety: to shun a message is to lose it.
type stall struct {
	// entry was stored here at the tick since, or earlier. Its term is the leader's.
	entry Point
	since int
	// leader is shunned before the tick until.
	leader uint64
	until  int
}

// watchStall is called for each pre-vote, which shows that some voter has no leader.
func (n *Node) watchStall() {
	s, status := &n.stall, n.raft.BasicStatus()
	switch {
	case status.RaftState != raft.StateFollower || status.Lead == raft.None:
	case s.entry.Term != status.GetTerm() || s.entry.Index <= status.GetCommit():
		*s = stall{entry: Point{Term: status.GetTerm(), Index: n.synced}, since: n.now}
	case n.now-s.since >= stallTicks:
		s.since, s.leader, s.until = n.now, status.Lead, n.now+shunTicks
		n.giveUpOnLeader()
	}
}

// shuns says that a message would end that pre-vote before its answers can come.
func (n *Node) shuns(m *pb.Message) bool {
	return n.now < n.stall.until && m.GetFrom() == n.stall.leader && m.GetTerm() == n.stall.entry.Term
}
