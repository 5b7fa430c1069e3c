// Package topology is the inventory: which lines there are, and on which port, node and region each hangs.
// It reads and writes the carrier's lists of lines. It knows nothing of collectors, to which package placement deals the lines.
package topology

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// Level is a tier of the topology.
type Level int

// The levels, from the smallest group to the largest.
const (
	Port Level = iota
	Node
	Region
	levels
)

func (l Level) String() string { return [levels]string{"port", "node", "region"}[l] }

// GroupID numbers the groups of one level from 0. A group keeps its id in
// every later inventory.
type GroupID uint32

// NoGroup is the group of a place that names none at some level.
const NoGroup = ^GroupID(0)

// Place is where a line hangs in the topology. Any part may be empty.
type Place struct{ Region, Node, Port string }

// upTo returns the place of p's group at a level, and whether p has one.
func (p Place) upTo(level Level) (Place, bool) {
	switch level {
	case Region:
		return Place{Region: p.Region}, p.Region != ""
	case Node:
		return Place{Region: p.Region, Node: p.Node}, p.Node != ""
	default:
		return p, p.Port != ""
	}
}

// Inventory is an immutable registry of lines. Each inventory extends the one
// before it: an id is never reused or renamed, and a retired line keeps its
// name, so that old windows can be read with the newest inventory.
//
// It shares with the one before it all that has not changed (amendment.go).
type Inventory struct {
	names   pagedNames
	active  lineset.Bitmap
	count   int
	placeOf paged.List[uint32] // by line, an index into places

	// lives is by line. It is complete from the epoch livesFrom on, if that is not 0.
	lives     paged.List[Life]
	livesFrom uint64

	// Listed has the facts that came with the lines: from a file, or in a cluster's first epoch or one of 0.4.0 or earlier.
	// The state takes them out, so it is nil in any epoch that is in use.
	Listed *facts.Table

	places     paged.List[Place]
	placeSizes paged.List[int32]           // active lines, by place
	groupsOf   paged.List[[levels]GroupID] // by place
	sizes      [levels]paged.List[int32]   // active lines, by group
	firstPlace [levels]paged.List[uint32]  // by group

	nameIndex  layers[string]
	placeIndex layers[Place]
	groupIndex [levels]layers[Place]
}

// A Life is the epochs that added and retired a line. Either is 0 if there is none, or it is not known.
type Life struct{ From, Until uint64 }

// Life returns that of an issued line.
func (v *Inventory) Life(line uint32) Life { return v.lives.At(line) }

func (v *Inventory) findGroup(level Level, prefix Place) (uint32, bool) {
	return v.groupIndex[level].find(func(group uint32) Place {
		own, _ := v.places.At(v.firstPlace[level].At(group)).upTo(level)
		return own
	}, prefix)
}

// Len returns the number of ids ever issued.
func (v *Inventory) Len() int { return v.names.len() }

// Count returns the number of active lines.
func (v *Inventory) Count() int { return v.count }

// Active reports whether id has been issued and not retired.
func (v *Inventory) Active(id uint32) bool { return v.active.Has(id) }

// ActiveLines returns the ids that are active. The caller must not change it.
func (v *Inventory) ActiveLines() lineset.Bitmap { return v.active }

// ActiveIn returns a test for whether a line was active in an earlier epoch. It fails for one that is older than it knows of.
func (v *Inventory) ActiveIn(epoch uint64) (test func(line uint32) bool, known bool) {
	return func(line uint32) bool {
		l := v.lives.At(line)
		return l.From <= epoch && (v.Active(line) || epoch < l.Until)
	}, v.livesFrom != 0 && v.livesFrom <= epoch
}

// Name returns the name of an issued id, without allocating.
func (v *Inventory) Name(id uint32) string { return v.names.at(id) }

// NamesAround returns, with nothing between them, the names of an issued line and of the others up to the next multiple of 64.
func (v *Inventory) NamesAround(line uint32) string {
	return v.names.pages[line/namesPerPage].span(line%namesPerPage, min(line|63, v.names.count-1)%namesPerPage)
}

// Lookup returns the latest id issued for name, which is the active one if
// there is one. The first call builds the index.
func (v *Inventory) Lookup(name string) (uint32, bool) {
	return v.nameIndex.find(v.Name, name)
}

// IndexNames builds what is left of Lookup's index, which takes seconds for tens of millions of lines.
// It calls yield before each small step, unless the whole takes only one. An error of that ends it.
func (v *Inventory) IndexNames(yield func() error) error {
	for _, x := range v.nameIndex {
		for x.to-x.from > idsPerStep && !x.built.Load() {
			if err := yield(); err != nil {
				return err
			}
			x.step(v.Name)
		}
		x.finish(v.Name)
	}
	return nil
}

// Place returns where an issued line is, or last was.
func (v *Inventory) Place(id uint32) Place { return v.places.At(v.placeOf.At(id)) }

// Nodes returns the names of the nodes that some lines are on, sorted.
func (v *Inventory) Nodes(ids []uint32) []string {
	nodes := map[string]bool{}
	for _, id := range ids {
		nodes[v.Place(id).Node] = true
	}
	delete(nodes, "")
	return slices.Sorted(maps.Keys(nodes))
}

// Group returns the line's group at a level, if the inventory names one.
func (v *Inventory) Group(id uint32, level Level) (GroupID, bool) {
	g := v.groupsOf.At(v.placeOf.At(id))[level]
	return g, g != NoGroup
}

// GroupSize returns the number of active lines in a group.
func (v *Inventory) GroupSize(level Level, id GroupID) int { return int(v.sizes[level].At(uint32(id))) }

// Namesakes returns an id, and the ids that its name had before it was retired and added again.
func (v *Inventory) Namesakes(line uint32) []uint32 {
	ids := []uint32{line}
	for id := range lineset.Select(int(line), func(at int) uint64 { return ^v.active[at] }).All() {
		if id < line && v.Name(id) == v.Name(line) {
			ids = append(ids, id)
		}
	}
	return ids
}

// ActiveIDs lists the ids that are active, ascending.
func (v *Inventory) ActiveIDs() []uint32 { return v.active.IDs() }

// TakeListed removes Listed, and returns it.
func (v *Inventory) TakeListed() (listed *facts.Table) {
	listed, v.Listed = v.Listed, nil
	return listed
}
