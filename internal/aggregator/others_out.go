package aggregator

import (
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/state"
)

// takesReportsCall asks an aggregator whether it is ready.
const takesReportsCall peer.Method[checkup, bool] = "takes-reports"

func (s *node) takesReports(context.Context, checkup) (bool, error) { return s.ready(), nil }

// othersOut implements ingest.Config.OthersOut. Where there are mergers, those are whom collectors would dial.
func (s *node) othersOut(ctx context.Context) (addresses []string) {
	head := s.store.Head()
	others := slices.DeleteFunc(slices.Clone(head.Aggregators), func(a state.Aggregator) bool { return a.ID == s.id || a.Merger != head.IsMerger(s.id) })
	ctx, cancel := context.WithTimeout(ctx, pulse)
	defer cancel()
	for i, answer := range takesReportsCall.CallAll(ctx, s.mesh, state.IDs(others), checkup{}) {
		if answer.Err == nil && !answer.Reply {
			addresses = append(addresses, others[i].Address)
		}
	}
	return addresses
}
