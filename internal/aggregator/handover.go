package aggregator

import (
	"context"

	"github.com/quorvet/quorvet/internal/aggregator/handover"
)

func (s *Server) wireHandovers() {
	exchange := handover.New(handover.Config{Store: s.store, Reports: s.reports, ID: s.id, Submit: s.Submit, Yield: s.yield, Logger: s.Logger})
	s.ingest.Handovers = exchange
	handover.LastReportsCall.Serve(s.mesh, exchange.Lend)
	s.chores = append(s.chores, exchange.Run, func(ctx context.Context) { exchange.Borrow(ctx, s.mesh) })
}
