package liar

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/sim/chance"
)

// A Set says, by collector id, who lies.
type Set []bool

// Has reports whether a collector lies. One that the set never heard of does not.
func (s Set) Has(collector uint32) bool { return int(collector) < len(s) && s[collector] }

// Count returns the number of liars.
func (s Set) Count() int {
	return len(slices.DeleteFunc(slices.Clone(s), func(lies bool) bool { return !lies }))
}

// Honest returns those of members who do not lie.
func (s Set) Honest(members []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(members), s.Has)
}

// Random takes over a share of the collectors, blind to their committees.
func Random(seed uint64, collectors int, share float64) Set {
	ids := make([]uint32, collectors)
	for id := range ids {
		ids[id] = uint32(id)
	}
	return ByRegion(seed, collectors, [][]uint32{ids}, share)
}

// ByRegion takes over a share of each of some regions, which are given by their collectors.
func ByRegion(seed uint64, collectors int, regions [][]uint32, share float64) Set {
	set := make(Set, collectors)
	for _, ids := range regions {
		set.take(seed, ids, portion(len(ids), share))
	}
	return set
}

// ByHost takes over whole hosts, at random, until it holds at least a share of
// the collectors. hosts names each collector's host; an empty name is a host
// of its own.
func ByHost(seed uint64, hosts []string, share float64) Set {
	key := chance.Key(seed).Named("hosts")
	draws := make([]chance.Key, len(hosts))
	for id, host := range hosts {
		if draws[id] = key.Named(host); host == "" {
			draws[id] = key.At(math.MaxUint64).At(uint64(id))
		}
	}
	set := make(Set, len(hosts))
	if count := portion(len(hosts), share); count > 0 {
		last := slices.Sorted(slices.Values(draws))[count-1]
		for id, draw := range draws {
			set[id] = draw <= last
		}
	}
	return set
}

// Minority takes over the largest minority of every committee, which is the
// worst that the guarantee allows. Each committee is given by its members.
func Minority(seed uint64, collectors int, committees [][]uint32) Set {
	set := make(Set, collectors)
	for _, members := range committees {
		set.take(seed, members, (len(members)-1)/2)
	}
	return set
}

// take adds count of the candidates, drawn at random.
func (s Set) take(seed uint64, candidates []uint32, count int) {
	key := chance.Key(seed).Named("takeover")
	shuffled := slices.SortedFunc(slices.Values(candidates), func(a, b uint32) int {
		return cmp.Compare(key.At(uint64(a)), key.At(uint64(b)))
	})
	for _, id := range shuffled[:count] {
		s[id] = true
	}
}

func portion(n int, share float64) int {
	return min(n, max(0, int(math.Round(share*float64(n)))))
}
