package placement

import (
	"cmp"
	"slices"
)

// Owners ranks all aggregators by their claim to a committee (rendezvous
// hashing). Adding or removing one leaves the order of the others unchanged.
func Owners(committee int, aggregators []uint64) []uint64 {
	salt := scramble(uint64(committee) + 0x9e3779b97f4a7c15)
	ranked := slices.Clone(aggregators)
	slices.SortFunc(ranked, func(a, b uint64) int { return cmp.Compare(scramble(salt+scramble(b)), scramble(salt+scramble(a))) })
	return ranked
}

// SpareGroup stands for the committee of a collector that has no seat, so that a large fleet's spares are spread
// over all the owners. It is negative, and so no committee's index. The groups are few, since each has its own assignment.
func SpareGroup(collector uint32) int { return -1 - int(collector%256) }

// Sharing splits the aggregators into those that share the committees, and those that are only a last resort.
// The replicas of the log take their share until the mergers are over twice as many, and so can do without them.
func Sharing(replicas, mergers []uint64) (sharing, others []uint64) {
	if len(mergers) > 2*len(replicas) {
		return mergers, replicas
	}
	return slices.Concat(replicas, mergers), nil
}

// scramble is the SplitMix64 finaliser. It is a bijection, so claims never tie.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
