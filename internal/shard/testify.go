package shard

import (
	"context"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// TestifyCall asks an aggregator what it was told of a line.
const TestifyCall peer.Method[Question, Answers] = "testify"

// Question asks what a line's collectors said in a recent window.
type Question struct {
	Key
	Line uint32
}

// Answers has a testimony for each seat. It is empty if none of the committee's reports are here.
type Answers []wire.Testimony

// Testify implements TestifyCall.
func (s *Shard) Testify(_ context.Context, q Question) (Answers, error) {
	term := s.term(q.Key)
	if term == nil {
		return nil, nil
	}
	committee, position, ok := term.Position(q.Line)
	if !ok {
		return nil, nil
	}
	var answers Answers
	err := s.review(q.Key, term, committee, func(reports []*evidence.Report) {
		for seat, report := range reports {
			answer := testimony(report, position, term.Merger.Cut())
			answer.Collector = term.Committees[committee].Members[seat]
			answers = append(answers, answer)
		}
	})
	return answers, err
}

func testimony(report *evidence.Report, position uint32, cut evidence.P) wire.Testimony {
	if report == nil {
		return wire.Testimony{Verdict: wire.Missing}
	}
	if i, listed := slices.BinarySearch(report.Lines, position); listed && report.P[i] >= cut {
		return wire.Testimony{Verdict: wire.Outlier, P: report.P[i]}
	}
	if _, listed := slices.BinarySearch(report.NoData, position); listed {
		return wire.Testimony{Verdict: wire.NoData}
	}
	return wire.Testimony{Verdict: wire.Normal}
}

// Review visits each committee that has reports here for a window that is still
// kept. The reports are by seat, nil if missing, and valid only during the call.
func (s *Shard) Review(key Key, visit func(term *state.Term, committee int, reports []*evidence.Report)) error {
	term := s.term(key)
	if term == nil {
		return nil
	}
	for committee := range term.Committees {
		if err := s.review(key, term, committee, func(reports []*evidence.Report) { visit(term, committee, reports) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) review(key Key, term *state.Term, committee int, use func([]*evidence.Report)) error {
	if held := s.Fetch(key, Pick{Committee: committee, Seats: math.MaxUint64}); held.Seats != 0 {
		return held.Decode(term, use)
	}
	return nil
}

func (s *Shard) term(key Key) *state.Term {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.windows[key]; w != nil {
		return w.term
	}
	return nil
}
