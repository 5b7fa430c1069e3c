package aggregator

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This build removed the voter, and the operator then went back to 4fb5333, or restored without any revoked.json.
func TestOnlyARestoreByTheOlderBuildReadmitsAVoterThatThisOneRemoved(t *testing.T) {
	file := &revocationFile{cluster: "ours"}
	file.held.Store(&revocations{"aggregator/0": {Mark: state.Mark{AtMS: 1}, Cluster: "ours"}})
	for _, byThisBuild := range []bool{false, true} {
		head := &state.Head{Setup: state.Setup{Lineage: 1 << 40, KeptRemovals: byThisBuild, Aggregators: []state.Aggregator{{ID: 1}}}}
		if removed := file.has(peerIdentity(1), head); removed != byThisBuild {
			t.Errorf("after a restore by this build (%v), removed is %v", byThisBuild, removed)
		}
	}
}

func TestARestoreThatLeftNoLineageReadmitsOnlyThoseRemovedBeforeIt(t *testing.T) {
	head := &state.Head{Setup: state.Setup{Schedule: wire.Schedule{Window: time.Second}, Lost: []state.Span{{From: 5, Through: 9}}, Aggregators: []state.Aggregator{{ID: 1}}}}
	for atMS, want := range map[int64]bool{7_000: true, 12_000: false} {
		if got := readmitted("aggregator/0", revocation{state.Mark{AtMS: atMS}, "ours"}, head); got != want {
			t.Errorf("removed at %d ms, it is readmitted: %v", atMS, got)
		}
	}
}
