package ingest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
)

// newEditedRig has retired one of the collector's lines, long before the present window.
func newEditedRig(t *testing.T) (*rig, *state.Head) {
	r := newRig(t)
	head, lines := r.replica.Head(), []string{"line"}
	for _, line := range head.Current.Inventory.ActiveIDs() {
		if name := head.Current.Inventory.Name(line); name != r.own {
			lines = append(lines, name)
		}
	}
	r.replica.Must(t, statetest.ChangeLines(head, strings.Join(lines, "\n"))...)
	return r, head
}

// An outage began just after an edit, so the program has made its whole backlog on the old list.
func TestAJSONBacklogFromBeforeAnEditIsTaken(t *testing.T) {
	r, head := newEditedRig(t)
	r.replica.Must(t, &state.Defer{Through: window - 2, NowMS: head.Schedule.Close(window).UnixMilli()})
	for w, want := range map[int64]int{window - 60: http.StatusAccepted, window - 2: http.StatusAccepted, window: http.StatusUnprocessableEntity} {
		if code, answer := r.post(fmt.Sprintf(`{"epoch":1,"window":%d}`, w)); code != want {
			t.Errorf("a report that is %d windows old got %d: %s", window-w, code, answer)
		}
	}
}

// The program fetches its assignment only when it is told to, and its reports always come after the set.
func TestASlowJSONReporterIsToldOfAnEdit(t *testing.T) {
	r, head := newEditedRig(t)
	r.replica.Must(t, &state.Defer{Through: window - 1, NowMS: head.Schedule.Close(window).UnixMilli()})
	r.replica.Must(t, state.NewDecide(window, r.replica.Head().EpochFor(window).Number, nil, nil, nil, 0))
	if code, answer := r.post(fmt.Sprintf(`{"epoch":1,"window":%d}`, window)); code != http.StatusUnprocessableEntity {
		t.Errorf("got %d: %s", code, answer)
	}
}
