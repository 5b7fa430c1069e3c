package reports

import (
	"context"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// VerdictsCall asks an aggregator what it was told of a line.
const VerdictsCall peer.Method[Question, Answers] = "testify"

// Question asks what a line's collectors said in a recent window.
type Question struct {
	Key
	Line uint32
}

// Answers has a testimony for each seat. It is empty if none of the committee's reports are here.
type Answers []wire.Testimony

// Verdicts implements VerdictsCall.
func (s *Store) Verdicts(_ context.Context, q Question) (Answers, error) {
	active := s.activeEpoch(q.Key)
	if active == nil {
		return nil, nil
	}
	committee, position, ok := active.Position(q.Line)
	if !ok {
		return nil, nil
	}
	var answers Answers
	s.review(q.Key, active, committee, func(reports []*fdr.Report) {
		for seat, report := range reports {
			answer := Testimony(report, position, active.Merger.Cut())
			answer.Collector = active.Committees[committee].Members[seat]
			answers = append(answers, answer)
		}
	})
	return answers, nil
}

// Testimony returns what a report, which is nil if it is missing, says of the line at a position.
func Testimony(report *fdr.Report, position uint32, cut fdr.P) wire.Testimony {
	if report == nil {
		return wire.Testimony{Verdict: wire.Missing}
	}
	if i, listed := slices.BinarySearch(report.Lines, position); listed && report.P[i] >= cut {
		return wire.Testimony{Verdict: wire.Outlier, P: report.P[i]}
	}
	if _, listed := slices.BinarySearch(report.Off, position); listed {
		return wire.Testimony{Verdict: wire.Off}
	}
	if _, listed := slices.BinarySearch(report.NoData, position); listed {
		return wire.Testimony{Verdict: wire.NoData}
	}
	return wire.Testimony{Verdict: wire.Normal}
}

// Review visits each committee that has reports here for a window that is still
// kept. The reports are by seat, nil if missing, and valid only during the call.
func (s *Store) Review(key Key, visit func(active *state.ActiveEpoch, committee int, reports []*fdr.Report)) {
	active := s.activeEpoch(key)
	if active == nil {
		return
	}
	for committee := range active.Committees {
		s.review(key, active, committee, func(reports []*fdr.Report) { visit(active, committee, reports) })
	}
}

func (s *Store) review(key Key, active *state.ActiveEpoch, committee int, use func([]*fdr.Report)) {
	if held := s.Fetch(key, Pick{Committee: committee, Seats: math.MaxUint64}); held.Seats != 0 {
		held.Decode(active, use)
	}
}

func (s *Store) activeEpoch(key Key) *state.ActiveEpoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.windows[key]; w != nil && w.activeEpoch.Number == key.Epoch {
		return w.activeEpoch
	}
	return nil
}
