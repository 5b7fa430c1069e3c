package reports

import (
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Collector 0 reports before the edits commit, and collector 1 after them, but without having heard.
func TestAReportOnTheLinesBeforeAnEditStandsForThoseThatStay(t *testing.T) {
	const window = 1001
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(5, 3, 3, placement.Key{})), window-1)
	store := New(replica.Head, func() time.Time { return schedule.Close(window) })
	old := wire.AppendFindings(nil, &fdr.Report{Lines: []uint32{0, 2}, P: []fdr.P{fdr.Strong - 1, fdr.Strong}, NoData: []uint32{3}})
	early := store.Take(0, Key{window, 1}, old)
	replica.Must(t, statetest.ChangeLines(replica.Head(), "line\nline-1\nline-2\nline-3\nline-4\nbrief\n")...)
	replica.Must(t, statetest.ChangeLines(replica.Head(), "line\nline-1\nline-2\nline-3\nline-4\nnew\n")...)
	if late := store.Take(1, Key{window, 1}, old); early != nil || late != nil {
		t.Fatal(early, late)
	}
	for revision, want := range map[uint64]int{0: http.StatusUnprocessableEntity, 4: http.StatusTooEarly} {
		if refusal := store.Take(2, Key{window, revision}, old); refusal == nil || refusal.Code != want {
			t.Errorf("revision %d gets %v", revision, refusal)
		}
	}

	active, heard := replica.Head().EpochFor(window), 0
	key, want := Key{window, active.Number}, fdr.Report{Lines: []uint32{1}, P: []fdr.P{fdr.Strong}, NoData: []uint32{2, 4}}
	for _, findings := range store.Fetch(key, Pick{Seats: store.Held(key, active)[0]}).Findings {
		var got fdr.Report
		if findings != nil && findings.Decode(&got, 5) == nil && reflect.DeepEqual(got, want) {
			heard++
		}
	}
	if heard != 2 {
		t.Errorf("%d reports read as they should", heard)
	}
}

func TestAReportOnTheLinesAfterAnEditStandsForAnEarlierWindow(t *testing.T) {
	const window = 1000
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(5, 3, 3, placement.Key{})), window)
	store, active := New(replica.Head, func() time.Time { return schedule.Close(window) }), replica.Head().Current
	replica.Must(t, statetest.ChangeLines(replica.Head(), "line\nline-1\nline-2\nline-3\nline-4\nnew\n")...)
	replica.Must(t, state.NewDecide(window, 1, nil, nil, []uint32{2}, 1), &state.AppendRecord{Window: window})
	edited := wire.AppendFindings(nil, &fdr.Report{Lines: []uint32{1, 4}, P: []fdr.P{fdr.Strong, fdr.Strong}})
	if refusal := store.Take(0, Key{window, replica.Head().Current.Revision(0)}, edited); refusal != nil || replica.Head().Current == active {
		t.Fatal(refusal)
	}
	_, seat, _ := active.Seat(0)
	var got fdr.Report
	must.Do(store.Fetch(Key{window, 1}, Pick{Seats: 1 << seat}).Findings[seat].Decode(&got, 5))
	if want := (fdr.Report{Lines: []uint32{2}, P: []fdr.P{fdr.Strong}, NoData: []uint32{0}}); !reflect.DeepEqual(got, want) {
		t.Errorf("it reads as %+v", got)
	}
}

// A reporter that is told to send it again would never fetch its assignment.
func TestAReportOnAnEpochThatARestoreUndidIsOutdated(t *testing.T) {
	const window = 1000
	schedule := wire.Schedule{Window: 10 * time.Second}
	head := *statetest.New(t, schedule, must.Get(placement.Synthetic(5, 3, 3, placement.Key{})), window).Head()
	head.Floor = 5000
	store := New(func() *state.Head { return &head }, func() time.Time { return schedule.Close(window) })
	for epoch, want := range map[uint64]int{2: http.StatusUnprocessableEntity, 5001: http.StatusTooEarly} {
		if _, _, _, refusal := store.Admit(0, Key{window, epoch}); refusal == nil || refusal.Code != want {
			t.Errorf("epoch %d gets %v", epoch, refusal)
		}
	}
}
