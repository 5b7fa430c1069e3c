package placement

import (
	"math/bits"
	"slices"
)

// The cap on unwitnessed seats assumes that the other members report a fault.
// Some may not: they are dead, lie, lost their baselines, or first met the line
// while it was blind. So where few members back a clear fault, no change of
// seats may leave it short of a majority.

// backed reports whether so many seats of a committee of k can raise an alert.
func backed(seats uint64, k int) bool { return bits.OnesCount64(seats) > k/2 }

// backersByCommittee sorts a situation's masks of backers.
func (e *Epoch) backersByCommittee(situation Situation) map[int][]uint64 {
	masks := map[int][]uint64{}
	for line, seats := range situation.Backers {
		if c, _, ok := e.Position(line); ok {
			masks[c] = append(masks[c], seats)
		}
	}
	return masks
}

// needed reports whether some fault could not do without a seat's member.
func (s *step) needed(c, seat int) bool {
	return slices.ContainsFunc(s.backers[c], func(seats uint64) bool {
		return seats>>seat&1 == 1 && !backed(seats&^s.worn[c]&^(1<<seat), s.Rule.PerLine)
	})
}

// Endangered returns the lines whose alerts the staged epoch's seats would end, in ascending order.
func Endangered(current, staged *Epoch, situation Situation) (lines []uint32) {
	for line, seats := range situation.Backers {
		c, _, had := current.Position(line)
		if !had || staged.Change.Forced || !staged.Inventory.Active(line) || staged.Committees[c].Evacuated {
			continue
		}
		if !backed(seats&^newcomers(current.Committees[c], staged.Committees[c]), staged.Rule.PerLine) {
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return lines
}
