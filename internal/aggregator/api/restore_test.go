package api_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEventsGoOnPastTheNumbersThatARestoreSkips(t *testing.T) {
	c := withIncidents(t)
	operator := c.Client(principal.Operator)
	c.Commit(&state.Restore{}, &state.Resume{NowMS: 1})
	same(t, "before any news", len(all(t, operator.Events(t.Context(), 0))), 2)
	must.Get(operator.Acknowledge(t.Context(), 1))
	same(t, "from the start", len(all(t, operator.Events(t.Context(), 0))), 3)
	same(t, "from the backup's last", len(all(t, operator.Events(t.Context(), 2))), 1)
	same(t, "from one that was lost", len(all(t, operator.Events(t.Context(), 40))), 1)
}

func TestNumbersThatARestoreSkipsHaveNotExpired(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Commit(&state.Restore{}, &state.Resume{NowMS: 1})
	same(t, "after an event that the backup lacks", len(all(t, c.Client(principal.Reader).Events(t.Context(), 1))), 0)
}

func TestAReaderGetsTheAlertsOfAListThatARestoreCutShort(t *testing.T) {
	c := start(t, apitest.Options{})
	const first = apitest.First
	for window := first; window < first+3; window++ {
		c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{1, 2}, 0), &state.AppendRecord{Window: window})
	}
	c.Commit(state.NewLate(first+1, []wire.Alert{{Line: 2, E: 200}}, false, false), new(state.Restore), &state.Resume{Through: first + 5})
	reader := c.Client(principal.Reader)
	_, err := reader.Late(t.Context(), first+1, 0)
	fails(t, "the final list", err, client.ErrGone)
	if alerts, final, err := reader.LateSoFar(t.Context(), first+1, 0, 0); err != nil || !final || len(alerts) != 1 {
		t.Fatalf("so far, got %v, %v, %v", alerts, final, err)
	}
	for late, err := range reader.FollowLate(t.Context(), first) {
		if errors.Is(err, client.ErrGone) {
			continue
		}
		if err != nil || late.Number != first+1 || late.Complete || len(late.Alerts) != 1 {
			t.Errorf("a follower got %+v, %v", late, err)
		}
		break
	}
}

func TestAFollowerSkipsNoListThatARestoreCutShort(t *testing.T) {
	c := start(t, apitest.Options{})
	const first, open = apitest.First, 12
	for window := first; window < first+open; window++ {
		c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{1, 2}, 0), &state.AppendRecord{Window: window})
	}
	kept := []int64{first + 3, first + 4, first + 8, first + open - 1}
	for _, window := range kept {
		c.Commit(state.NewLate(window, []wire.Alert{{Line: 2, E: 200}}, false, false))
	}
	const resumed = first + open + 5
	c.Commit(new(state.Restore), &state.Resume{Through: resumed - 1})
	c.Commit(state.NewDecide(resumed, 1, nil, nil, nil, 0), &state.AppendRecord{Window: resumed})
	reader := c.Client(principal.Reader)
	for from := first; from < resumed; from++ {
		var got []int64
		for late, err := range reader.FollowLate(t.Context(), from) {
			if errors.Is(err, client.ErrGone) {
				continue
			} else if err != nil {
				t.Fatal(err)
			} else if late.Number == resumed {
				break
			}
			got = append(got, late.Number)
		}
		if skipped, _ := slices.BinarySearch(kept, from); !slices.Equal(got, kept[skipped:]) {
			t.Errorf("from %d, got %v, want %v", from, got, kept[skipped:])
		}
	}
}
