package state_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestABackupGoesWithoutCorruptLateListsAndItsRestoreWritesThemAgain(t *testing.T) {
	r := newChain(t, 100)
	add := func(window int64, listed int, line uint32) {
		r.Must(t, &state.Extend{Late: *state.NewLate(window, []wire.Alert{{Line: line, E: 190}}, false, false), Listed: listed})
	}
	var windows []int64
	for range 3 { // An addendum that has ended, one that is open, and one that is empty.
		windows = append(windows, leaveOpen(t, r, 3, 5, 7))
		r.Must(t, conclude(r.Head().Last, 0, false, []uint32{0}, wire.Alert{Line: 5, E: 200}))
	}
	windows = append(windows, leaveOpen(t, r, 3, 5, 7))
	add(windows[0], 1, 7)
	add(windows[1], 1, 7)
	add(windows[3], 0, 5)
	add(windows[0], 2, 3)
	r.Must(t, conclude(windows[0], 3, false, nil))

	lost := []raftlog.LostKeys{{From: []byte("late/"), To: []byte("late0")}, {From: []byte("piece/1"), To: []byte("piece/2")}}
	if slices.ContainsFunc(lost, func(keys raftlog.LostKeys) bool { return !r.Spares(keys) }) {
		t.Fatal("the backup fails")
	}
	mended := r.WithoutKeys(t, lost[0])
	mended.Must(t, &state.Restore{Lost: lost}, &state.Resume{Through: windows[3]})
	r.Must(t, new(state.Restore), &state.Resume{Through: windows[3]})
	for i, window := range windows {
		got, want := must.Get(mended.LateAlerts(window)), must.Get(r.LateAlerts(window))
		if !reflect.DeepEqual(got, want) || len(got.Alerts) != []int{3, 2, 1, 1}[i] {
			t.Errorf("window %d has %+v, want %+v", i, got, want)
		}
		if got, want := must.Get(mended.Addendum(window)), must.Get(r.Addendum(window)); !reflect.DeepEqual(got, want) {
			t.Errorf("window %d has the addendum %+v, want %+v", i, got, want)
		}
	}
}
