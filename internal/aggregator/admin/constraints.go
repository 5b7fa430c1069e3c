package admin

import (
	"math/bits"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// constraints says what a step must respect, by the active faults and by who is running.
//
// A line whose fault the log has yet to explain is pinned, usually for a few windows. It is
// fragile too if changing a step's seats could lose its baselines: most of its committee
// is down, or its alert has few backers to spare. A committee of programs that
// run their own tests gives no anchors, so nothing waits for it.
func (o *Planner) constraints(head *state.Head, readiness []Readiness) (placement.Constraints, error) {
	current, heard := head.Current, latestWord(readiness)
	s := placement.Constraints{
		Pinned: lineset.NewBitmap(current.Inventory.Len()), Fragile: lineset.NewBitmap(current.Inventory.Len()),
		Down: map[uint32]bool{}, Excluded: excluded(head),
	}
	for c, committee := range current.Committees {
		down, own := 0, 0
		for _, id := range committee.Members {
			switch word, running := heard[id]; {
			case s.Excluded[id]:
			case !running:
				s.Down[id], down = true, down+1
			case !word.Rehearses:
				own++
			}
		}
		counted := len(committee.Members) - bits.OnesCount64(head.Excluded(current, c))
		if counted-own < current.Merger.Need() {
			continue
		}
		for _, line := range committee.Lines {
			if !head.Faults.Unexplained(line) {
				continue
			}
			if s.Pinned.Add(line); counted-down < current.Merger.Need() {
				s.Fragile.Add(line)
			}
		}
	}
	if head.Latest != head.Last {
		return s, nil
	}
	record, err := o.store.PackedRecord(head.Last)
	if err != nil {
		return s, err
	}
	weakest, strongest := placement.BarelyClear(current.Merger)
	least, most := wire.StrengthOf(weakest.Float()), wire.StrengthOf(strongest.Float())
	for alert := range record.Alerts.All() {
		if least <= alert.E && alert.E <= most && s.Pinned.Has(alert.Line) {
			s.Fragile.Add(alert.Line)
		}
	}
	return s, nil
}

// excluded returns the collectors that are quarantined or revoked.
func excluded(head *state.Head) map[uint32]bool {
	ids := map[uint32]bool{}
	for id, collector := range latest(head).Collectors {
		_, quarantined := head.Quarantined[uint32(id)]
		if quarantined || head.IsRevoked(principal.Identity{Role: principal.Collector, Name: collector.Name}) {
			ids[uint32(id)] = true
		}
	}
	return ids
}
