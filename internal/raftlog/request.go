package raftlog

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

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
	// single says that it is one command, so that nothing of it is committed if its last entry is not.
	single bool
	// deposed is when its term was seen to have ended.
	deposed time.Time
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

func (r *replica) propose(ctx context.Context, id uint64, single bool, add func(n *core.Node, id uint64) error) ([]byte, error) {
	return r.request(ctx, func(reply chan<- outcome) {
		if err := add(r.node, id); err != nil {
			reply <- outcome{err: err}
			return
		}
		r.proposals[id] = proposal{term: r.node.Status().Term, reply: reply, single: single}
	})
}

// applied runs on the goroutine that owns the node.
func (r *replica) applied(step core.Step, o outcome) {
	r.node.Applied(step)
	r.appliedTerm = step.Term
	if p, ok := r.proposals[step.Proposal]; ok {
		p.outcome = &o
		r.proposals[step.Proposal] = p
	}
}

// settleTime is how long a deposed leader waits to hear from the next what became of its proposals.
const settleTime = 2 * time.Second

// answerProposals answers those that have been applied, those that never can be, and those that waited too long to know.
func (r *replica) answerProposals(status core.Status) {
	for id, p := range r.proposals {
		switch {
		case p.outcome != nil:
		case p.term < r.appliedTerm && p.single:
			p.outcome = &outcome{err: ErrNotLeader}
		case p.term < r.appliedTerm, !p.deposed.IsZero() && time.Since(p.deposed) > settleTime:
			p.outcome = &outcome{err: ErrOutcomeUnknown}
		case p.deposed.IsZero() && (p.term != status.Term || status.Leader != r.raftLog.cfg.ID):
			p.deposed = time.Now()
			r.proposals[id] = p
		}
		if p.outcome != nil {
			p.reply <- *p.outcome
			delete(r.proposals, id)
		}
	}
}

// installed runs on the goroutine that owns the node, before any later entry is applied. The state may hold any proposal, unseen.
func (r *replica) installed() {
	for id, p := range r.proposals {
		p.outcome = cmp.Or(p.outcome, &outcome{err: ErrOutcomeUnknown})
		r.proposals[id] = p
	}
}
