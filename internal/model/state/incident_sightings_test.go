package state_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestSightingsAddUpAndOldOnesGo(t *testing.T) {
	t.Parallel()
	r := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(100, 3, 3, placement.Key{})), 100)
	for line, slot := range []int64{1, 2, 2, 4} {
		window := r.Head().Last + 1
		track := state.NewTrack(must.Get(r.Tracked()), window, nil)
		track.AddSightings([]incident.Sighting{{Slot: slot, Oldest: max(0, slot-2), Lines: lineset.SetOf(uint32(line))}})
		track.AddMeasured(lineset.SetOf(99))
		r.Must(t, state.NewDecide(window, r.Head().Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: window}, track)
	}
	want := []incident.Sighting{{Slot: 2, Lines: lineset.SetOf(1, 2)}, {Slot: 4, Lines: lineset.SetOf(3)}}
	if got := must.Get(r.Restarted(t).Tracking()); !reflect.DeepEqual(got.Sightings, want) || !got.Measured.Has(99) {
		t.Errorf("%+v", got)
	}
}
