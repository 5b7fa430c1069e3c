package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheLinesThatHaveHadVerdictsAddUpAcrossRows(t *testing.T) {
	t.Parallel()
	r := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(140_000, 3, 3, placement.Key{})), 100)
	var want []uint32
	for _, lines := range [][]uint32{{5, 139_999}, nil, {0, 5, 65_535, 65_536, 131_071, 131_072}} {
		window := r.Head().Last + 1
		track := state.NewTrack(must.Get(r.Tracked()), window, nil)
		track.AddMeasured(lineset.SetOf(lines...))
		r.Must(t, state.NewDecide(window, r.Head().Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: window}, track)
		want = slices.Compact(slices.Sorted(slices.Values(append(want, lines...))))
		if got := must.Get(r.Restarted(t).Tracking()).Measured; !slices.Equal(got, lineset.SetOf(want...)) {
			t.Fatalf("they are %v, want %v", got.IDs(), want)
		}
	}
}
