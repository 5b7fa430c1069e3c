package core

import (
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// queueWrite turns Raft's request to store something into a Write. The
// responses that it carries, votes and acknowledgements, wait for Written.
func (n *Node) queueWrite(m *pb.Message, mustSync bool) {
	w := Write{Entries: m.GetEntries(), Sync: mustSync, responses: m.GetResponses(), queuedAt: n.now}
	if n.guard != nil {
		w.responses = slices.DeleteFunc(w.responses, func(m *pb.Message) bool { return m.GetTo() != n.cfg.ID })
	}
	for _, e := range w.Entries {
		w.bytes += len(e.GetData())
	}
	n.unwritten += w.bytes
	if m.GetTerm() != 0 {
		w.Hard = &pb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if !raft.IsEmptySnap(m.GetSnapshot()) {
		w.Install, w.Sync = new(Head), true
		must(json.Unmarshal(m.GetSnapshot().GetData(), w.Install))
		n.installed, n.pieces = w.Install.Applied.Index, assembler{}
		n.appended = w.Install.Applied
	}
	if len(w.Entries) > 0 {
		last := w.Entries[len(w.Entries)-1]
		n.appended = Point{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	n.out.Writes = append(n.out.Writes, w)
}

// Buffered reports that the store has taken a Write, which may not be durable yet.
//
// Entries that only extend the log join it now. So a replica applies what a majority
// has synced, without waiting for its own disk. It still acknowledges nothing before
// Written. Any other write waits its turn, and until then so do all behind it: when a vote is
// cast or a poll is answered, the log is just what the disk holds.
func (n *Node) Buffered(w Write) {
	n.unsynced.waiting = append(n.unsynced.waiting, w)
	n.joinExtensions()
}

// joinExtensions lets the first of the waiting writes join the log, for as long as they only extend it.
func (n *Node) joinExtensions() {
	for u := &n.unsynced; len(u.waiting) > 0 && n.guard == nil && n.log.isExtendedBy(u.waiting[0]); u.joined++ {
		n.join(u.next())
	}
}

// unsynced has the writes between Buffered and Written. Those that have joined the log come first.
type unsynced struct {
	joined  int
	waiting []Write
}

func (u *unsynced) next() Write {
	w := u.waiting[0]
	u.waiting[0], u.waiting = Write{}, u.waiting[1:] // Its entries may be large.
	return w
}

// join adds a write to the log, and tells Raft that it may be read from there.
func (n *Node) join(w Write) {
	n.log.record(w)
	for _, m := range w.responses {
		if m.GetType() == pb.MsgStorageAppendResp {
			n.step(m)
		}
	}
	if len(w.Entries) > 0 {
		n.commitByReceipts()
	}
}

// durable says that the log ends at a point, and is synced that far.
func (n *Node) durable(last Point) bool { return n.log.last() == last && n.synced >= last.Index }

// Written reports that a Write is stored.
func (n *Node) Written(w Write) {
	if n.unsynced.joined > 0 {
		n.unsynced.joined--
	} else {
		n.join(n.unsynced.next())
	}
	if len(w.Entries) > 0 {
		n.synced = w.Entries[len(w.Entries)-1].GetIndex()
	}
	if n.unwritten -= w.bytes; w.Sync && w.Install == nil && w.bytes < slowDiskBytes {
		n.aside.lastSync = n.now - w.queuedAt
		n.writeTicks = min(n.aside.lastSync, maxWriteTicks)
	}
	if w.Install != nil {
		n.reached, n.synced, n.fetching = w.Install.Applied, w.Install.Applied.Index, false
	}
	for _, m := range w.responses {
		if m.GetType() != pb.MsgStorageAppendResp {
			n.sendRaft(m)
		}
	}
	if n.guard != nil {
		if w.endsStretch || w.Install != nil {
			n.guard.copier.stored()
		}
		n.guard.catchUp()
	}
	for _, poll := range w.polls {
		n.answer(poll)
	}
	n.joinExtensions()
}

func (n *Node) queueSteps(entries []*pb.Entry) {
	for _, e := range entries {
		n.out.Steps = append(n.out.Steps, n.pieces.step(e))
	}
}

// Applied reports that a Step has been applied.
func (n *Node) Applied(s Step) {
	if s.Index > n.installed {
		n.reached = s.Point
		if s.Membership != nil {
			change, _ := decodeChange(s.entry)
			n.raft.ApplyConfChange(change)
			n.changeTerm = 0
		}
		if compact := n.log.applied(s); compact.Index > 0 {
			n.out.Writes = append(n.out.Writes, Write{Compact: compact})
		}
	}
	n.step(&pb.Message{
		Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(n.cfg.ID),
		Entries: []*pb.Entry{s.entry},
	})
}

// needsFetch says that a leader offers a state that is ahead of this node's.
func (n *Node) needsFetch(offer *pb.Message) bool {
	status := n.raft.BasicStatus()
	return offer.GetTerm() >= status.GetTerm() && offer.GetSnapshot().GetMetadata().GetIndex() > status.GetCommit()
}

func (n *Node) fetchFrom(peer uint64) {
	if !n.fetching {
		n.fetching, n.out.FetchFrom = true, peer
	}
}

// FetchFailed reports that the fetch came to nothing.
func (n *Node) FetchFailed() { n.fetching = false }

// fetched is a peer's state that waits to be installed.
type fetched struct {
	head     Head
	peerTerm uint64
}

// Fetched reports that a peer's state is ready to install. The peer's term must
// have been read after its state. No other fetch starts until this one has been
// installed or turned down.
func (n *Node) Fetched(head Head, peerTerm uint64) {
	n.fetched = &fetched{head, peerTerm}
	n.offerFetched()
}

// offerFetched gives Raft the state as if today's leader had sent it, so that
// an election does not waste a long transfer. That leader holds all that was
// committed up to its own term, so acknowledging the state to it is truthful.
// A guarded node acknowledges nothing, and so needs no leader.
func (n *Node) offerFetched() {
	status := n.raft.BasicStatus()
	following := status.RaftState == raft.StateFollower && status.Lead != raft.None && status.GetTerm() >= n.fetched.peerTerm
	if n.guard == nil && !following {
		return
	}
	head, before := n.fetched.head, n.installed
	offer := &pb.Message{Type: pb.MsgSnap.Enum(), Snapshot: snapshotAt(head.Applied, head.Membership)}
	offer.Snapshot.Data = mustJSON(head)
	switch {
	case head.Lineage != n.log.head.Lineage:
	case n.guard != nil:
		n.guard.copier.store(offer, n.guard.copier.source, head.Applied.Term)
	default:
		offer.From, offer.To, offer.Term = new(status.Lead), new(n.cfg.ID), new(status.GetTerm())
		n.step(offer)
		n.collect()
	}
	n.fetched, n.fetching = nil, n.installed != before
}

func mustJSON(v any) []byte {
	data, err := json.Marshal(v)
	must(err)
	return data
}
