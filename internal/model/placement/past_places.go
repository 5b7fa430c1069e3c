package placement

// GroupAt is Group, for a place that a line may have left. Places and groups keep their numbers in every later inventory.
func (v *Inventory) GroupAt(place uint32, level Level) (GroupID, bool) {
	g := v.groupsOf.At(place)[level]
	return g, g != noGroup
}
