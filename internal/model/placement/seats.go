package placement

import (
	"fmt"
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

func (s *step) swap(a, b seat) {
	first, second := *s.holder(a), *s.holder(b)
	s.put(a, second)
	s.put(b, first)
}

func (s *step) retire(id uint32) {
	c := &s.Collectors[id]
	*c = Collector{Name: c.Name, Host: c.Host, Retired: true}
	s.changed = true
}

// fits reports whether a collector can sit with the other members of a committee, whatever region it serves.
func (s *step) fits(at seat, id uint32) bool {
	candidate := &s.Collectors[id]
	clashes := func(other uint32) bool {
		c := &s.Collectors[other]
		return !c.Retired && (c.Host != "" && c.Host == candidate.Host || c.Doubtful && candidate.Doubtful)
	}
	for index, member := range s.Committees[at.committee].Members {
		if index != at.index && member != id && (clashes(member) || clashes(s.successorOf(member))) {
			return false
		}
	}
	return true
}

// successorOf returns who is promised a member's seat, or else the member.
func (s *step) successorOf(member uint32) uint32 {
	if c := &s.Collectors[member]; c.Leaving {
		if heir, ok := s.heirOf[c.Name]; ok {
			return heir
		}
	}
	return member
}

// stray reports whether a seat's holder cannot measure its committee's lines.
func (s *step) stray(at seat) bool {
	return !s.Collectors[*s.holder(at)].Covers(s.Committees[at.committee].Region)
}

// strays counts those of a committee.
func (s *step) strays(c int) (count int) {
	for index := range s.Committees[c].Members {
		if s.stray(seat{c, index}) {
			count++
		}
	}
	return count
}

// others returns where the members stand that will stay on a committee, but for the one in some seat.
func (s *step) others(at seat) (m mix) {
	committee := &s.Committees[at.committee]
	for index, member := range committee.Members {
		if c := &s.Collectors[s.successorOf(member)]; index != at.index && !c.Retired && !c.Leaving && c.Covers(committee.Region) {
			m.add(c.Region)
		}
	}
	return m
}

// crowds reports whether one more member from a region would pass a committee's spread.
func (s *step) crowds(c int, others mix, origin string) bool {
	quota, planned := s.quotas[s.Committees[c].Region]
	return planned && origin != "" && others.of(origin) >= quota.Spread
}

func (s *step) available(id uint32) bool {
	c := &s.Collectors[id]
	return !c.Retired && !c.Leaving && c.Succeeds == "" && !s.Excluded[id]
}

// retireSpares retires the leavers that have no seat, or none with lines. The other
// members of a closed committee become spares once it has given up its lines.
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
		for index, id := range committee.Members {
			if member := s.Collectors[id]; member.Leaving {
				if heir, ok := s.heirOf[member.Name]; ok {
					s.Collectors[heir].Succeeds, s.Collectors[heir].Doubtful = "", true
				}
				s.retire(id)
				s.Departed++
			} else if !member.Retired && s.idle[c] {
				committee.Members[index] = s.vacancy()
			}
		}
	}
}

// vacancy returns the collector that marks a vacant seat: a retired one, under a name that no other can have.
func (s *step) vacancy() uint32 {
	if s.vacant == nowhere {
		const name = ".vacant"
		at := slices.IndexFunc(s.Collectors, func(c Collector) bool { return c.Name == name })
		if at < 0 {
			at, s.Collectors = len(s.Collectors), append(s.Collectors, Collector{Name: name, Retired: true})
		}
		s.vacant = uint32(at)
	}
	return s.vacant
}

// handOver gives leavers' seats to their successors.
func (s *step) handOver() {
	for c, committee := range s.Committees {
		for index, id := range committee.Members {
			if heir := s.successorOf(id); heir != id && s.mayChange(c, index) {
				s.Collectors[heir].Succeeds = ""
				s.put(seat{c, index}, heir)
				s.retire(id)
			}
		}
	}
}

// mend gives new members to the seats that need them: those of leavers and strays first, and then
// those that pass a spread. If the first cannot be filled, the spread gives way, and then committees close.
func (s *step) mend() {
	x := s.newExchange()
	unfit := func(at seat) bool {
		id := *s.holder(at)
		return s.successorOf(id) == id && (s.Collectors[id].Leaving || s.stray(at))
	}
	stuck := func() bool { return !s.changed && !x.blocked && !s.closing() }
	short := x.refill(unfit, even)
	if len(short) > 0 && stuck() {
		if short = x.refill(unfit, reaching); stuck() {
			s.shrink(short)
		}
	}
	if s.regional && !s.Widening() {
		x.refill(func(at seat) bool {
			id := *s.holder(at)
			return s.available(id) && !s.stray(at) && s.crowds(at.committee, s.others(at), s.Collectors[id].Region)
		}, even)
	}
}

// checkReach refuses a table in which a line would for good have a member that cannot measure it.
func (s *step) checkReach() error {
	for c, committee := range s.Committees {
		if strays := s.strays(c); strays > 0 && s.loads[c] > 0 {
			return fmt.Errorf("region %q would lack %d collectors that reach it and can sit together: enrol others on more hosts, or trust the new ones with apply --trust", committee.Region, strays)
		}
	}
	return nil
}
