package state_test

import (
	"maps"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A backup can be restored whichever epochs or checkpoints were corrupt.
func TestTheEpochInUseIsHeldInMemory(t *testing.T) {
	const records, epochs, checkpoints = 1, 3, 12
	r := faultsReplica(t, 1024, 6, 3)
	check := func() {
		for from := uint64(1); from < r.Head().NextNumber(); from++ {
			for _, gap := range []raftlog.Gap{{Stream: epochs, From: from, To: from + 1}, {Stream: epochs, From: from, To: from + 3}, {Stream: checkpoints, From: from, To: from + 1}, {Stream: checkpoints, From: from, To: from + 3}} {
				if describeEpochs(r.RestoredWithout(t, gap).Head()) != describeEpochs(r.Head()) {
					t.Errorf("the epochs differ without %v", gap)
				}
			}
		}
	}
	check()
	swapLine(t, r)
	stageRotation(t, r)
	swapLine(t, r)
	play(t, r, 2, nil, nil)
	check()
	r.Must(t, must.Get(state.NewCheckpoint(r.Head())))
	swapLine(t, r)
	check()
	if len(maps.Collect(r.Held(records, 0, 9))) > 0 {
		t.Error("it was given for another item")
	}
}
