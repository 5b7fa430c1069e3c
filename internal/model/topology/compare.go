package topology

import "github.com/quorvet/quorvet/internal/model/lineset"

// Difference is what changes between two inventories, by line id.
type Difference struct {
	LinesAdded, LinesRetired []uint32
	LinesRewired             []uint32 // to another place
}

// Compare returns the lines that a later inventory has added, retired and rewired.
func Compare(before, after *Inventory) (d Difference) {
	was, now := before.ActiveLines(), after.ActiveLines()
	d.LinesAdded = lineset.Select(after.Len(), func(at int) uint64 { return now[at] &^ was.Word(at) }).IDs()
	d.LinesRetired = lineset.Select(before.Len(), func(at int) uint64 { return was[at] &^ now.Word(at) }).IDs()
	for line := range after.PlacedUnlike(before) {
		if before.Active(line) && after.Active(line) {
			d.LinesRewired = append(d.LinesRewired, line)
		}
	}
	return d
}

// Empty reports whether no line changes.
func (d Difference) Empty() bool {
	return len(d.LinesAdded)+len(d.LinesRetired)+len(d.LinesRewired) == 0
}
