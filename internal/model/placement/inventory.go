// Package placement says which collectors watch which lines: the inventory,
// the committees, the size that keeps them safe, and how they change.
package placement

import (
	"maps"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/facts"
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

const noGroup = ^GroupID(0)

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
type Inventory struct {
	names   nameList
	active  []bool
	placeOf []uint32 // by line, an index into places
	places  []Place

	// Listed has the facts that came with the lines: from a file, or in a cluster's first epoch or one of 0.4.0 or earlier.
	// The state takes them out, so it is nil in any epoch that is in use.
	Listed *facts.Table

	count      int
	placeSizes []int             // active lines, by place
	groupsOf   [][levels]GroupID // by place
	sizes      [levels][]int     // active lines, by group

	indexOnce sync.Once
	index     nameIndex
}

// summarise derives the counts and groups from the lines and places.
func (v *Inventory) summarise() {
	sizes := make([]int, len(v.places))
	for id, active := range v.active {
		if active {
			v.count++
			sizes[v.placeOf[id]]++
		}
	}
	v.placeSizes, v.groupsOf = sizes, make([][levels]GroupID, len(v.places))
	for level := range levels {
		ids := map[Place]GroupID{}
		for i, place := range v.places {
			prefix, ok := place.upTo(level)
			if !ok {
				v.groupsOf[i][level] = noGroup
				continue
			}
			id, known := ids[prefix]
			if !known {
				id = GroupID(len(ids))
				ids[prefix] = id
				v.sizes[level] = append(v.sizes[level], 0)
			}
			v.groupsOf[i][level] = id
			v.sizes[level][id] += sizes[i]
		}
	}
}

// Len returns the number of ids ever issued.
func (v *Inventory) Len() int { return v.names.len() }

// Count returns the number of active lines.
func (v *Inventory) Count() int { return v.count }

// Active reports whether id has been issued and not retired.
func (v *Inventory) Active(id uint32) bool { return int(id) < len(v.active) && v.active[id] }

// Name returns the name of an issued id, without allocating.
func (v *Inventory) Name(id uint32) string { return v.names.at(id) }

// Lookup returns the latest id issued for name, which is the active one if
// there is one. The first call builds the index.
func (v *Inventory) Lookup(name string) (uint32, bool) {
	v.indexOnce.Do(func() { v.index = indexNames(&v.names) })
	return v.index.find(&v.names, name)
}

// Place returns where an issued line is, or last was.
func (v *Inventory) Place(id uint32) Place { return v.places[v.placeOf[id]] }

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
	g := v.groupsOf[v.placeOf[id]][level]
	return g, g != noGroup
}

// GroupSize returns the number of active lines in a group.
func (v *Inventory) GroupSize(level Level, id GroupID) int { return v.sizes[level][id] }

// Namesakes returns an id, and the ids that its name had before it was retired and added again.
func (v *Inventory) Namesakes(line uint32) []uint32 {
	ids := []uint32{line}
	for id := uint32(0); id < line && v.Count() < v.Len(); id++ {
		if !v.Active(id) && v.Name(id) == v.Name(line) {
			ids = append(ids, id)
		}
	}
	return ids
}

// ActiveIDs lists the ids that are active, ascending.
func (v *Inventory) ActiveIDs() []uint32 {
	all := make([]uint32, 0, v.Count())
	for id := range uint32(v.Len()) {
		if v.Active(id) {
			all = append(all, id)
		}
	}
	return all
}

// TakeListed removes Listed, and returns it.
func (v *Inventory) TakeListed() (listed *facts.Table) {
	listed, v.Listed = v.Listed, nil
	return listed
}
