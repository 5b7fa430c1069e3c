package placement

import (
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
