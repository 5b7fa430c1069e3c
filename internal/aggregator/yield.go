package aggregator

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// yield waits while a set has the right of way. That is for seconds at most.
func (s *Server) yield(ctx context.Context) error {
	for s.setHasTheWay() && clock.Sleep(ctx, 10*time.Millisecond) == nil {
	}
	return ctx.Err()
}

func (s *Server) setHasTheWay() bool {
	now, resumed := s.Now(), time.Time{}
	if uptime := s.quorumUptime(); uptime > 0 {
		resumed = now.Add(-uptime)
	}
	return window.HasTheWay(s.store.Head(), now, resumed)
}
