package aggregator

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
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
