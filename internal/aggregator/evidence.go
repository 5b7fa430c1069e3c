package aggregator

import (
	"context"
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// nearest is how many aggregators, in a committee's order, its collectors link to while most are up.
const nearest = wire.Owners + 2

// mostQuestions bounds the calls for evidence that are out at once, since each takes a connection.
const mostQuestions = 128

var errHoldersAway = &client.Error{Code: http.StatusServiceUnavailable, Message: "the aggregators that may hold these reports do not answer"}

// Evidence implements api.Cluster. For a collector that told aggregators
// different things, it gives the strongest claim, since an alert may rest on that.
func (s *Server) Evidence(ctx context.Context, window int64, line uint32) ([]wire.Testimony, error) {
	head := s.store.Head()
	question := reports.Question{Key: reports.Key{Window: window}, Line: line}
	near, far := s.holders(head, window, line)
	if inCurrentEpoch(head, window) {
		question.Epoch = head.Current.Number
	} else if err := s.store.Summaries(window, window+1, false, func(summary wire.Summary) bool {
		question.Epoch = summary.Epoch
		return false
	}); err != nil || question.Epoch == 0 {
		return nil, err
	}
	joined, unanswered := s.verdicts(ctx, near, question, nil)
	if joined == nil || slices.ContainsFunc(joined, func(said wire.Testimony) bool { return said.Verdict == wire.Missing }) {
		var more int
		joined, more = s.verdicts(ctx, far, question, joined)
		unanswered += more
	}
	switch lost, err := s.mostlyLost(ctx, window, line, joined); {
	case (lost || joined == nil) && unanswered >= wire.Copies && window > head.Last-wire.EvidenceWindows:
		return nil, errHoldersAway
	case lost || err != nil:
		return nil, err
	}
	quarantined, err := s.store.QuarantinedIn(window)
	if err != nil {
		return nil, err
	}
	for seat, said := range joined {
		if quarantined(said.Collector) {
			joined[seat] = wire.Testimony{Collector: said.Collector, Verdict: wire.Quarantined}
		}
	}
	return joined, nil
}

// mostlyLost reports whether too few reports are left to have made what the window says of a line.
// The rest went with their owner's memory, and to call them missing would blame collectors that did report.
func (s *Server) mostlyLost(ctx context.Context, window int64, line uint32, joined []wire.Testimony) (lost bool, err error) {
	held := 0
	for _, said := range joined {
		if said.Verdict != wire.Missing {
			held++
		}
	}
	if held == 0 || held > len(joined)/2 {
		return false, nil
	}
	if _, err := s.store.Await(ctx, func(h *state.Head) bool { return h.Last >= window }); err != nil {
		return false, err
	}
	err = s.store.Sightings([]uint32{line}, window, window+1, func(seen state.Sighting) bool {
		lost = seen.Alert || !seen.Blind
		return false
	})
	return lost, err
}

func inCurrentEpoch(head *state.Head, window int64) bool {
	return head.Current != nil && max(head.Current.First, head.Oldest) <= window && window <= head.Latest
}

// holders returns the aggregators that a line's collectors most likely reported to in a window, and the rest.
func (s *Server) holders(head *state.Head, window int64, line uint32) (near, far []uint64) {
	if inCurrentEpoch(head, window) && len(head.Aggregators) > 0 {
		if committee, _, ok := head.Current.Position(line); ok {
			owners := slices.Clone(head.Owners(committee))
			if own := slices.Index(owners, s.id); 0 < own && own < wire.Owners { // It has their links too, and needs no call.
				owners[0], owners[own] = owners[own], owners[0]
			}
			cut := min(nearest, len(owners))
			return owners[:cut], owners[cut:]
		}
	}
	return idsOf(s.everyone()), nil
}

// verdicts adds what some aggregators were told to the testimonies so far, if any. It counts those that do not answer.
func (s *Server) verdicts(ctx context.Context, ids []uint64, question reports.Question, joined []wire.Testimony) (_ []wire.Testimony, unanswered int) {
	weight := min(int64(len(ids)), mostQuestions)
	if s.questions.Acquire(ctx, weight) != nil {
		return joined, len(ids)
	}
	defer s.questions.Release(weight)
	ctx, cancel := context.WithTimeout(ctx, pulse/2)
	defer cancel()
	for _, answer := range reports.VerdictsCall.CallAll(ctx, s.mesh, ids, question) {
		if answer.Err != nil {
			unanswered++
		}
		if joined == nil {
			joined = answer.Reply
		}
		for seat, said := range answer.Reply {
			if joined[seat].Verdict == wire.Missing || said.P > joined[seat].P {
				joined[seat] = said
			}
		}
	}
	return joined, unanswered
}
