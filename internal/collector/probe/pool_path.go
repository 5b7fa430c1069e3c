package probe

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Loss on a collector's own path looks like loss on each of its places, and beside the largest minority of liars one
// honest member is enough for an alert. So a member divides its lines into sections, and tests the pairs of each section's turns.
// While all of them seem lossy it keeps no evidence of loss on any place.
const (
	mostSections = 3
	// A section seems lossy from an e-value of lossyAt. The doubt outlasts that by doubtFor.
	lossyAt, doubtFor = 5, time.Minute
)

// ownPath is what a member knows of the path to all its lines.
type ownPath struct {
	sections []places.Scatter
	// lossyUntil is by section.
	lossyUntil []time.Duration
}

// divide deals whole nodes to the sections, so that a lossy node is in only one. A collector with one node deals its ports.
func (o *ownPath) divide(pools []*pool) {
	nodes := map[fdr.PlaceKey]int{}
	for _, pl := range pools {
		if _, seen := nodes[pl.lines[0].Pool.Node]; !seen {
			nodes[pl.lines[0].Pool.Node] = len(nodes)
		}
	}
	sections := 0
	for i, pl := range pools {
		if pl.section = i % mostSections; len(nodes) > 1 {
			pl.section = nodes[pl.lines[0].Pool.Node] % mostSections
		}
		sections = max(sections, pl.section+1)
	}
	if sections != len(o.sections) {
		*o = ownPath{make([]places.Scatter, sections), make([]time.Duration, sections)}
	}
}

// pair takes one that left in its turn. Extra ones would let a single lossy port speak for its section.
func (o *ownPath) pair(section int, sent time.Duration, lost int, law places.Law) {
	if section >= len(o.sections) {
		return
	}
	s := &o.sections[section]
	if s.Pair(sent, lost, law); s.E() > lossyAt {
		o.lossyUntil[section] = sent + doubtFor
	}
}

// lossy reports whether the path may be. With a single place, nothing could tell.
func (o *ownPath) lossy(now time.Duration) bool {
	for _, until := range o.lossyUntil {
		if until <= now {
			return false
		}
	}
	return len(o.sections) > 1
}
