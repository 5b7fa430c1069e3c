package placement

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
)

// rotate shuffles some seats among the committees with the most stale ones.
func (s *step) rotate() {
	stale := func(c int) int { return bits.OnesCount64(s.Committees[c].Stale) }
	open := s.openBy(func(c int) int { return -stale(c) })

	var drawn []seat
	committees, most := 0, 0
	for _, c := range open {
		if committees == s.Change.Batch {
			break
		}
		seats := s.drawSeats(c, max(most, stale(c)))
		// A committee that is done only lends seats to those that are not.
		if len(seats) > 0 && (most > 0 || s.Committees[c].Stale&(1<<seats[0].index) != 0) {
			drawn, committees, most = append(drawn, seats...), committees+1, max(most, len(seats))
		}
	}
	if committees < 2 {
		return
	}
	for _, at := range drawn {
		s.Committees[at.committee].Stale &^= 1 << at.index
		s.Collectors[*s.holder(at)].Doubtful = false // This draw is one that it could not choose.
	}
	for i, a := range drawn {
		if b := drawn[i+s.random.IntN(len(drawn)-i)]; s.fits(a, *s.holder(b)) && s.fits(b, *s.holder(a)) {
			s.swap(a, b)
		}
	}
	s.changed = true
}

// drawSeats picks up to limit seats of a committee that may change, the stale ones first.
func (s *step) drawSeats(c, limit int) (seats []seat) {
	committee, order := s.Committees[c], s.random.Perm(s.Rule.PerLine)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(committee.Stale>>b&1, committee.Stale>>a&1) })
	worn := s.worn[c]
	for _, index := range order {
		if len(seats) < limit && s.available(committee.Members[index]) && s.mayChange(c, index) {
			seats = append(seats, seat{c, index})
			s.worn[c] |= 1 << index
		}
	}
	s.worn[c] = worn
	return seats
}

// Rotate starts to draw every seat again under a new key, in batch committees
// at a time, or a sixteenth of them if batch is 0.
func (d *Draft) Rotate(key Key, batch int) error {
	open := d.next.open()
	switch {
	case len(open) < 2:
		return errors.New("a cluster with one committee has no placement to hide")
	case batch == 0:
		batch = max(4, len(open)/16)
	case batch < 2:
		return errors.New("a rotation mixes at least 2 committees at a time")
	}
	d.next.key, d.next.Change.Batch = key, batch
	for _, c := range open {
		d.next.Committees[c].Stale = 1<<d.next.Rule.PerLine - 1
	}
	return nil
}
