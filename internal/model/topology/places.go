package topology

import "iter"

// Places yields every place that a line has had, with the lines that are active in it. PlaceIndex says which of them is a line's.
func (v *Inventory) Places() iter.Seq2[Place, int] {
	return func(yield func(Place, int) bool) {
		for at, place := range v.places.All {
			if !yield(place, int(v.placeSizes.At(at))) {
				return
			}
		}
	}
}

// PlaceIndex returns the position of an issued line's place among the Places.
func (v *Inventory) PlaceIndex(id uint32) uint32 { return v.placeOf.At(id) }

// PlaceCount returns how many Places there are.
func (v *Inventory) PlaceCount() int { return v.places.Len() }

// PlaceAt returns one of the Places, by its position.
func (v *Inventory) PlaceAt(index uint32) Place { return v.places.At(index) }

// GroupCount returns how many groups a level has ever had.
func (v *Inventory) GroupCount(level Level) int { return v.sizes[level].Len() }

// GroupPlace returns the names of a group, and of those above it. They never change.
func (v *Inventory) GroupPlace(level Level, id GroupID) Place {
	place, _ := v.places.At(v.firstPlace[level].At(uint32(id))).upTo(level)
	return place
}

// GroupAt is Group, for a place that a line may have left. Places and groups keep their numbers in every later inventory.
func (v *Inventory) GroupAt(place uint32, level Level) (GroupID, bool) {
	g := v.groupsOf.At(place)[level]
	return g, g != NoGroup
}

// ByRegion counts the active lines of each region. Those that have none are under "".
func (v *Inventory) ByRegion() map[string]int {
	lines, unnamed := map[string]int{}, v.count
	for region, size := range v.sizes[Region].All {
		if unnamed -= int(size); size > 0 {
			lines[v.places.At(v.firstPlace[Region].At(region)).Region] = int(size)
		}
	}
	if unnamed > 0 {
		lines[""] = unnamed
	}
	return lines
}

// PlaceSize returns how many lines are active in one of the Places.
func (v *Inventory) PlaceSize(index uint32) int { return int(v.placeSizes.At(index)) }

// PlaceIndexes yields every issued line with its PlaceIndex.
func (v *Inventory) PlaceIndexes(yield func(line, place uint32) bool) { v.placeOf.All(yield) }

// PlacedUnlike yields the lines whose PlaceIndex differs in another inventory. It skips what the two share.
func (v *Inventory) PlacedUnlike(other *Inventory) iter.Seq[uint32] {
	return v.placeOf.Unlike(&other.placeOf)
}
