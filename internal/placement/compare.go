package placement

import "math/bits"

// Difference is what changes between two epochs, by line and collector id.
type Difference struct {
	LinesAdded, LinesRetired []uint32
	LinesMoved               []uint32 // to another committee
	LinesRewired             []uint32 // to another place in the topology
	Enrolled, Retired        []uint32
	Seats                    int // that get a new member, in committees that have lines
}

// Compare returns the difference between an epoch and a later one.
func Compare(before, after *Epoch) (d Difference) {
	was := before.homes()
	for id, home := range after.homes() {
		line := uint32(id)
		switch active := before.Inventory.Active(line); {
		case !active && home != nowhere:
			d.LinesAdded = append(d.LinesAdded, line)
		case !active:
		case home == nowhere:
			d.LinesRetired = append(d.LinesRetired, line)
		default:
			if home != was[id] {
				d.LinesMoved = append(d.LinesMoved, line)
			}
			if before.Inventory.placeOf[id] != after.Inventory.placeOf[id] {
				d.LinesRewired = append(d.LinesRewired, line)
			}
		}
	}
	for id, collector := range after.Collectors {
		if id >= len(before.Collectors) {
			d.Enrolled = append(d.Enrolled, uint32(id))
		} else if collector.Retired && !before.Collectors[id].Retired {
			d.Retired = append(d.Retired, uint32(id))
		}
	}
	for c, committee := range before.Committees {
		if len(after.Committees[c].Lines) > 0 {
			d.Seats += bits.OnesCount64(newcomers(committee, after.Committees[c]))
		}
	}
	return d
}

// NeedsWarmUp reports whether some collector gets lines that it has not watched.
func (d Difference) NeedsWarmUp() bool { return len(d.LinesAdded)+len(d.LinesMoved)+d.Seats > 0 }
