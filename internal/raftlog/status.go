package raftlog

import (
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// publishedStatus is one published Status. It is immutable.
type publishedStatus struct {
	Status
	// leadership is nil unless this replica leads, and ends when it ceases to.
	leadership context.Context
	resign     context.CancelFunc
	// established says that the leader has applied all that earlier leaders committed.
	established bool
	// superseded is closed when the next status is published.
	superseded chan struct{}
}

// Status says what the replica knows of itself. It does not block.
func (l *Log) Status() Status { return l.published.Load().Status }

// Lead blocks until this replica leads, and has applied all that earlier leaders
// committed. The context that it returns ends with that term, or with ctx.
func (l *Log) Lead(ctx context.Context) (context.Context, error) { return l.awaitTerm(ctx, true) }

// Elected is Lead, a round trip sooner. The applied state may still be behind, so
// propose only commands that the machine refuses if they were made for an older state.
func (l *Log) Elected(ctx context.Context) (context.Context, error) {
	return l.awaitTerm(ctx, false)
}

func (l *Log) awaitTerm(ctx context.Context, established bool) (context.Context, error) {
	for ctx.Err() == nil {
		s := l.published.Load()
		if s.Phase == PhaseStopped {
			return nil, ErrStopped
		}
		if s.leadership != nil && s.leadership.Err() == nil && (s.established || !established) {
			term, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(s.leadership, cancel)
			context.AfterFunc(term, func() { stop() })
			return term, nil
		}
		select {
		case <-s.superseded:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// publish makes a status visible. Only the goroutine of Run calls it.
func (l *Log) publish(status Status, established bool) {
	old, leading := l.published.Load(), status.Serving && status.Leader == l.cfg.ID
	if established == old.established && status.equal(old.Status) {
		return
	}
	next := &publishedStatus{Status: status, established: established, superseded: make(chan struct{})}
	switch sameTerm := old.leadership != nil && status.Term == old.Term; {
	case leading && sameTerm:
		next.leadership, next.resign = old.leadership, old.resign
	case leading:
		next.leadership, next.resign = context.WithCancel(context.Background())
	}
	l.published.Store(next)
	if old.leadership != nil && old.leadership != next.leadership {
		old.resign()
	}
	close(old.superseded)
	if status.Phase != old.Phase || status.Leader != old.Leader && status.Leader != 0 {
		l.cfg.Logger.Info("the log's state changed", "phase", status.Phase, "leader", core.Index(status.Leader), "term", status.Term)
	}
}

func (s Status) equal(t Status) bool {
	return s.Phase == t.Phase && s.Leader == t.Leader && s.Term == t.Term && s.Vote == t.Vote && s.Applied == t.Applied &&
		s.Apart == t.Apart && s.Damaged == t.Damaged && s.Full == t.Full && slices.Equal(s.WaitingFor, t.WaitingFor) && slices.Equal(s.Members, t.Members)
}
