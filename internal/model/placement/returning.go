package placement

import "github.com/quorvet/quorvet/internal/model/topology"

// A line that is retired and put back gets a new id. It goes to its last committee, whose collectors
// may be cut off, have heard of neither edit, and still be reporting on it.

// Past returns the last epoch before a number, or nil if that is no longer at hand.
type Past func(before uint64) *Epoch

// lastHomes returns a look-up for the lines that a later inventory adds. It gives nowhere for one that is new, or whose committee is forgotten.
func (e *Epoch) lastHomes(inventory *topology.Inventory, past Past) func(line uint32) uint32 {
	old, homes := e.Inventory, map[uint32]uint32{}
	lookUp := func(line uint32) uint32 {
		if home, known := homes[line]; known {
			return home
		}
		return nowhere
	}
	if old.Count() == old.Len() { // No line was ever retired.
		return lookUp
	}
	// returned has the new id of each old one, by the epoch that retired it.
	returned := map[uint64]map[uint32]uint32{}
	for line := uint32(old.Len()); int(line) < inventory.Len(); line++ {
		if was, known := old.Lookup(inventory.Name(line)); known {
			until := old.Life(was).Until
			if returned[until] == nil {
				returned[until] = map[uint32]uint32{}
			}
			returned[until][was] = line
		}
	}
	for c, committee := range e.Committees {
		for _, edit := range committee.Edits {
			for _, was := range edit.Retired {
				if line, back := returned[old.Life(was).Until][was]; back {
					homes[line] = uint32(c)
				}
			}
		}
	}
	for until, lines := range returned {
		if then := past(until); then != nil {
			for was, line := range lines {
				if c, _, found := then.Position(was); found {
					homes[line] = uint32(c)
				}
			}
		}
	}
	return lookUp
}
