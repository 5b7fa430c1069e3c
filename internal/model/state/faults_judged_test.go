package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALineIsJudgedFromTheFirstWindowInWhichItIsNotBlind(t *testing.T) {
	replica := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(100, 10, 5, placement.Key{})), 1000)
	members := &state.SetAggregators{Aggregators: slices.Clone(replica.Head().Aggregators)}
	for i := range members.Aggregators {
		members.Aggregators[i].Level = state.KnownCommandLevel
	}
	replica.Must(t, members)
	var first *state.Head
	for i, blind := range [][]uint32{{3, 70, 99}, {4, 70}, {3, 4, 70}} {
		window := int64(1000 + i)
		replica.Must(t, state.NewDecide(window, 1, nil, blind, nil, len(blind)), &state.AppendRecord{Window: window})
		if i == 0 {
			first = replica.Head()
		}
	}
	for head, never := range map[*state.Head][]uint32{first: {3, 70, 99}, replica.Head(): {70}, replica.Restarted(t).Head(): {70}} {
		for line := range uint32(130) {
			if want := line < 100 && !slices.Contains(never, line); head.Faults.Judged(line) != want {
				t.Errorf("after window %d, line %d is judged: %v", head.Last, line, !want)
			}
		}
	}
}
