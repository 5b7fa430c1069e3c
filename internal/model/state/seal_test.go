package state_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASealedLabelGivesTheRecordThatAPlainOneDoes(t *testing.T) {
	const lines, first = 70_000, 1000
	epoch, schedule := must.Get(placement.Synthetic(lines, 30, 7, placement.Key{})), wire.Schedule{Window: 10 * time.Second}
	plain, sealing := statetest.New(t, schedule, epoch, first), statetest.New(t, schedule, epoch, first)
	var alerts []wire.Alert
	for line := uint32(10); line < lines; line++ {
		alerts = append(alerts, wire.Alert{Line: line, E: wire.Strength(line)})
	}
	for i, annex := range []wire.Annex{{Off: []uint32{3, 4}}, {}, {Off: []uint32{4}}} {
		window := first + int64(i)
		decide := state.NewDecide(window, epoch.Number, alerts, []uint32{1}, nil, 1).With(annex)
		label := &state.AppendRecord{Window: window, NowMS: schedule.Close(window).UnixMilli() + 321}
		plain.Must(t, decide, label)
		sealing.Must(t, decide)
		sealed := sealing.Seal(label).(*state.SealedRecord)

		astray := *sealed
		astray.Previous[0]++
		if _, err := sealing.Commit(&astray); err == nil {
			t.Fatal("a record that follows another digest is taken")
		}
		sealing.Must(t, sealed)
		if want, got := must.Get(plain.Record(window)), must.Get(sealing.Record(window)); !reflect.DeepEqual(got, want) {
			t.Errorf("window %d is sealed as %+v, not %+v", window, got.Summary, want.Summary)
		}
		if _, err := sealing.Commit(sealed); err == nil || sealing.Seal(label) != label {
			t.Error("a window is labelled twice")
		}
	}
}

func TestASealedListIsThePlainOneEvenIfItsSealIsOutOfDate(t *testing.T) {
	const lines, first = 70_000, 1000
	epoch, schedule := must.Get(placement.Synthetic(lines, 30, 7, placement.Key{})), wire.Schedule{Window: 10 * time.Second}
	alerts := func(every uint32) (some []wire.Alert) {
		for line := uint32(0); line < lines; line += every {
			some = append(some, wire.Alert{Line: line, E: wire.Strength(1 + (line+every)%200)})
		}
		return some
	}
	conclude := func(window int64, listed int) *state.Conclude {
		return state.NewConclude(&state.Extend{Late: *state.NewLate(window, alerts(3), true, true), Listed: listed}, nil)
	}
	plain := statetest.New(t, schedule, epoch, first)
	plain.Must(t, &state.Defer{Through: first + 2, NowMS: 1 << 50}, state.NewLate(first+1, alerts(2), false, false))
	sealing, forging := plain.Restarted(t), plain.Restarted(t)
	plain.Must(t, conclude(first, 0), conclude(first+1, lines/2), conclude(first+2, 0))

	chained, stale := []state.Command{conclude(first, 0), conclude(first+1, lines/2)}, conclude(first+2, 0)
	sealing.Ending(chained).Seal(func() bool { return true })
	sealing.Ending([]state.Command{stale}).Seal(func() bool { return true })
	sealing.Must(t, append(chained, stale)...)
	for window := int64(first); window <= first+2; window++ {
		want, got := must.Get(plain.Late(window)), must.Get(sealing.Late(window))
		if !reflect.DeepEqual(got, want) || got.Digest != got.Sum("test", epoch.Inventory.ActiveIDs(), epoch.Inventory.Name) {
			t.Errorf("window %d has another list", window)
		}
	}
	if merged := must.Get(plain.Late(first + 1)).Alerts; !slices.Equal(merged[:5], []wire.Alert{{Line: 0, E: 3}, {Line: 2, E: 5}, {Line: 3, E: 7}, {Line: 4, E: 7}, {Line: 6, E: 9}}) {
		t.Errorf("the list begins with %v", merged[:5])
	}
	// Only a wrong digest shows that a replica has taken the seal's.
	chained[0].(*state.Conclude).Seal.Digest = wire.Digest{1}
	if forging.Must(t, chained[0]); must.Get(forging.Late(first)).Digest != (wire.Digest{1}) {
		t.Error("a sealed list is hashed again")
	}
}

func TestASealIsGivenUpAsSoonAsAnotherListHasEnded(t *testing.T) {
	const lines, first = 300_000, 1000
	r := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(lines, 30, 7, placement.Key{})), first)
	r.Must(t, &state.Defer{Through: first + 2, NowMS: 1 << 50})
	conclude := func(window int64) state.Command {
		return state.NewConclude(&state.Extend{Late: *state.NewLate(window, nil, true, true)}, nil)
	}
	ending, steps := r.Ending([]state.Command{conclude(first)}), 0
	overtaken := func() bool {
		if steps++; steps == 1 {
			r.Must(t, conclude(first+1))
		}
		return true
	}
	if !ending.Large || !ending.Missed || ending.Seal(overtaken) || steps != 1 {
		t.Fatalf("%+v went on for %d steps", ending, steps)
	}
	if !ending.Seal(overtaken) || steps < 4 {
		t.Fatalf("it is not sealed after %d steps", steps)
	}
	if r.Must(t, conclude(first+2)); ending.Sealed() {
		t.Error("a seal that is out of date passes")
	}
}
