package state_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAReserveIsOfAHealthyLineAndEndsWithAnAcceptance(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	store := func(usual float64) *state.KeepReserves {
		reserve := state.Reserve{Expected: wire.Expected{Baselines: []wire.Baseline{{Metric: "snr", Usual: usual}}}}
		return &state.KeepReserves{Revision: r.Head().Revision, Lines: map[uint32]state.Reserve{5: reserve, 1 << 20: reserve}}
	}
	usual := func() (level float64) {
		for _, b := range must.Get(r.Restarted(t).Reserve(r.Head(), "line-5")).Baselines {
			level = b.Usual
		}
		return level
	}
	r.Must(t, store(20))
	play(t, r, 1, []uint32{5}, nil)
	if r.Must(t, store(8)); usual() != 20 {
		t.Errorf("during a fault, the reserve became %v", usual())
	}
	late := store(20)
	r.Must(t, &state.Accept{Lines: []uint32{5}})
	if _, err := r.Commit(late); err == nil || usual() != 0 {
		t.Errorf("after an acceptance, the reserve is %v, and an older one gets %v", usual(), err)
	}
}

// Only a head from before its end can still read it.
func TestKnownIssueARetiredLinesReserveIsNeverDeleted(t *testing.T) {
	schedule := incidentstest.Schedule
	schedule.Window = time.Hour
	r := statetest.New(t, schedule, must.Get(placement.Synthetic(1024, 3, 3, placement.Key{})), 1000)
	reserve := state.Reserve{Expected: wire.Expected{Baselines: []wire.Baseline{{Metric: "snr", Usual: 20}}}}
	r.Must(t, &state.KeepReserves{Revision: r.Head().Revision, Lines: map[uint32]state.Reserve{5: reserve}})
	before := r.Head()
	r.Must(t, stageLines(t, r))
	play(t, r, 10*24, nil, nil)
	if len(must.Get(r.Reserve(r.Head(), "line-5")).Baselines) > 0 {
		t.Fatal("it is still used after ten days")
	}
	stored := must.Get(r.Reserve(before, "line-5")).Baselines
	knownbug.Shows(t, len(stored) > 0, "after ten days the store still has %d of its baselines", len(stored))
}
