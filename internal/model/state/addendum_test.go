package state_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func conclude(window int64, listed int, complete bool, awaited []uint32, alerts ...wire.Alert) *state.Conclude {
	last := finalAfter(window, wire.Cutoff, alerts...)
	last.Complete = complete
	return state.NewConclude(&state.Extend{Late: *last, Listed: listed}, awaited)
}

func TestAnAddendumGrowsAndItsListNeverChanges(t *testing.T) {
	listed, added := wire.Alert{Line: 5, E: 200}, wire.Alert{Line: 3, E: 190}
	for name, end := range map[string]state.Command{
		"complete": conclude(firstWindow, 2, true, nil), "incomplete": conclude(firstWindow, 2, false, nil), "restored": conclude(firstWindow, 2, false, nil),
	} {
		r := newChain(t, 100)
		r.Must(t, conclude(leaveOpen(t, r, 3, 5, 7), 0, false, []uint32{0}, listed))
		list, later := must.Get(r.Late(firstWindow)), leaveOpen(t, r, 1)
		r.Must(t, conclude(later, 0, true, nil))
		more := state.NewLate(firstWindow, []wire.Alert{added, {Line: 5, E: 100}}, false, false)
		mustRefuse(t, r, &state.Extend{Late: *more}, conclude(firstWindow, 1, false, []uint32{0}))
		r.Must(t, &state.Extend{Late: *more, Listed: 1})
		if open := must.Get(r.Addendum(firstWindow)); open.Final || len(r.Head().Backlog()) > 0 || r.Head().Final >= firstWindow {
			t.Errorf("%s: %+v, with %+v", name, open, r.Head().Chain)
		}
		if name == "restored" {
			r.Must(t, new(state.Restore))
			if must.Get(r.Addendum(firstWindow)).Final {
				t.Error("a restore has ended the addendum")
			}
			r.Must(t, &state.Resume{Through: later})
		}
		r.Must(t, end)
		want := &wire.LateList{Window: firstWindow, Alerts: []wire.Alert{added}, Final: true, Complete: name == "complete"}
		if got := must.Get(r.Addendum(firstWindow)); !reflect.DeepEqual(got, want) || r.Head().Final != later || r.Head().LateLast != later {
			t.Errorf("%s: the addendum is %+v, with %+v", name, got, r.Head().Chain)
		}
		if got := must.Get(r.Late(firstWindow)); !reflect.DeepEqual(got, list) || got.Status != wire.Published {
			t.Errorf("%s: the list went from %+v to %+v", name, list, got)
		}
		if got := must.Get(r.LateAlerts(firstWindow)); !slices.Equal(got.Alerts, []wire.Alert{added, listed}) {
			t.Errorf("%s: together they are %+v", name, got)
		}
	}
}

func TestAListOrAddendumIsKeptForTheRetentionAfterItEnds(t *testing.T) {
	const retention, longest, windows = 60, 90, 120
	r, random := newChain(t, 100), rand.New(rand.NewPCG(1, 49))
	r.Must(t, &state.Retain{Windows: retention})
	ending := map[int64][]int64{}
	for i := range windows + longest + retention + 1 {
		if i >= windows || random.IntN(3) == 0 {
			leaveOpen(t, r)
		} else {
			window := leaveOpen(t, r, 1)
			end := window + random.Int64N(longest+1)
			ending[end] = append(ending[end], window)
			r.Must(t, []state.Command{&state.Miss{Window: window}, conclude(window, 0, false, []uint32{0})}[i%2])
		}
		for _, window := range ending[r.Head().Last] {
			r.Must(t, conclude(window, 0, true, nil))
		}
		for _, window := range ending[r.Head().Last-retention+1] {
			if _, err := r.LateAlerts(window); err != nil {
				t.Fatalf("window %d, %d windows after its end: %v", window-firstWindow, retention-1, err)
			}
		}
	}
	if head := r.Head(); head.Oldest != head.Last-retention+1 {
		t.Errorf("in the end, %d windows are kept", head.Last-head.Oldest+1)
	}
}
