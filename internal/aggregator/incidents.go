package aggregator

import (
	"context"
	"errors"

	"github.com/quorvet/quorvet/internal/suspect"
)

func (s *Server) wireIncidents() {}

// Suspects implements api.Cluster.
func (s *Server) Suspects(context.Context) ([]suspect.Finding, error) {
	return nil, errors.ErrUnsupported
}
