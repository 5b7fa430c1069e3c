package gather

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/must"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

func TestClosedCommitteesAreNoSilentMajority(t *testing.T) {
	term := &state.Term{Epoch: must.Get(placement.Synthetic(70, 21, 3, placement.Key{}))}
	for c := 3; c < 7; c++ {
		term.Committees[c].Lines = nil
	}
	roster, heard := NewRoster(wire.Schedule{Window: 10 * time.Second}), []uint64{7, 7, 0, 0, 0, 0, 0}
	var awaited []uint64
	for window := range int64(6) {
		awaited = roster.Awaited(term, heard, time.Unix(1e9+10*window, 0))
	}
	if awaited[0] != 7 || awaited[2] != 0 {
		t.Errorf("awaited %b: want the two that report, and not the dark one", awaited)
	}
}
