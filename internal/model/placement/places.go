package placement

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
