package lineset_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestFrozenSetsAndTheirChainsAgreeWithTheirIDs(t *testing.T) {
	const limit = 3000
	random := rand.New(rand.NewPCG(1, 2))
	var chains lineset.Chains
	in := make([][]uint32, limit)
	for set := range uint32(40) {
		var ids []uint32
		for id, share := uint32(0), random.Float64()*float64(set%3); id < limit; id++ {
			if random.Float64() < share {
				ids, in[id] = append(ids, id), slices.Insert(in[id], 0, set)
			}
		}
		encoded := lineset.Append(nil, ids)
		frozen := must.Get(lineset.Freeze(encoded, limit))
		if frozen.Len() != len(ids) || !slices.Equal(slices.Collect(frozen.All), ids) || !slices.Equal(frozen.Encoded(), encoded) {
			t.Fatalf("set %d has changed", set)
		}
		for id := range uint32(limit + 5) {
			if _, has := slices.BinarySearch(ids, id); frozen.Has(id) != has {
				t.Fatalf("set %d is wrong about %d", set, id)
			}
		}
		if _, err := lineset.Freeze(encoded[:len(encoded)-1], limit); err == nil {
			t.Fatalf("set %d is taken without its end", set)
		}
		chains.Add(set, frozen.All, nil)
	}
	for id, want := range in {
		if got := slices.Collect(chains.Sets(chains.Of(uint32(id)))); !slices.Equal(got, want) {
			t.Fatalf("%d is in %v, want %v", id, got, want)
		}
	}
}
