package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
)

// One replica defers an outage's windows at once, which reuses memory, and the other one at a time.
func TestAnOutageIsTheSameAtOnceAndChangesNoEarlierHead(t *testing.T) {
	const lines = 3000
	standing := func(f *state.ActiveFaults) (all [lines]lineModel) {
		for line := range uint32(lines) {
			all[line] = lineModel{active: f.Has(line), blind: f.Blind(line), relapsed: f.Mended(line), owed: f.Owed(line)}
		}
		return all
	}
	random := rand.New(rand.NewPCG(1, 2))
	atOnce, singly := faultsReplica(t, lines, 3, 3), faultsReplica(t, lines, 3, 3)
	for range 12 {
		alerting := slices.Compact(slices.Sorted(slices.Values([]uint32{random.Uint32N(lines), random.Uint32N(lines)})))
		live, missed := random.IntN(3), 1+random.Int64N(20)
		play(t, atOnce, live, alerting, nil)
		play(t, singly, live, alerting, nil)
		earlier := atOnce.Head().Faults
		stood := standing(earlier)
		atOnce.Must(t, &state.Defer{Through: atOnce.Head().Last + missed, NowMS: 1 << 60})
		for range missed {
			singly.Must(t, &state.Defer{Through: singly.Head().Last + 1, NowMS: 1 << 60})
		}
		if standing(earlier) != stood {
			t.Fatal("a head that was published has changed")
		}
		want := standing(singly.Head().Faults)
		if standing(atOnce.Head().Faults) != want || standing(atOnce.Restarted(t).Head().Faults) != want {
			t.Fatalf("%d windows at once leave other faults, in memory or on disk", missed)
		}
	}
}
