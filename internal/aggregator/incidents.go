package aggregator

import (
	"cmp"
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/reason"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func (s *Server) wireIncidents() {
	policy := incident.DefaultPolicy()
	policy.PageLines = cmp.Or(s.PageLines, policy.PageLines)
	runner := &incidents.Runner{
		Store: s.store, Commit: s.commit, CommitAll: s.commitAll, Evidence: s.Evidence, Why: s.why, WhyBlind: s.whyBlind, Holds: incidents.NewHolds(), Yield: s.yield,
		Reasons: s.allReasons, WhyPlace: s.whyPlace, Repaired: s.repaired, Cause: s.cause, WasOff: s.wasOff, Poll: s.poll,
		Now: s.Now, Policy: policy, Logger: s.Logger,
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
func (s *Server) whyPlace(ctx context.Context, window int64, line uint32, level topology.Level) wire.Reason {
	near, q, named := s.placeQuestion(window, line, level)
	if !named {
		return wire.Reason{}
	}
	return s.reasons.Ask(ctx, near, q)
}

// repaired reports whether a majority of a line's present collectors vouch that its port or node is well again, after a ticket of some window.
func (s *Server) repaired(ctx context.Context, onset int64, line uint32, level topology.Level) bool {
	near, q, named := s.placeQuestion(s.store.Head().Latest, line, level)
	q.Window, q.Line = onset, wire.RepairSubject+q.Line
	return !named || s.reasons.AskInTurn(ctx, near, q).Metric == wire.Repaired
}

// placeQuestion returns one about a line's port or node, if it has one, and the aggregators through which to put it.
func (s *Server) placeQuestion(window int64, line uint32, level topology.Level) (near []uint64, q reason.Question, named bool) {
	head := s.store.Head()
	inventory := head.EpochFor(window).Inventory
	if int(line) >= inventory.Len() {
		return nil, q, false
	}
	group, named := inventory.Group(line, level)
	if !named {
		return nil, q, false
	}
	near, _ = s.holders(head, window, line)
	q, place := s.question(window, line, nil), inventory.GroupPlace(level, group)
	q.Line = wire.PlaceSubject(fdr.KeyOf(place.Region, place.Node, place.Port))
	return near, q, true
}

// pageQuestion returns one on whose answer a page depends. The collectors have until ctx ends.
func (s *Server) pageQuestion(ctx context.Context, window int64, line uint32) reason.Question {
	q := s.question(window, line, nil)
	if deadline, has := ctx.Deadline(); has {
		q.Patience = time.Until(deadline)
	}
	return q
}

// cause returns what a majority of a line's collectors give as the cause and the reason of its alert in one of the newest windows.
func (s *Server) cause(ctx context.Context, window int64, line uint32) (wire.Cause, wire.Reason) {
	near, _ := s.holders(s.store.Head(), window, line)
	return s.reasons.AskForCause(ctx, near, s.pageQuestion(ctx, window, line))
}

// poll returns the time between a line's polls if a majority of its collectors watch it now, or else 0.
func (s *Server) poll(ctx context.Context, line uint32) time.Duration {
	head := s.store.Head()
	near, _ := s.holders(head, head.Latest, line)
	q := s.pageQuestion(ctx, head.Latest, line)
	q.Line = wire.PollSubject + q.Line
	if reason := s.reasons.Ask(ctx, near, q); reason.Metric == wire.Polled {
		return time.Duration(reason.Value * float64(time.Second))
	}
	return 0
}

// wasOff reports whether a majority of a line's collectors say that it had lost its power by an earlier window.
func (s *Server) wasOff(ctx context.Context, window int64, line uint32) bool {
	near, _ := s.holders(s.store.Head(), window, line)
	q := s.pageQuestion(ctx, window, line)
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
