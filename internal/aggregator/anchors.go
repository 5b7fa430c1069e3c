package aggregator

import "github.com/quorvet/quorvet/internal/aggregator/anchors"

func (s *Server) wireAnchors() {
	exchange := anchors.New(anchors.Config{Store: s.store, Submit: s.Submit, Yield: s.yield, Logger: s.Logger})
	s.ingest.Anchors = exchange
	s.chores = append(s.chores, exchange.Run)
	s.wireFeeds(exchange)
}
