package state_test

import (
	"maps"
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheEpochInUseIsHeldInMemory(t *testing.T) {
	const records, epochs = 1, 3
	r := newChain(t, 10)
	var holder raftlog.Holder = r.Store
	held := maps.Collect(holder.Held(epochs, 0, math.MaxUint64))
	if len(held) != 1 || must.Get(placement.UnmarshalEpoch(held[1])).Inventory.Len() != r.Head().Current.Inventory.Len() {
		t.Errorf("%d epochs are held", len(held))
	}
	if len(maps.Collect(holder.Held(records, 0, 9)))+len(maps.Collect(holder.Held(epochs, 2, 9))) > 0 {
		t.Error("it was given for another item")
	}
}
