package aggregator

import (
	"context"
	"errors"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Nobody can recompute an operator's change. So it is answered only when any one voter could give a backup with it.
// Most voters hold it in any case, so one that has been too slow is not waited for until it is quick again.

// keepCall takes the index that Log.Keep does.
const keepCall peer.Method[uint64, keeping] = "keep"

type keeping struct{}

const keepWait = time.Second

func (s *Server) wireKeeping() {
	keepCall.Serve(s.mesh, func(ctx context.Context, index uint64) (keeping, error) { return keeping{}, s.raftLog.Keep(ctx, index) })
	s.chores = append(s.chores, func(ctx context.Context) {
		for clock.Tick(ctx, pulse) == nil {
			s.keepOn(ctx, true, 0)
		}
	})
}

// Keep implements api.Cluster.
func (s *Server) Keep(ctx context.Context) {
	ctx = context.WithoutCancel(ctx)
	s.keepOn(ctx, false, s.committedIndex(ctx))
}

// committedIndex spares each voter a barrier of its own. It returns 0 if this replica is slow, which must not count against the others.
func (s *Server) committedIndex(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, keepWait/4)
	defer cancel()
	if s.Barrier(ctx) != nil {
		return 0
	}
	return s.raftLog.Status().Applied
}

// keepOn asks the slow voters, or the others, and notes which they now are.
func (s *Server) keepOn(ctx context.Context, slow bool, index uint64) {
	var voters []uint64
	for _, m := range s.raftLog.Status().Members {
		if _, was := s.contact.slow.Load(m.ID); m.Voter && was == slow {
			voters = append(voters, m.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, keepWait)
	defer cancel()
	for _, answer := range keepCall.CallAll(ctx, s.mesh, voters, index) {
		if errors.Is(answer.Err, context.DeadlineExceeded) {
			s.contact.slow.Store(answer.ID, true)
		} else {
			s.contact.slow.Delete(answer.ID)
		}
	}
}
