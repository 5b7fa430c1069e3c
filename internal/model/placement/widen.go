package placement

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// A fleet that grows needs larger committees. They are widened in place, a few
// seats at a time, so that every line keeps the collectors who know it. The new
// members are spares, or come from committees that are closed for the purpose.

// Widen starts to raise the size of every committee to k.
func (d *Draft) Widen(k int) error {
	e := d.next
	if k < e.Rule.PerLine || k > MaxPerLine {
		return fmt.Errorf("committees have %d seats, which can only be raised, up to %d", e.Rule.PerLine, MaxPerLine)
	}
	if _, err := e.Fleet().Size(k, e.Compromised); err != nil {
		return err
	}
	if _, err := fdr.DefaultParams(e.Rule.Lines, k, e.Rule.Alpha()); err != nil {
		return err
	}
	if k > d.current.Rule.PerLine {
		e.Change.PerLine = k
	}
	return nil
}

// Widening reports whether committees have yet to reach the size that was asked for.
func (e *Epoch) Widening() bool { return e.Change.PerLine > e.Rule.PerLine }

// widen adds seats to every committee, once those that the quotas closed have given up their lines.
func (s *step) widen() {
	if s.closing() {
		return
	}
	k := s.widest()
	rule, err := fdr.DefaultParams(s.Rule.Lines, k, s.Rule.Alpha())
	if k == s.Rule.PerLine || err != nil {
		return
	}
	x := s.newExchange()
	var added []seat
	for c, committee := range s.Committees {
		if seats := s.addSeats(c, k); !committee.Closed { // The new seats of a closed one stay vacant.
			added = append(added, seats...)
		}
	}
	shuffle(s.random, added)
	slices.SortStableFunc(added, func(a, b seat) int { return a.index - b.index })
	short, filled := x.fillAll(added, reaching)
	possible := filled
	if !filled {
		filled, possible = x.makeRoom(added)
	}
	if filled {
		s.Rule = rule
		return
	}
	for c := range s.Committees {
		s.Committees[c].Members = s.Committees[c].Members[:s.Rule.PerLine]
		s.worn[c] &= 1<<s.Rule.PerLine - 1
	}
	if !possible { // Hosts or doubts keep too many out, so one more committee must give its members.
		s.shrink([]seat{short})
	}
}

// maxPreparations bounds the steps that a rehearsal spends on making room.
const maxPreparations = 4 * MaxPerLine

// makeRoom is for new seats that the present spares do not suit. Spares take old seats, as many as one step allows,
// and so free members that do suit them. Those are seated in a later step, since new seats leave no room for other moves.
// It reports whether the new seats were filled after all, with no such move, and whether they ever can be.
func (x *exchange) makeRoom(added []seat) (filled, possible bool) {
	isNew := func(_, index int) bool { return index >= x.Rule.PerLine }
	fill := func(movable func(c, index int) bool) {
		x.movable = movable
		added = slices.DeleteFunc(added, func(at seat) bool { return x.fillBest(at, reaching) })
	}
	changed := x.changed
	if fill(isNew); len(added) == 0 {
		return true, true
	}
	direct := len(x.undo)
	fill(func(c, index int) bool {
		moved := x.worn[c]&(1<<x.Rule.PerLine-1) | 1<<index
		return isNew(c, index) || bits.OnesCount64(moved) <= SeatsPerStep(x.Rule.PerLine)
	})
	paced := len(x.undo)
	fill(func(int, int) bool { return true })
	if x.preparations++; len(added) > 0 || x.preparations > maxPreparations {
		x.undoTo(0)
		return false, false
	}
	x.undoTo(paced)
	x.changed = changed || paced > direct
	return false, true
}

// widest returns the largest size that every committee may reach in this step.
// Seats come in pairs, since an even size is no safer than the odd one below it.
func (s *step) widest() int {
	worn := 0
	for _, c := range s.open() {
		if s.frozen[c] {
			return s.Rule.PerLine
		}
		worn = max(worn, bits.OnesCount64(s.worn[c]))
	}
	k := s.Change.PerLine
	for ; k > s.Rule.PerLine; k -= 2 {
		if added := k - s.Rule.PerLine; worn+added <= SeatsPerStep(k) || (worn == 0 && added <= 2) {
			return k
		}
	}
	return s.Rule.PerLine
}
