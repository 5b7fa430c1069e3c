package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestOwnersAreAtDifferentSitesAndShareTheLoad(t *testing.T) {
	const committees = 6000
	for layout, tolerance := range map[string]float64{"aaabbbccc": 0.1, "abcabcabc": 0.1, "aabbc": 0.25, "aaabbcc": 0.2, "aabbccddee": 0.1, "aabb": 0.1} {
		sites, ids, names := Sites{}, []uint64{}, map[rune]bool{}
		for i, site := range layout {
			ids, names[site] = append(ids, uint64(i+1)), true
			sites[uint64(i+1)] = string(site)
		}
		reports := map[uint64]float64{}
		for committee := range committees {
			ranked := Owners(committee, ids)
			owners, seen := sites.Spread(ranked), map[string]bool{}
			for _, id := range owners[:len(names)] {
				seen[sites[id]] = true
			}
			if len(seen) < len(names) || owners[0] != ranked[0] || !slices.Equal(slices.Sorted(slices.Values(owners)), ids) {
				t.Fatalf("%s: committee %d has the owners %v, and %v without sites", layout, committee, owners, ranked)
			}
			reports[owners[0]]++
			reports[owners[1]]++
		}
		for _, id := range ids {
			if share := reports[id] * float64(len(ids)) / (2 * committees); math.Abs(share-1) > tolerance {
				t.Errorf("%s: aggregator %d gets %.2f times an even share of the reports and copies", layout, id, share)
			}
		}
	}
}

func TestAnAggregatorWithoutASiteSharesItWithNone(t *testing.T) {
	if got := (Sites{1: "a", 2: "a"}).Spread([]uint64{1, 2, 3, 4}); !slices.Equal(got, []uint64{1, 3, 4, 2}) {
		t.Errorf("got %v", got)
	}
}

func TestSpreadServesEachSiteInTurn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		sites, waiting := Sites{}, []uint64{}
		for _, id := range random.Perm(random.IntN(50)) {
			waiting = append(waiting, uint64(id))
			if site := random.IntN(1 + random.IntN(12)); site > 0 {
				sites[uint64(id)] = strconv.Itoa(site)
			}
		}
		got, want := slices.Clone(sites.Spread(waiting)), []uint64{}
		for len(waiting) > 0 {
			served := map[string]bool{}
			waiting = slices.DeleteFunc(waiting, func(id uint64) bool {
				if served[sites[id]] {
					return false
				}
				want, served[sites[id]] = append(want, id), sites[id] != ""
				return true
			})
		}
		if !slices.Equal(got, want) {
			t.Fatalf("with the sites %v: got %v, want %v", sites, got, want)
		}
	}
}
