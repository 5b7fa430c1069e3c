package aggregator

import (
	"context"
	"io"

	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const readinessCall peer.Method[uint64, []admin.Readiness] = "readiness"

// administration implements api.Admin.
type administration struct {
	*admin.Planner
	server *Server
}

func (s *Server) wireAdmin() {
	s.admin.Planner, s.admin.server = admin.New(s.store, s, s.Logger), s
	s.duties = append(s.duties, duty{"carrying changes through", s.admin.Run}, duty{"storing checkpoints of the inventory", s.admin.Checkpoint},
		duty{"marking shared addresses", s.admin.MarkSharing})
	s.chores = append(s.chores, s.indexNames)
	s.wireMembers()
}

// indexNames spares the first edit of an address the wait for that index. A cluster with no facts is seldom edited.
func (s *Server) indexNames(ctx context.Context) {
	yield := func() error {
		if s.raftLog.Status().Leader == 0 { // No set can be made, so the cores are free.
			return ctx.Err()
		}
		return s.yield(ctx)
	}
	for err := ctx.Err(); err == nil; err = clock.Tick(ctx, pulse) {
		if head := s.store.Head(); head.Current != nil && !head.Facts.Empty() {
			_ = head.Current.Inventory.IndexNames(yield) // It fails only as ctx ends.
		}
	}
}

func (s *node) readiness(_ context.Context, epoch uint64) ([]admin.Readiness, error) {
	head := s.store.Head()
	if head.Current == nil {
		return nil, nil
	}
	return s.warmupReports.List(head, s.reports.Heard(head.Current), epoch), nil
}

// Readiness implements admin.Cluster.
func (s *Server) Readiness(ctx context.Context, epoch uint64) (all []admin.Readiness) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for _, answer := range readinessCall.CallAll(ctx, s.mesh, idsOf(s.everyone()), epoch) {
		all = append(all, answer.Reply...)
	}
	return all
}

// Backup implements api.Admin.
func (a *administration) Backup(ctx context.Context, w io.Writer) error {
	return a.server.raftLog.Backup(ctx, w)
}
