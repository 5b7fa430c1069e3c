package aggregator

import (
	"context"
	"io"

	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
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
	s.wireMembers()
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
