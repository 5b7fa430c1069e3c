package state_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
)

func TestAnAggregatorThatNeverStartedHoldsBackNoCommand(t *testing.T) {
	r := newChain(t, 10)
	r.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Level: state.KnownCommandLevel}, {ID: 2, Level: 1}}})
	if newest := state.Kind(state.KnownCommandLevel<<8 - 1); !r.Head().Allows(newest) {
		t.Errorf("commands are held at level %d", r.Head().CommandLevel())
	}
}
