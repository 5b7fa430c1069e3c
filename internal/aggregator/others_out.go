package aggregator

import (
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/ingest"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/state"
)

// standingCall asks an aggregator whether it takes reports. The asker fills in who it is.
const standingCall peer.Method[checkup, ingest.Other] = "standing"

func (s *node) wireOthers() {
	standingCall.Serve(s.mesh, func(context.Context, checkup) (ingest.Other, error) { return s.ingest.Standing(), nil })
	s.ingest.AskOthers, s.ingest.SetHasTheWay = s.askOthers, s.setHasTheWay
}

// askOthers asks only those of this aggregator's kind. Where there are mergers, those are whom collectors would dial.
func (s *node) askOthers(ctx context.Context) (answers []ingest.Other) {
	head := s.store.Head()
	others := slices.DeleteFunc(slices.Clone(head.Aggregators), func(a state.Aggregator) bool { return a.ID == s.id || a.Merger != head.IsMerger(s.id) })
	ctx, cancel := context.WithTimeout(ctx, pulse)
	defer cancel()
	for i, answer := range standingCall.CallAll(ctx, s.mesh, state.IDs(others), checkup{}) {
		if answer.Err == nil {
			answer.Reply.ID, answer.Reply.Address = others[i].ID, others[i].Address
			answers = append(answers, answer.Reply)
		}
	}
	return answers
}
