package aggregator

import (
	"context"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// listAggregators returns the command that makes a folder's aggregators those of a state, with some replicas.
func listAggregators(layout folder.Layout, replicas []state.Aggregator, head *state.Head, removed func(id uint64) bool) state.Command {
	var mergers []state.Aggregator
	for _, m := range layout {
		if id := uint64(m.Index) + 1; m.Merger && !removed(id) {
			mergers = append(mergers, state.NewMerger(id, m.Address))
		}
	}
	return &state.SetMergers{Replicas: replicas, Mergers: mergers, Turn: head.MemberTurn}
}

// changeMergers adds or removes a merger. It runs on the leader.
func (s *Server) changeMergers(ctx context.Context, head *state.Head, change memberChange) error {
	id := uint64(change.Step.Index) + 1
	mergers := slices.DeleteFunc(head.Mergers(), func(a state.Aggregator) bool { return a.ID == id })
	if change.Step.Action == "add" {
		mergers = append(mergers, state.NewMerger(id, change.Step.Address))
	}
	_, err := s.commit(ctx, &state.SetMergers{Mergers: mergers, Turn: change.Turn})
	return err
}

// judgeOwnerStops says that an aggregator may not be stopped while it is the only one at work of some committee's owners.
func judgeOwnerStops(aggregators []client.AggregatorStatus, working map[int]bool, head *state.Head) {
	if head.Current == nil {
		return
	}
	for committee := range head.Current.Committees {
		owners := head.Owners(committee)
		left := slices.DeleteFunc(slices.Clone(owners[:min(len(owners), wire.Owners)]), func(id uint64) bool { return !working[int(id)-1] })
		if len(left) != 1 {
			continue
		}
		if at := slices.IndexFunc(aggregators, func(a client.AggregatorStatus) bool { return a.Index == int(left[0])-1 }); at >= 0 && aggregators[at].SafeToStop {
			aggregators[at].SafeToStop, aggregators[at].UnsafeBecause = false, "it is the only one at work of some committee's owners"
		}
	}
}
