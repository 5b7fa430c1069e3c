package placement

import (
	"cmp"
	"math/bits"
	"slices"
)

// Seats change hands only when an operator asks, and in ways that give liars
// no second draw. A collector that drops out keeps its seat, and a successor
// inherits one, so neither moves a liar. Once somebody has left without a
// successor, any new collector may be that one come back: it is doubtful, and
// each committee takes at most one such.

// seat is one place in the table.
type seat struct{ committee, index int }

func (s *step) holder(at seat) *uint32 { return &s.Committees[at.committee].Members[at.index] }

func (s *step) put(at seat, id uint32) {
	*s.holder(at) = id
	s.worn[at.committee] |= 1 << at.index
	s.changed = true
}

func (s *step) retire(id uint32) {
	c := &s.Collectors[id]
	*c = Collector{Name: c.Name, Host: c.Host, Retired: true}
	s.changed = true
}

// fits reports whether a draw may put a collector in a seat.
func (s *step) fits(at seat, id uint32) bool {
	candidate := s.Collectors[id]
	for index, member := range s.Committees[at.committee].Members {
		if index == at.index || member == id {
			continue
		}
		for _, other := range s.claimants(member, s.heirOf) {
			if other.machine() == candidate.machine() || (other.Doubtful && candidate.Doubtful) {
				return false
			}
		}
	}
	return true
}

func (s *step) available(id uint32) bool {
	c := s.Collectors[id]
	return !c.Retired && !c.Leaving && c.Succeeds == "" && !s.Excluded[id]
}

// spares returns the available collectors that have no seat, in random order,
// the doubtful ones last.
func (s *step) spares() []uint32 {
	var trusted, doubtful []uint32
	for id, seated := range s.seated() {
		switch {
		case seated || !s.available(uint32(id)):
		case s.Collectors[id].Doubtful:
			doubtful = append(doubtful, uint32(id))
		default:
			trusted = append(trusted, uint32(id))
		}
	}
	shuffle(s.random, trusted)
	shuffle(s.random, doubtful)
	return append(trusted, doubtful...)
}

// retireSpares retires the leavers that have no seat, or none with lines.
func (s *step) retireSpares() {
	for id, seated := range s.seated() {
		if !seated && s.Collectors[id].Leaving {
			s.retire(uint32(id))
		}
	}
	for c, committee := range s.Committees {
		if !committee.Evacuated && (!committee.Closed || !s.idle[c]) {
			continue
		}
		for _, id := range committee.Members {
			if !s.Collectors[id].Leaving {
				continue
			}
			if heir, ok := s.heirOf[s.Collectors[id].Name]; ok {
				s.Collectors[heir].Succeeds, s.Collectors[heir].Doubtful = "", true
			}
			s.retire(id)
			s.Departed++
		}
	}
}

// handOver gives leavers' seats to their successors, or else to spares, and
// reports whether any leaver remains.
func (s *step) handOver() (remaining bool) {
	pool := s.newPool()
	short := make([]int, len(s.Committees)) // the seats that nobody can take
	for c, committee := range s.Committees {
		for index, id := range committee.Members {
			if !s.Collectors[id].Leaving {
				continue
			}
			at := seat{c, index}
			heir, inherited := s.heirOf[s.Collectors[id].Name]
			switch {
			case !s.mayChange(c, index) || (committee.Closed && !inherited):
				remaining = true
				continue
			case inherited:
				s.Collectors[heir].Succeeds = ""
				s.put(at, heir)
			case pool.fill(at):
				s.Departed++
			default:
				short[c]++
				remaining = true
				continue
			}
			s.retire(id)
		}
	}
	s.shrink(short)
	return remaining
}

// pool holds who can take a seat that has no heir.
type pool struct {
	*step
	unseated []uint32
	benched  []seat // in closed committees that have given up their lines
}

func (s *step) newPool() *pool {
	p := &pool{step: s, unseated: s.spares()}
	for c, committee := range s.Committees {
		for index, id := range committee.Members {
			if committee.Closed && s.idle[c] && s.available(id) {
				p.benched = append(p.benched, seat{c, index})
			}
		}
	}
	shuffle(s.random, p.benched)
	return p
}

func (p *pool) fill(at seat) bool {
	if i := slices.IndexFunc(p.benched, func(from seat) bool { return p.fits(at, *p.holder(from)) }); i >= 0 {
		p.swap(at, p.benched[i]) // The leaver marks the bench as vacant.
		p.benched = slices.Delete(p.benched, i, i+1)
		return true
	}
	if i := slices.IndexFunc(p.unseated, func(id uint32) bool { return p.fits(at, id) }); i >= 0 {
		p.put(at, p.unseated[i])
		p.unseated = slices.Delete(p.unseated, i, i+1)
		return true
	}
	return false
}

func (s *step) swap(a, b seat) {
	first, second := *s.holder(a), *s.holder(b)
	s.put(a, second)
	s.put(b, first)
}

// closing reports whether some closed committee had lines before this step.
func (s *step) closing() bool {
	for c, committee := range s.Committees {
		if committee.Closed && !s.idle[c] {
			return true
		}
	}
	return false
}

// shrink closes enough committees for their members to fill the seats that
// nobody can take. It first lets any that are closing give up their lines.
func (s *step) shrink(short []int) {
	if s.closing() {
		return
	}
	needed := 0
	for _, seats := range short {
		needed += seats
	}
	open := s.open()
	shuffle(s.random, open)
	slices.SortStableFunc(open, func(a, b int) int { return cmp.Compare(short[b], short[a]) })
	for ; needed > 0 && len(open) > 1; needed, open = needed-s.Rule.PerLine, open[1:] {
		s.Committees[open[0]].Closed, s.Committees[open[0]].Stale = true, 0
		s.changed = true
	}
}

// grow makes committees out of spares. A spare that is doubtful, or shares a
// host with another, first trades places with a member drawn from the table.
func (s *step) grow() {
	k, spares := s.Rule.PerLine, s.spares()
	for open := len(s.open()); len(spares) >= k && open < s.Inventory.Count(); open++ {
		var members, rest []uint32
		hosts := map[string]bool{}
		admit := func(id uint32) bool {
			c := s.Collectors[id]
			if len(members) == k || c.Doubtful || hosts[c.machine()] {
				return false
			}
			members, hosts[c.machine()] = append(members, id), true
			return true
		}
		for _, id := range spares {
			if !admit(id) {
				rest = append(rest, id)
			}
		}
		for ; len(members) < k; rest = rest[1:] {
			if !s.trade(rest[0], admit) {
				return
			}
		}
		s.Committees = append(s.Committees, Committee{Members: members})
		s.loads, s.worn, s.idle = append(s.loads, 0), append(s.worn, 0), append(s.idle, true)
		spares, s.changed = rest, true
	}
}

// trade seats a spare in place of a random member whom admit takes.
func (s *step) trade(spare uint32, admit func(id uint32) bool) bool {
	open := s.open()
	shuffle(s.random, open)
	for _, c := range open {
		for _, index := range s.random.Perm(s.Rule.PerLine) {
			at := seat{c, index}
			if id := *s.holder(at); s.available(id) && s.mayChange(c, index) && s.fits(at, spare) && admit(id) {
				s.put(at, spare)
				return true
			}
		}
	}
	return false
}

// rotate shuffles some seats among the committees with the most stale ones.
func (s *step) rotate() {
	stale := func(c int) int { return bits.OnesCount64(s.Committees[c].Stale) }
	open := s.open()
	shuffle(s.random, open)
	slices.SortStableFunc(open, func(a, b int) int { return cmp.Compare(stale(b), stale(a)) })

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
