package aggregator

import (
	"cmp"
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

func (s *Server) wireIncidents() {
	policy := incident.DefaultPolicy()
	policy.PageLines = cmp.Or(s.PageLines, policy.PageLines)
	runner := &incidents.Runner{
		Store: s.store, Commit: s.commit, Evidence: s.Evidence, Why: s.why, WhyBlind: s.whyBlind, Holds: incidents.NewHolds(), Yield: s.yield,
		Reasons: s.allReasons, WhyPlace: s.whyPlace, Cause: s.cause, WasOff: s.wasOff, Now: s.Now, Policy: policy, Logger: s.Logger,
	}
	s.duties = append(s.duties, duty{"tracking incidents", runner.Run})
	s.wireSuspects()
	s.wireAlertmanagers(runner.Holds)
}

// whyBlind returns why a majority of a line's collectors have no verdict on it now, if they say.
func (s *Server) whyBlind(ctx context.Context, line uint32) wire.Reason {
	head := s.store.Head()
	near, _ := s.holders(head, head.Latest, line)
	q := s.question(head.Latest, line, nil)
	q.Window = wire.Now
	return s.reasons.Ask(ctx, near, q)
}

// whyPlace returns why a majority of a line's collectors found its port or node worse, in one of the newest windows.
func (s *Server) whyPlace(ctx context.Context, window int64, line uint32, level placement.Level) wire.Reason {
	head := s.store.Head()
	inventory := head.EpochFor(window).Inventory
	if int(line) >= inventory.Len() {
		return wire.Reason{}
	}
	group, named := inventory.Group(line, level)
	if !named {
		return wire.Reason{}
	}
	near, _ := s.holders(head, window, line)
	q, place := s.question(window, line, nil), inventory.GroupPlace(level, group)
	q.Line = wire.PlaceSubject(fdr.KeyOf(place.Region, place.Node, place.Port))
	return s.reasons.Ask(ctx, near, q)
}

// cause returns what a majority of a line's collectors give as the cause and the reason of its alert in one of the newest windows.
func (s *Server) cause(ctx context.Context, window int64, line uint32) (wire.Cause, wire.Reason) {
	near, _ := s.holders(s.store.Head(), window, line)
	return s.reasons.AskForCause(ctx, near, s.question(window, line, nil))
}

// wasOff reports whether a majority of a line's collectors say that it had lost its power by an earlier window.
func (s *Server) wasOff(ctx context.Context, window int64, line uint32) bool {
	near, _ := s.holders(s.store.Head(), window, line)
	q := s.question(window, line, nil)
	q.Line = wire.PowerSubject + q.Line
	return s.reasons.Ask(ctx, near, q).Metric == wire.NoPower
}

// allReasons returns every reason that a majority of a line's collectors give for one of the newest windows.
func (s *Server) allReasons(ctx context.Context, window int64, line uint32) []wire.Reason {
	if s.yield(ctx) != nil {
		return nil
	}
	near, _ := s.holders(s.store.Head(), window, line)
	return s.reasons.AskForAll(ctx, near, s.question(window, line, nil))
}

// yield waits while a window is being gathered, for at most its lull.
func (s *Server) yield(ctx context.Context) error {
	for s.ingest.Gathering() && clock.Sleep(ctx, 10*time.Millisecond) == nil {
	}
	return ctx.Err()
}
