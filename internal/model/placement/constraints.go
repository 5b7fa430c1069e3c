package placement

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Constraints is what a step must respect. Its zero value lets everything move.
//
// A faulty line does not hold a change up once the log has its baselines, since
// new collectors inherit those. Pinned and Fragile name the lines for which it has none yet.
type Constraints struct {
	// Pinned lines stay in their committees.
	Pinned lineset.Bitmap
	// Fragile lines also keep their collectors, but for those that are excluded, or down and leaving.
	Fragile lineset.Bitmap
	// Down holds the collectors that are not running.
	Down map[uint32]bool
	// Excluded holds the collectors whose reports do not count. Replacing one
	// loses nothing, and none is given a seat.
	Excluded map[uint32]bool
}

// spared reports whether a fragile line can do without a member.
func (s Constraints) spared(id uint32, next *Epoch) bool {
	return s.Excluded[id] || s.Down[id] && (next.Collectors[id].Leaving || next.Collectors[id].Retired)
}

// Endangered returns the fragile lines whose committees the staged epoch changes.
func Endangered(current, staged *Epoch, constraints Constraints) (lines []uint32) {
	for c, committee := range current.Committees {
		after := staged.Committees[c]
		loses := func(id uint32) bool { return !slices.Contains(after.Members, id) && !constraints.spared(id, staged) }
		if staged.Change.Forced || after.Evacuated || len(after.Members) == len(committee.Members) && !slices.ContainsFunc(committee.Members, loses) {
			continue
		}
		for _, line := range committee.Lines {
			if constraints.Fragile.Has(line) && staged.Inventory.Active(line) {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// Holding returns the lines of the current epoch that keep the work begun by next from going on.
func Holding(current, next *Epoch, constraints Constraints) (lines []uint32) {
	if next.Change.Forced {
		return nil
	}
	holding, regional := lineset.NewBitmap(current.Inventory.Len()), next.Regional()
	holding.Add(Endangered(current, next, constraints)...)
	for c, committee := range current.Committees {
		wanted := next.Committees[c]
		seatsWait := wanted.Stale != 0 || next.Widening() || slices.ContainsFunc(wanted.Members, func(id uint32) bool { return next.Collectors[id].Leaving })
		for _, line := range committee.Lines {
			if !wanted.Evacuated && (seatsWait && constraints.Fragile.Has(line) || constraints.Pinned.Has(line) && (wanted.Closed || served(next.Inventory, next.Inventory.PlaceIndex(line), regional) != wanted.Region)) {
				holding.Add(line)
			}
		}
	}
	return holding.IDs()
}
