package placement

import "math/bits"

// Difference is what changes between two epochs, by line and collector id.
type Difference struct {
	LinesAdded, LinesRetired []uint32
	LinesMoved               []uint32 // to another committee
	LinesEvacuated           []uint32 // likewise, but from one that is not worth waiting with
	LinesRewired             []uint32 // to another place in the topology
	Enrolled, Retired        []uint32
	Amended                  int // collectors whose details change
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
			if home != was[id] && after.Committees[was[id]].Evacuated {
				d.LinesEvacuated = append(d.LinesEvacuated, line)
			} else if home != was[id] {
				d.LinesMoved = append(d.LinesMoved, line)
			}
			if before.Inventory.placeOf[line] != after.Inventory.placeOf[line] {
				d.LinesRewired = append(d.LinesRewired, line)
			}
		}
	}
	for id, collector := range after.Collectors {
		if id >= len(before.Collectors) {
			if !collector.Retired {
				d.Enrolled = append(d.Enrolled, uint32(id))
			}
		} else if collector.Retired && !before.Collectors[id].Retired {
			d.Retired = append(d.Retired, uint32(id))
		} else if collector != before.Collectors[id] {
			d.Amended++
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

// Empty reports whether nothing changes.
func (d Difference) Empty() bool {
	return !d.NeedsWarmUp() && len(d.LinesRetired)+len(d.LinesEvacuated)+len(d.LinesRewired)+len(d.Enrolled)+len(d.Retired)+d.Amended == 0
}
