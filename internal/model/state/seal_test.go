package state_test

import (
	"reflect"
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
