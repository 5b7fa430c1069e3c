package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// An incident of 100,000 lines is under the last of 10,001 silences. The others each list 1,000 scattered lines.
func BenchmarkCoverAmongTenThousandLists(b *testing.B) {
	const lines = 2_000_000
	inventory, random := topology.SyntheticInventory(lines), rand.New(rand.NewPCG(1, 2))
	silences := make([]incident.Silence, 10_001)
	for n := range 10_000 {
		listed := make([]uint32, 1000)
		for i := range listed {
			listed[i] = random.Uint32N(lines)
		}
		slices.Sort(listed)
		silences[n].Listed = incident.ListOf(slices.Compact(listed)...)
	}
	silences[10_000].ID = 1
	down := lineset.Select(100_000, func(int) uint64 { return ^uint64(0) })
	for b.Loop() {
		if incident.IndexSilences(silences).Cover(down, inventory, nil).By != 1 {
			b.Fatal("it is not covered")
		}
	}
}
