package aggregator

import "github.com/quorvet/quorvet/internal/aggregator/handover"

func (s *Server) wireHandovers() {
	exchange := handover.New(handover.Config{Store: s.store, Reports: s.reports, ID: s.id, Submit: s.Submit, Yield: s.yield, Logger: s.Logger})
	s.ingest.Handovers = exchange
	s.chores = append(s.chores, exchange.Run)
}
