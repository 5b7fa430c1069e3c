package state_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAWindowsQuarantineNeverChangesOnceItIsDecided(t *testing.T) {
	r := newChain(t, 100)
	hold := func(id uint32) state.Command { return &state.Quarantine{Collectors: []uint32{id}} }
	free := func(id uint32) state.Command { return &state.Release{Collectors: []uint32{id}} }
	want := [][]uint32{nil, {0, 1}, {0, 1}, {1}, {0}}
	for n, before := range [][]state.Command{nil, {hold(0), hold(1)}, nil, {free(0), hold(2), free(2)}, {free(1), hold(0)}, {free(0)}} {
		r.Must(t, before...)
		for age := range n {
			quarantined := must.Get(r.Restarted(t).QuarantinedIn(firstWindow + int64(age)))
			if got := slices.DeleteFunc([]uint32{0, 1, 2}, func(id uint32) bool { return !quarantined(id) }); !slices.Equal(got, want[age]) {
				t.Errorf("after %d windows, window %d has %v in quarantine, want %v", n, age, got, want[age])
			}
		}
		publishNext(t, r, nil, nil)
	}
}
