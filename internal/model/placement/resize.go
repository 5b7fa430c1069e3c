package placement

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
	open := s.openBy(func(c int) int { return -short[c] })
	for ; needed > 0 && len(open) > 1; needed, open = needed-s.Rule.PerLine, open[1:] {
		s.close(open[0])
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
		s.loads, s.worn, s.idle, s.frozen = append(s.loads, 0), append(s.worn, 0), append(s.idle, true), append(s.frozen, false)
		spares, s.changed = rest, true
	}
}

// trade seats a spare in place of a random member whom admit takes.
func (s *step) trade(spare uint32, admit func(id uint32) bool) bool {
	for _, c := range s.openAtRandom() {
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
