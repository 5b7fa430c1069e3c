package reports

import (
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A missed window has its last turn, and ends. Its report is not said to be taken if it could have added an alert.
func TestAReportJustBehindItsWindowsLastTurnIsNotRefusedUnlessItWasNeeded(t *testing.T) {
	const window = 1000
	for _, scene := range []struct {
		needed, refused bool
		behind          time.Duration
	}{{behind: time.Second}, {behind: time.Minute, refused: true}, {needed: true, refused: true}} {
		schedule := wire.Schedule{Window: 10 * time.Second}
		r, now := statetest.New(t, schedule, must.Get(placement.Synthetic(3, 3, 3, placement.Key{})), window), schedule.Close(window+9)
		r.Must(t, &state.Defer{Through: window, NowMS: now.UnixMilli()})
		store, key := New(r.Head, func() time.Time { return now }), Key{window, 1}
		store.Pull(key, r.Head().Current)
		store.Rest(key, func(int) bool { return scene.needed })
		r.Must(t, state.NewConclude(&state.Extend{Late: *state.NewLate(window, nil, true, !scene.needed)}, nil))
		now = now.Add(scene.behind)
		refusal := store.Take(2, key, wire.AppendFindings(nil, new(fdr.Report)))
		if refused := refusal != nil; refused != scene.refused || refused && refusal.Code != http.StatusConflict {
			t.Errorf("%+v: %v", scene, refusal)
		}
	}
}

// The turn's result can be applied here before the leader's word that the turn is over, and a sweep can come at any time.
func TestAReportJustBehindALastTurnIsNotRefusedWhateverComesBetween(t *testing.T) {
	const window = 1000
	for _, rested := range []bool{false, true} {
		schedule := wire.Schedule{Window: time.Second}
		r, now := statetest.New(t, schedule, must.Get(placement.Synthetic(3, 3, 3, placement.Key{})), window), schedule.Close(window+95)
		r.Must(t, &state.Defer{Through: window, NowMS: now.UnixMilli()})
		r.Must(t, &state.Defer{Through: window + 70, NowMS: now.UnixMilli()})
		store, key, report := New(r.Head, func() time.Time { return now }), Key{window, 1}, wire.AppendFindings(nil, new(fdr.Report))
		if refusal := store.Take(0, key, report); refusal != nil {
			t.Fatal(refusal)
		}
		store.Sweep()
		now = now.Add(10 * time.Second)
		if store.Pull(key, r.Head().Current); rested {
			store.Rest(key, func(int) bool { return false })
		}
		r.Must(t, state.NewConclude(&state.Extend{Late: *state.NewLate(window, nil, true, true)}, nil))
		store.Sweep()
		if refusal := store.Take(2, key, report); refusal != nil {
			t.Errorf("rested %v: %v", rested, refusal)
		}
	}
}
