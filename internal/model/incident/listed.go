package incident

import (
	"slices"
	"sync/atomic"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A silence's list has ids, and a line that is retired and put back gets a new one. The list follows it by its name.

// Heirs returns all the ids that the listed lines have been given since, ascending.
func (l ListedLines) Heirs(inventory *topology.Inventory) []uint32 {
	if l.Len() == 0 || inventory.Count() == inventory.Len() {
		return nil
	}
	retired, names := retiredIn(inventory), map[string]bool{}
	heirs := l.latestHeirs(inventory, retired)
	if len(heirs) == 0 {
		return nil
	}
	for _, heir := range heirs {
		names[inventory.Name(heir)] = true
	}
	for id := range retired.All() { // A line may have come back more than once.
		if names[inventory.Name(id)] && !l.Has(id) {
			heirs = append(heirs, id)
		}
	}
	slices.Sort(heirs)
	return slices.Compact(heirs)
}

// latestHeirs returns only the last id of each. It goes through the list or the retired lines, whichever is quicker.
func (l ListedLines) latestHeirs(inventory *topology.Inventory, retired lineset.Set) (heirs []uint32) {
	candidates := l.All
	if (inventory.Len()-inventory.Count())*linesPerTry < l.Len() {
		candidates = retired.Where(l.Has).All()
	}
	for id := range candidates {
		if int(id) >= inventory.Len() || inventory.Active(id) {
			continue
		}
		if latest, _ := inventory.Lookup(inventory.Name(id)); latest > id {
			heirs = append(heirs, latest)
		}
	}
	return heirs
}

func retiredIn(inventory *topology.Inventory) lineset.Set {
	ids, active := inventory.Len(), inventory.ActiveLines()
	return lineset.Select(ids, func(at int) uint64 { return ^uint64(0) >> max(0, 64*at+64-ids) &^ active.Word(at) })
}

// heirIndex has the positions of the silences that list each of some heirs, for an inventory of so many ids.
type heirIndex struct {
	ids       int
	positions map[uint32][]int
}

// heirCache is safe for concurrent use. An id never changes its name, so only new ids outdate it.
type heirCache struct{ atomic.Pointer[heirIndex] }

// heirs returns the ascending positions of the silences that list each line that has come back.
func (x *SilenceIndex) heirs(inventory *topology.Inventory) map[uint32][]int {
	if len(x.byList.positions) == 0 || inventory.Count() == inventory.Len() {
		return nil
	}
	if known := x.byList.heirs.Load(); known != nil && known.ids == inventory.Len() {
		return known.positions
	}
	found := &heirIndex{inventory.Len(), map[uint32][]int{}}
	retired := retiredIn(inventory)
	for _, n := range x.byList.positions {
		for _, heir := range x.silences[n].Listed.latestHeirs(inventory, retired) {
			found.positions[heir] = append(found.positions[heir], n)
		}
	}
	x.byList.heirs.Store(found)
	return found.positions
}

// firstInherited is firstListing for the names of a line's former ids.
func (f *finder) firstInherited(line uint32, before int) int {
	for _, n := range f.heirs(f.inventory)[line] {
		if n < before && f.silences[n].admits(f.inventory, f.labels, line) {
			return n
		}
	}
	return before
}
