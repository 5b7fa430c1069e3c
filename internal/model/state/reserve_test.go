package state_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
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
