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

const keepCall peer.Method[keeping, keeping] = "keep"

type keeping struct{ peer.Small }

const keepWait = time.Second

func (s *Server) wireKeeping() {
	keepCall.Serve(s.mesh, func(ctx context.Context, _ keeping) (keeping, error) { return keeping{}, s.raftLog.Keep(ctx) })
	s.chores = append(s.chores, func(ctx context.Context) {
		for clock.Tick(ctx, pulse) == nil {
			s.keepOn(ctx, true)
		}
	})
}

// Keep implements api.Cluster.
func (s *Server) Keep(ctx context.Context) { s.keepOn(context.WithoutCancel(ctx), false) }

// keepOn asks the slow voters, or the others, and notes which they now are.
func (s *Server) keepOn(ctx context.Context, slow bool) {
	var voters []uint64
	for _, m := range s.raftLog.Status().Members {
		if _, was := s.contact.slow.Load(m.ID); m.Voter && was == slow {
			voters = append(voters, m.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, keepWait)
	defer cancel()
	for _, answer := range keepCall.CallAll(ctx, s.mesh, voters, keeping{}) {
		if errors.Is(answer.Err, context.DeadlineExceeded) {
			s.contact.slow.Store(answer.ID, true)
		} else {
			s.contact.slow.Delete(answer.ID)
		}
	}
}
