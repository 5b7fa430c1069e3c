package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// barriers are numbered from 1. The answer to one serves all before it, since
// it was asked for after them, so a single read index covers any number.
type barriers struct {
	issued, asked, done uint64
	// askedAt and askedOf are the tick of the last request, and the leader then.
	askedAt int
	askedOf uint64
	// waiting holds the answers whose entries are not applied yet.
	waiting []barrierAnswer
	// proposed ends a leader's log, and is 0 on others. Followers may know that
	// much to be committed before the leader does: see Receipt.
	proposed uint64
	// start is in every request, so that an answer to an earlier run is not taken.
	start uint64
}

type barrierAnswer struct{ barrier, index uint64 }

const barrierRetryTicks = 10

// Barrier returns a number that Status.Barrier reaches once the node has
// applied all that was committed before this call.
func (n *Node) Barrier() uint64 {
	n.barriers.start = n.start
	n.barriers.issued++
	return n.barriers.issued
}

// askBarrier asks again until the barrier is passed, since a leader that fails can leave an answer's entries uncommitted.
func (n *Node) askBarrier() {
	b := &n.barriers
	if b.done == b.issued {
		return
	}
	leader := n.raft.BasicStatus().Lead
	due := b.asked < b.issued || b.askedOf != leader || n.now-b.askedAt >= barrierRetryTicks
	if leader == raft.None || !due || !n.mayReadIndex() {
		return
	}
	b.asked, b.askedAt, b.askedOf = b.issued, n.now, leader
	n.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, b.start), b.issued))
}

// mayReadIndex covers a gap in Raft: a sole voter answers from its commit index
// as soon as it leads, when that may be behind what it applied before a restart.
func (n *Node) mayReadIndex() bool {
	return !n.leads() || n.established() || len(n.log.head.Membership.Voters()) > 1
}

func (b *barriers) learn(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != 16 || binary.BigEndian.Uint64(state.RequestCtx) != b.start {
			continue
		}
		b.waiting = append(b.waiting, barrierAnswer{binary.BigEndian.Uint64(state.RequestCtx[8:]), max(state.Index, b.proposed)})
	}
}

// cover extends an answer to a follower's barrier over all that the leader has proposed.
func (b *barriers) cover(m *pb.Message) {
	if m.GetType() == pb.MsgReadIndexResp {
		m.Index = new(max(m.GetIndex(), b.proposed))
	}
}

// pass moves past the barriers whose entries have been applied.
func (b *barriers) pass(applied uint64) {
	for _, answer := range b.waiting {
		if answer.index <= applied {
			b.done = max(b.done, answer.barrier)
		}
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(answer barrierAnswer) bool { return answer.barrier <= b.done })
}
