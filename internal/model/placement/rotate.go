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
	open := s.openAtRandom()
	if !slices.ContainsFunc(open, func(c int) bool { return stale(c) > 0 }) {
		return
	}
	// Those of one region come together, since they have members that can change places.
	slices.SortStableFunc(open, func(a, b int) int {
		return cmp.Or(stale(b)-stale(a), cmp.Compare(s.Committees[a].Region, s.Committees[b].Region))
	})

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
	drawn = append(drawn, s.partners(drawn, open)...)
	for _, at := range drawn {
		s.Committees[at.committee].Stale &^= 1 << at.index
		s.Collectors[*s.holder(at)].Doubtful = false // This draw is one that it could not choose.
	}
	s.redraw(drawn)
	s.changed = true
}

// partners returns further seats to draw, for the regions whose drawn collectors are all on one
// committee. Those could otherwise only change places with each other.
func (s *step) partners(drawn []seat, open []int) (further []seat) {
	lonely, first, busy := map[string]int{}, map[string]int{}, map[int]bool{}
	for _, at := range drawn {
		origin := s.Collectors[*s.holder(at)].Region
		if c, seen := first[origin]; !seen || c == at.committee {
			first[origin] = at.committee
			lonely[origin]++
		} else {
			lonely[origin] = 0
		}
		busy[at.committee] = true
	}
	for _, c := range open {
		for _, at := range s.drawSeats(c, s.Rule.PerLine) {
			if member := s.Collectors[*s.holder(at)]; !busy[c] && lonely[member.Region] > 0 && member.Covers(s.Committees[first[member.Region]].Region) {
				further = append(further, at)
				lonely[member.Region]--
			}
		}
	}
	return further
}

// redraw shuffles the holders of some seats. Only collectors that stand in one region change places, so every spread stays as it is.
func (s *step) redraw(drawn []seat) {
	origin := func(at seat) string { return s.Collectors[*s.holder(at)].Region }
	suits := func(at seat, id uint32) bool {
		return s.Collectors[id].Covers(s.Committees[at.committee].Region) && s.fits(at, id)
	}
	slices.SortStableFunc(drawn, func(a, b seat) int { return cmp.Compare(origin(a), origin(b)) })
	for _, hat := range slices.Collect(runs(drawn, func(a, b seat) bool { return origin(a) == origin(b) })) {
		before := make([]uint32, len(hat))
		for i, a := range hat {
			before[i] = *s.holder(a)
		}
		for i, a := range hat {
			if b := hat[i+s.random.IntN(len(hat)-i)]; suits(a, *s.holder(b)) && suits(b, *s.holder(a)) {
				s.swap(a, b)
			}
		}
		// A region may have only two or three seats in the draw. Chance alone would then leave most of their holders in place.
		for i, a := range hat {
			if origin(a) == "" || *s.holder(a) != before[i] {
				continue
			}
			for _, j := range s.random.Perm(len(hat)) {
				if b := hat[j]; b.committee != a.committee && suits(a, *s.holder(b)) && suits(b, *s.holder(a)) {
					s.swap(a, b)
					break
				}
			}
		}
	}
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
