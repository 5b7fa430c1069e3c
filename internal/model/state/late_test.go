package state_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// leaveOpen decides and labels the next window, with some undecided lines.
func leaveOpen(t *testing.T, r *statetest.Replica, undecided ...uint32) int64 {
	t.Helper()
	window := r.Head().Last + 1
	r.Must(t, state.NewDecide(window, r.Head().Current.Number, nil, nil, undecided, 0), settleAfter(window, time.Second))
	return window
}

func finalAfter(window int64, delay time.Duration, alerts ...wire.Alert) *state.Late {
	late := state.NewLate(window, alerts, true, true)
	late.NowMS = tenSeconds.Close(window).Add(delay).UnixMilli()
	return late
}

func TestASetIsReadableFromItsFirstCommitAndNeverChanges(t *testing.T) {
	r := newChain(t, 100)
	alerts := []wire.Alert{{Line: 7, E: 200}}
	mustRefuse(t, r, state.NewDecide(firstWindow, 1, alerts, nil, []uint32{7}, 0), state.NewDecide(firstWindow, 1, nil, nil, []uint32{100}, 0))
	if _, err := r.Set(firstWindow); !errors.Is(err, state.ErrUndecided) {
		t.Fatal(err)
	}
	r.Must(t, state.NewDecide(firstWindow, 1, alerts, []uint32{1, 2}, []uint32{2, 3}, 9))
	want := &wire.Set{Window: firstWindow, Epoch: 1, AlertLines: 1, BlindLines: 3, UndecidedLines: 2, DegradedLines: 9, Packed: wire.AppendAlerts(nil, alerts)}
	unlabelled := r.Restarted(t)
	settle := settleAfter(firstWindow, time.Second)
	settle.Deferred = true
	r.Must(t, settle)
	for _, replica := range []*statetest.Replica{unlabelled, r, r.Restarted(t)} {
		if got := must.Get(replica.Set(firstWindow)); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v", got)
		}
		all, only := must.Get(replica.Undecided(firstWindow)), must.Get(replica.OnlyUndecided(firstWindow))
		if !slices.Equal(all, []uint32{2, 3}) || !slices.Equal(only, []uint32{3}) {
			t.Errorf("undecided %v, and only so %v", all, only)
		}
	}
	if got := recordOf(t, r, firstWindow); got.Status != wire.Deferred || !slices.Equal(got.Blind, []uint32{1, 2, 3}) {
		t.Errorf("got %+v", got)
	}
}

func TestLateListsGrowInAnyOrderAndCloseInOrder(t *testing.T) {
	r := newChain(t, 100)
	a, between, b := leaveOpen(t, r, 1, 2, 3), leaveOpen(t, r), firstWindow+int64(2)
	r.Must(t, state.NewDecide(b, 1, nil, nil, []uint32{5}, 0),
		state.NewLate(b, []wire.Alert{{Line: 5, E: 50}}, false, false),
		state.NewLate(a, []wire.Alert{{Line: 2, E: 20}}, false, false),
		state.NewLate(a, []wire.Alert{{Line: 2, E: 99}}, false, false))
	r = r.Restarted(t)
	mustRefuse(t, r, finalAfter(b, 0), finalAfter(between, 0), state.NewLate(a, []wire.Alert{{Line: 4}}, false, false))
	if got := must.Get(r.Late(a)); got.Final || len(got.Alerts) != 1 || r.Head().Final != a-1 || must.Get(r.Late(between)).Final {
		t.Fatalf("got %+v, final through %d", got, r.Head().Final)
	}

	r.Must(t, finalAfter(a, 26*time.Second, wire.Alert{Line: 1, E: 10}, wire.Alert{Line: 2, E: 99}))
	mustRefuse(t, r, finalAfter(a, 0), state.NewLate(a, []wire.Alert{{Line: 3}}, false, false))
	first, empty := must.Get(r.Late(a)), must.Get(r.Late(between))
	if !slices.Equal(first.Alerts, []wire.Alert{{Line: 1, E: 10}, {Line: 2, E: 20}}) || first.Status != wire.Deferred ||
		first.Digest != first.Sum("test", []uint32{1, 2, 3}, r.Head().Current.Inventory.Name) {
		t.Errorf("got %+v", first)
	}
	if !empty.Final || !empty.Complete || empty.Status != wire.Deferred || empty.Digest != first.Digest {
		t.Errorf("an empty list that waited past its deadline: %+v", empty)
	}

	r.Must(t, finalAfter(b, 7*time.Second), settleAfter(b, time.Second))
	if got := must.Get(r.Restarted(t).Late(b)); got.Status != wire.Published || got.Previous != first.Digest || len(got.Alerts) != 1 {
		t.Errorf("got %+v", got)
	}
	want := []state.LateNews{{Seq: 2, Window: a, Alerts: []wire.Alert{{Line: 2, E: 20}}}, {Seq: 3, Window: a, Alerts: []wire.Alert{{Line: 1, E: 10}}}}
	if got := must.Get(r.LateAfter(1)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	r.Must(t, &state.Abandon{Through: b + 1, NowMS: 1 << 50})
	if got := must.Get(r.Late(b + 1)); !got.Final || got.Complete || got.Status != wire.Deferred {
		t.Errorf("an abandoned window: %+v", got)
	}
}

func TestAnOpenWindowKeepsItsEpochAndDoesNotExpire(t *testing.T) {
	r := newChain(t, 100)
	r.Must(t, staging(t, 2, 100), &state.Activate{Epoch: 2, First: firstWindow + 2}, &state.Retain{Windows: 1})
	open := leaveOpen(t, r, 1)
	leaveOpen(t, r)
	r.Must(t, staging(t, 3, 100), &state.Activate{Epoch: 3, First: firstWindow + 4})
	for range 300 {
		leaveOpen(t, r)
	}
	r = r.Restarted(t)
	for window, epoch := range map[int64]uint64{open: 1, open + 1: 1, open + 2: 2, open + 4: 3} {
		if got := r.Head().EpochFor(window).Number; got != epoch {
			t.Errorf("window %d is in epoch %d", window, got)
		}
	}
	r.Must(t, finalAfter(open, 0, wire.Alert{Line: 1}))
	link := must.Get(r.Late(open))
	last := leaveOpen(t, r)
	if _, err := r.Late(open); !errors.Is(err, state.ErrExpired) || len(r.Head().Earlier) != 0 || len(must.Get(r.LateAfter(0))) != 0 {
		t.Errorf("got %v, with earlier epochs %v", err, r.Head().Earlier)
	}
	if got := must.Get(r.Late(last)); got.Digest != link.Digest {
		t.Errorf("the chain was cut: %+v", got)
	}
}

func TestARestoreKeepsAnUnlabelledSetAndLosesOpenLists(t *testing.T) {
	r := newChain(t, 100)
	closed := leaveOpen(t, r, 1)
	r.Must(t, finalAfter(closed, 0))
	open, behind, unlabelled := leaveOpen(t, r, 1), leaveOpen(t, r), closed+3
	r.Must(t, state.NewDecide(unlabelled, 1, []wire.Alert{{Line: 9, E: 9}}, nil, []uint32{1}, 0))
	set := must.Get(r.Set(unlabelled))
	r.Must(t, new(state.Restore), &state.Resume{Through: unlabelled})
	r = r.Restarted(t)
	mustRefuse(t, r, finalAfter(open, 0), settleAfter(unlabelled, 0), state.NewDecide(unlabelled, 1, nil, nil, nil, 0))
	for _, window := range []int64{open, behind, unlabelled} {
		if _, err := r.Late(window); !errors.Is(err, state.ErrLost) {
			t.Errorf("the late list of window %d: %v", window, err)
		}
	}
	if _, err := r.Record(unlabelled); !errors.Is(err, state.ErrLost) || !reflect.DeepEqual(set, must.Get(r.Set(unlabelled))) {
		t.Errorf("its record gives %v, or its set changed", err)
	}
	next := leaveOpen(t, r, 2)
	r.Must(t, finalAfter(next, 0))
	if must.Get(r.Late(next)).Previous != must.Get(r.Late(closed)).Digest {
		t.Error("the chain does not go on from the backup's last list")
	}
}

func TestTheRetiredDecideShowsNothingBeforeItsLabel(t *testing.T) {
	r := newChain(t, 100)
	retired := func(kind byte, fields string, lists ...byte) state.Command {
		return must.Get(state.Decode(slices.Concat([]byte{1, 0, kind, 0, 0, 0, byte(len(fields))}, []byte(fields), lists)))
	}
	r.Must(t, retired(1, `{"window":1000,"epoch":1,"degraded":4}`, 1, 14, 200, 1, 6))
	if _, err := r.Restarted(t).Set(firstWindow); !errors.Is(err, state.ErrUndecided) {
		t.Fatal(err)
	}
	r.Must(t, retired(2, `{"window":1000,"now_ms":1}`))
	record, late := recordOf(t, r, firstWindow), must.Get(r.Late(firstWindow))
	if !slices.Equal(record.Alerts, []wire.Alert{{Line: 7, E: 200}}) || !slices.Equal(record.Blind, []uint32{3}) || record.DegradedLines != 4 {
		t.Errorf("got %+v", record)
	}
	if !late.Final || !late.Complete || len(late.Alerts) != 0 || must.Get(r.Set(firstWindow)).UndecidedLines != 0 {
		t.Errorf("got %+v", late)
	}
}
