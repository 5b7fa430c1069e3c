package places

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A Pool is the lines of a place that are tested together. A line is in one at most.
type Pool struct {
	Key fdr.PlaceKey
	// Node is the key of its node, or else its own.
	Node fdr.PlaceKey
	// Whole says that it has all of the duty's lines of that place.
	Whole bool
	// Lines are positions in the duty, ascending.
	Lines []int
}

// Pools returns those of a duty, by key. Each port is one. So are a node's other lines, which have no port or a tiny one.
func Pools(wiring []wire.Wiring, lines int) (pools []Pool) {
	leftOver, hasPorts := map[fdr.PlaceKey][]int{}, map[fdr.PlaceKey]bool{}
	for _, w := range wiring {
		port, node := w.Keys()
		positions := slices.Collect(w.Positions(lines))
		if port != 0 && len(positions) >= fdr.FewestInPlace {
			pools = append(pools, Pool{Key: port, Node: cmp.Or(node, port), Whole: true, Lines: positions})
			hasPorts[node] = true
		} else if node != 0 {
			leftOver[node] = append(leftOver[node], positions...)
		}
	}
	for node, positions := range leftOver {
		if len(positions) >= fdr.FewestInPlace {
			slices.Sort(positions)
			pools = append(pools, Pool{Key: node, Node: node, Whole: !hasPorts[node], Lines: positions})
		}
	}
	slices.SortFunc(pools, func(a, b Pool) int { return cmp.Compare(a.Key, b.Key) })
	return pools
}
