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
	if _, err := FleetOf(d.Roster(), e.Rule.Lines).Size(k, e.Compromised); err != nil {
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

// widen closes the committees that the fleet could not fill at the wanted size,
// and once their lines have moved, adds seats to the others.
func (s *step) widen() {
	if s.closeSurplus(); s.closing() {
		return
	}
	k := s.widest()
	rule, err := fdr.DefaultParams(s.Rule.Lines, k, s.Rule.Alpha())
	if k == s.Rule.PerLine || err != nil {
		return
	}
	collectors, committees, worn, changed := slices.Clone(s.Collectors), cloneCommittees(s.Committees), slices.Clone(s.worn), s.changed
	if s.fillNewSeats(k) {
		s.Rule = rule
		return
	}
	// Hosts or doubts keep too many out, so one more committee must give its members.
	s.Collectors, s.Committees, s.worn, s.changed = collectors, committees, worn, changed
	s.closeLightest(1)
}

// closeSurplus leaves as many committees open as the available collectors can fill.
func (s *step) closeSurplus() {
	var available []Collector
	for id, c := range s.Collectors {
		if s.available(uint32(id)) {
			available = append(available, c)
		}
	}
	s.closeLightest(len(s.open()) - FleetOf(available, s.Rule.Lines).committees(s.Change.PerLine))
}

// closeLightest closes up to count committees, and never the last.
func (s *step) closeLightest(count int) {
	open := s.openBy(func(c int) int { return s.loads[c] })
	for _, c := range open[:max(0, min(count, len(open)-1))] {
		s.close(c)
	}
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

// fillNewSeats gives every committee k seats, and reports whether the open ones
// could all be filled. The new seats of a closed committee stay vacant.
func (s *step) fillNewSeats(k int) bool {
	pool, vacancy := s.newPool(), s.vacancies()
	for c := range s.Committees {
		for len(s.Committees[c].Members) < k {
			s.Committees[c].Members = append(s.Committees[c].Members, vacancy())
		}
	}
	open := s.open()
	for index := s.Rule.PerLine; index < k; index++ {
		shuffle(s.random, open)
		for _, c := range open {
			if !pool.fill(seat{c, index}) {
				return false
			}
		}
	}
	return true
}

// vacancies returns a source of retired collectors that hold no seat, by which
// a vacant seat is marked. When those run out it makes up more, under names
// that no collector can have.
func (s *step) vacancies() func() uint32 {
	seated, id := s.seated(), -1
	return func() uint32 {
		for id++; id < len(seated); id++ {
			if !seated[id] && s.Collectors[id].Retired {
				return uint32(id)
			}
		}
		s.Collectors = append(s.Collectors, Collector{Name: fmt.Sprint(".vacant-", len(s.Collectors)), Retired: true})
		return uint32(len(s.Collectors) - 1)
	}
}
