package raftlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

const changeRetry = 20 * time.Millisecond

// AddMember adds a learner, or changes a member's address. If m is a voter it
// goes on to Promote, and so waits until the new member is up. Like Promote and
// RemoveMember it works only on the leader, and is safe to repeat.
func (l *Log) AddMember(ctx context.Context, m Member) error {
	if m.ID == 0 || m.Address == "" {
		return errors.New("a member needs an id above 0 and an address")
	}
	err := l.change(ctx, func(n *core.Node, proposal uint64) error { return n.Add(proposal, m.ID, m.Address) })
	if err != nil || !m.Voter {
		return err
	}
	return l.Promote(ctx, m.ID)
}

// Promote waits until a learner has caught up, and makes it a voter.
func (l *Log) Promote(ctx context.Context, id uint64) error {
	return l.change(ctx, func(n *core.Node, proposal uint64) error { return n.Promote(proposal, id) })
}

// RemoveMember removes a member, unless too few live voters would be left. A
// leader that is asked to remove itself hands over and returns ErrNotLeader.
func (l *Log) RemoveMember(ctx context.Context, id uint64) error {
	return l.change(ctx, func(n *core.Node, proposal uint64) error { return n.Remove(proposal, id) })
}

// change confirms a change even if it had been made before, since that call may have failed in between.
func (l *Log) change(ctx context.Context, propose func(*core.Node, uint64) error) error {
	if err := l.commitChange(ctx, propose); err != nil {
		return err
	}
	return l.commitChange(ctx, (*core.Node).Confirm)
}

func (l *Log) commitChange(ctx context.Context, propose func(*core.Node, uint64) error) error {
	for {
		_, err := l.replica.Load().propose(ctx, newProposalID(), true, propose)
		if errors.Is(err, core.ErrNoChange) {
			return nil
		}
		if !errors.Is(err, core.ErrNotYet) {
			return err
		}
		select {
		case <-time.After(changeRetry):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}
