package aggregator

import (
	"context"

	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/wire"
)

// Evidence implements api.Cluster. For a collector that told aggregators
// different things, it gives the strongest claim, since an alert may rest on that.
func (s *Server) Evidence(ctx context.Context, window int64, line uint32) ([]wire.Testimony, error) {
	question := shard.Question{Key: shard.Key{Window: window}, Line: line}
	err := s.store.Summaries(window, window+1, false, func(summary wire.Summary) bool {
		question.Epoch = summary.Epoch
		return false
	})
	if err != nil || question.Epoch == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, pulse/2)
	defer cancel()
	var joined []wire.Testimony
	for _, answer := range shard.TestifyCall.CallAll(ctx, s.mesh, memberIDs(s.ledger.Status()), question) {
		if joined == nil {
			joined = answer.Reply
		}
		for seat, said := range answer.Reply {
			if joined[seat].Verdict == wire.Missing || said.P > joined[seat].P {
				joined[seat] = said
			}
		}
	}
	head := s.store.Head()
	for seat, said := range joined {
		if mark, ok := head.Quarantined[said.Collector]; ok && mark.AtMS <= head.Schedule.Close(window).UnixMilli() {
			joined[seat] = wire.Testimony{Collector: said.Collector, Verdict: wire.Quarantined}
		}
	}
	return joined, nil
}
