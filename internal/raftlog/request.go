package raftlog

import (
	"context"
	"math/rand/v2"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// outcome is the answer to a call. Its channel has room for it.
type outcome struct {
	result []byte
	err    error
}

// proposal is a call that waits for its entry to be applied.
type proposal struct {
	term  uint64
	reply chan<- outcome
	// outcome is held until Status shows the entry as applied.
	outcome *outcome
}

// barrier is a call that waits for the node to pass a barrier.
type barrier struct {
	ctx    context.Context
	number uint64
	reply  chan<- outcome
}

// request runs begin on the goroutine that owns the node, and waits for the reply.
func (r *replica) request(ctx context.Context, begin func(reply chan<- outcome)) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	reply := make(chan outcome, 1)
	for events := r.events; ; events = nil {
		select {
		case events <- func() { begin(reply) }:
		case o := <-reply:
			return o.result, o.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-r.life.Done():
			return nil, r.gone()
		}
	}
}

func newProposalID() uint64 { return rand.Uint64() | 1 }

func (r *replica) propose(ctx context.Context, id uint64, add func(n *core.Node, id uint64) error) ([]byte, error) {
	return r.request(ctx, func(reply chan<- outcome) {
		if err := add(r.node, id); err != nil {
			reply <- outcome{err: err}
			return
		}
		r.proposals[id] = proposal{term: r.node.Status().Term, reply: reply}
	})
}

// applied runs on the goroutine that owns the node.
func (r *replica) applied(step core.Step, o outcome) {
	r.node.Applied(step)
	if p, ok := r.proposals[step.Proposal]; ok {
		p.outcome = &o
		r.proposals[step.Proposal] = p
	}
}
