package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Receipt tells every member what a voter tells the leader of Term: that it has
// stored that leader's log up to Index. A follower that counts a majority of them
// knows of a commit as soon as the leader does, and not one trip later.
//
// A reader may then see an entry that the leader does not know to be committed,
// so a leader makes barriers wait for all of its log.
type Receipt struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// SetThrifty says that no urgent work waits for commits. The node then sends no receipts and no spares, which are most of a commit's messages.
func (n *Node) SetThrifty(thrifty bool) { n.thrifty = thrifty }

// acknowledged takes an acknowledgement that this node sends, to the leader or to itself.
func (n *Node) acknowledged(m *pb.Message) {
	receipt := Receipt{Term: m.GetTerm(), Index: m.GetIndex()}
	if m.GetReject() || receipt.Index == 0 || !n.countReceipt(n.cfg.ID, receipt) {
		return
	}
	membership := n.log.head.Membership
	if self, _ := membership.Member(n.cfg.ID); !self.Voter || n.thrifty {
		return
	}
	for _, member := range membership.Members {
		if member.ID != n.cfg.ID && member.ID != m.GetTo() {
			n.send(Message{To: member.ID, Receipt: &receipt})
		}
	}
}

// countReceipt reports whether a receipt is news, and commits what it proves.
func (n *Node) countReceipt(from uint64, r Receipt) bool {
	if !Point(n.receipts[from]).Before(Point(r)) {
		return false
	}
	n.receipts[from] = r
	n.commitByReceipts()
	return true
}

func (n *Node) commitByReceipts() {
	status := n.raft.BasicStatus()
	if status.RaftState != raft.StateFollower || status.Lead == raft.None {
		return
	}
	if index := n.provenCommit(status.GetTerm()); index > status.GetCommit() {
		n.step(&pb.Message{
			Type: pb.MsgHeartbeat.Enum(), From: new(status.Lead), To: new(n.cfg.ID), Term: new(status.GetTerm()), Commit: new(index),
		})
	}
}

// provenCommit returns the last entry of a term that this node holds and a majority has
// stored, or 0. Past a change of members, only the leader knows what a majority is.
func (n *Node) provenCommit(term uint64) uint64 {
	stored := func(id uint64) uint64 {
		if r := n.receipts[id]; r.Term == term {
			return r.Index
		}
		return 0
	}
	membership := n.log.head.Membership
	indexes := membership.Voters()
	if len(indexes) == 0 {
		return 0
	}
	for i, id := range indexes {
		indexes[i] = stored(id)
	}
	slices.Sort(indexes)
	index := min(indexes[len(indexes)-membership.majority()], n.log.last().Index)
	if entryTerm, err := n.log.Term(index); err != nil || entryTerm != term || len(n.log.changes(index)) > 0 {
		return 0
	}
	return index
}

// sendBehindProbes sends a new leader's first commands at once. Raft would wait a round
// trip, to hear whether each peer's log fits. One that does not refuses these too.
func (n *Node) sendBehindProbes(entries []*pb.Entry) {
	size := 0
	for _, e := range entries {
		size += len(e.GetData())
	}
	if size == 0 || size > n.cfg.PieceBytes || !n.leads() || n.established() || entries[0].GetIndex() != n.appended.Index+1 {
		return
	}
	status := n.raft.Status()
	for _, member := range n.log.head.Membership.Members {
		if member.ID != n.cfg.ID && status.Progress[member.ID].State == tracker.StateProbe {
			n.sendRaft(&pb.Message{
				Type: pb.MsgApp.Enum(), From: new(n.cfg.ID), To: new(member.ID), Term: new(status.GetTerm()),
				LogTerm: new(n.appended.Term), Index: new(n.appended.Index), Commit: new(status.GetCommit()), Entries: entries,
			})
		}
	}
}

// spareBytes is the most that entries may hold and be sent twice.
const spareBytes = 32 << 10

func entryBytes(m *pb.Message) (size int) {
	const perEntry = 16
	for _, e := range m.GetEntries() {
		size += perEntry + len(e.GetData())
	}
	return size
}

// lightenProbe takes the entries off a large probe that has been sent before. Raft repeats a probe
// whenever a heartbeat is answered, and a lagging peer would have to read every copy before it got any further.
func (n *Node) lightenProbe(m *pb.Message) {
	if m.GetType() != pb.MsgApp || entryBytes(m) <= spareBytes || n.raft.Status().Progress[m.GetTo()].State != tracker.StateProbe {
		return
	}
	if probe := (Point{Term: m.GetTerm(), Index: m.GetIndex()}); n.probed[m.GetTo()] == probe {
		m.Entries = nil
	} else {
		n.probed[m.GetTo()] = probe
	}
}

// sendSpare repeats small entries on the connection for heartbeats. TCP takes
// over 200 ms to replace a lost packet that no other follows.
func (n *Node) sendSpare(m *pb.Message) {
	if size := entryBytes(m); size > 0 && size <= spareBytes && !n.thrifty {
		n.send(Message{To: m.GetTo(), Raft: &pb.Message{
			Type: m.Type, From: m.From, To: m.To, Term: m.Term,
			LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit, Entries: m.Entries, Context: []byte("spare"),
		}})
	}
}

func isSpare(m *pb.Message) bool { return m.GetType() == pb.MsgApp && len(m.GetContext()) > 0 }

// overtook says that a spare has come before larger entries. Raft would take it for a sign that those were lost.
func (n *Node) overtook(m *pb.Message) bool {
	if !isSpare(m) {
		return false
	}
	n.collect()
	return m.GetIndex() > n.appended.Index
}
