package core

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// barriers are numbered from 1. The answer to one serves all before it, since
// it was asked for after them, so a single read index covers any number.
type barriers struct {
	issued, asked, answered, done uint64
	// askedAt and askedOf are the tick of the last request, and the leader then.
	askedAt int
	askedOf uint64
	// waiting holds the answers whose entries are not applied yet.
	waiting []barrierAnswer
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

func (n *Node) askBarrier() {
	b := &n.barriers
	if b.answered == b.issued {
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
	return !n.leads() || n.established() || len(n.log.head.Roster.Voters()) > 1
}

func (b *barriers) learn(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != 16 || binary.BigEndian.Uint64(state.RequestCtx) != b.start {
			continue
		}
		if barrier := binary.BigEndian.Uint64(state.RequestCtx[8:]); barrier > b.answered {
			b.answered = barrier
			b.waiting = append(b.waiting, barrierAnswer{barrier, state.Index})
		}
	}
}

// passed returns the latest barrier whose entries have been applied.
func (b *barriers) passed(applied uint64) uint64 {
	for len(b.waiting) > 0 && b.waiting[0].index <= applied {
		b.done, b.waiting = b.waiting[0].barrier, b.waiting[1:]
	}
	return b.done
}
