package placement

import (
	"math/bits"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// Difference is what changes between two epochs, by line and collector id.
type Difference struct {
	topology.Difference
	LinesMoved        []uint32 // to another committee
	LinesEvacuated    []uint32 // likewise, but from one that is not worth waiting with
	Enrolled, Retired []uint32
	Amended           int // collectors whose details change
	Seats             int // that get a new member, in committees that have lines
}

// Compare returns the difference between an epoch and a later one.
func Compare(before, after *Epoch) Difference {
	d, was, now := Difference{Difference: topology.Compare(before.Inventory, after.Inventory)}, before.homeIndex(), after.homeIndex()
	for line := range now.Unlike(was) {
		switch from := was.At(line); {
		case from == 0 || now.At(line) == 0:
		case after.Committees[from-1].Evacuated:
			d.LinesEvacuated = append(d.LinesEvacuated, line)
		default:
			d.LinesMoved = append(d.LinesMoved, line)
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

// NeedsWarmUp reports whether some collector takes over lines that others have watched.
func (d Difference) NeedsWarmUp() bool { return len(d.LinesMoved)+d.Seats > 0 }

// Empty reports whether nothing changes.
func (d Difference) Empty() bool {
	return !d.NeedsWarmUp() && d.Difference.Empty() && len(d.LinesEvacuated)+len(d.Enrolled)+len(d.Retired)+d.Amended == 0
}
