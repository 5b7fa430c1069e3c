package aggregator

import (
	"context"
	"errors"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// recordWait is the longest that an act waits for its event. A backup must not depend on a log that can still commit.
	recordWait = 2 * time.Second
	// maxUnrecorded bounds the acts that wait for a majority.
	maxUnrecorded = 1024
)

// Record implements api.Cluster.
func (s *Server) Record(ctx context.Context, act state.Act) {
	s.Logger.Info("an operator's act", "operator", act.By, "act", act.Text)
	if s.record(ctx, act) == nil {
		return
	}
	select {
	case s.unrecorded <- act:
	default:
		s.Logger.Error("too many acts wait for a majority, so this one gets no event", "operator", act.By, "act", act.Text)
	}
}

func (s *Server) record(ctx context.Context, act state.Act) error {
	if !s.Serving() {
		return errors.New("this aggregator is recovering")
	}
	ctx, cancel := context.WithTimeout(ctx, recordWait)
	defer cancel()
	_, err := s.Submit(ctx, state.NewRecorded(act))
	return err
}

// recordLater commits the acts that found no majority, until ctx ends.
func (s *Server) recordLater(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case act := <-s.unrecorded:
			// The barrier keeps attempts from piling up in the log of a leader that has lost its majority.
			for s.Barrier(ctx) != nil || s.record(ctx, act) != nil {
				if clock.Sleep(ctx, recordWait) != nil {
					return
				}
			}
		}
	}
}
