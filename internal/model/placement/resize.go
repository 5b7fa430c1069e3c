package placement

import (
	"maps"
	"slices"
)

// plan finds the quotas that the work of a change ends with, unless the epoch has them.
// They are fixed once, so that its steps cannot chase a target that moves.
func (s *step) plan() error {
	if s.Quotas == nil {
		present, seated := map[string]int{}, s.seated()
		for region, open := range s.openByRegion() {
			present[region] = len(open)
		}
		fleet := s.fleetOf(func(id uint32) bool { return seated[id] || !s.Excluded[id] })
		l, err := fleet.layOut(max(s.Rule.PerLine, s.Change.PerLine), present)
		switch {
		case err == nil:
			s.Quotas = l.quotas()
		case s.regional:
			return err
		default: // With one region, the rehearsal can say just what is missing.
			s.Quotas = []Quota{{Committees: 1, Spread: s.Rule.PerLine}}
		}
	}
	s.quotas = map[string]Quota{}
	for _, quota := range s.Quotas {
		s.quotas[quota.Region] = quota
	}
	return nil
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

// meetQuotas takes committees from the regions that have too many. They serve
// the regions that have too few, or else close. Every region ends with at least one.
func (s *step) meetQuotas() {
	open := s.openByRegion()
	for _, quota := range s.Quotas {
		if len(open[quota.Region]) == 0 && !s.regrouping && s.newExchange().found(quota.Region, reaching) {
			open[quota.Region] = []int{len(s.Committees) - 1}
		}
	}
	var surplus []int
	for _, region := range slices.Sorted(maps.Keys(open)) {
		committees := s.leastUseful(open[region])
		surplus = append(surplus, committees[:max(0, len(committees)-s.quotas[region].Committees)]...)
	}
	for had, wanted := 0, true; wanted && len(surplus) > 0; had++ { // In rounds, so that those with none come first.
		wanted = false
		for _, quota := range s.Quotas {
			if wanted = wanted || quota.Committees > had; len(open[quota.Region]) == had && had < quota.Committees && len(surplus) > 0 {
				at := s.bestFor(quota.Region, surplus)
				c := surplus[at]
				s.Committees[c].Region, s.relabelled[c], s.changed = quota.Region, true, true
				open[quota.Region], surplus = append(open[quota.Region], c), slices.Delete(surplus, at, at+1)
			}
		}
	}
	for _, c := range surplus {
		s.close(c)
	}
	for _, quota := range s.Quotas {
		if len(open[quota.Region]) == 0 {
			s.foundFirst(quota.Region)
		}
	}
}

// foundFirst gives a region its first committee. If the spares cannot sit together, and one step cannot free enough
// members who can, it frees as many as it may. The region's lines stay where they are until a later step.
func (s *step) foundFirst(region string) {
	if s.newExchange().found(region, anybody) || s.closing() || s.regrouping { // Then no line can stay where it is.
		return
	}
	x := s.newExchange()
	c, vacant := s.addCommittee(region)
	fill := func() { vacant = slices.DeleteFunc(vacant, func(at seat) bool { return x.fillBest(at, anybody) }) }
	changed, worn := s.changed, slices.Clone(s.worn[:c])
	fill()
	paced := len(x.undo)
	x.movable = func(int, int) bool { return true }
	fill()
	if s.preparations++; len(vacant) > 0 || s.preparations > maxPreparations {
		paced = 0
	} else {
		s.awaited = append(s.awaited, region)
	}
	x.undoTo(paced)
	s.dropCommittee(c)
	s.changed = changed || !slices.Equal(worn, s.worn)
}

// leastUseful orders committees by the members that they must lose, the most first, and then by load.
func (s *step) leastUseful(committees []int) []int {
	losing := map[int]int{}
	for _, c := range committees {
		losing[c] = s.strays(c)
		for _, id := range s.Committees[c].Members {
			if s.Collectors[s.successorOf(id)].Leaving {
				losing[c]++
			}
		}
	}
	committees = slices.Clone(committees)
	shuffle(s.random, committees)
	slices.SortStableFunc(committees, func(a, b int) int {
		if losing[a] != losing[b] {
			return losing[b] - losing[a]
		}
		return s.loads[a] - s.loads[b]
	})
	return committees
}

// bestFor returns the index of the committee, among the first few, that has most members who reach a region.
func (s *step) bestFor(region string, committees []int) (best int) {
	const compared = 64
	most := -1
	for at, c := range committees[:min(len(committees), compared)] {
		if reach := s.reachers(c, region); reach > most {
			best, most = at, reach
		}
	}
	return best
}

// reachers counts the members of a committee that stay and reach a region.
func (s *step) reachers(c int, region string) (count int) {
	for _, id := range s.Committees[c].Members {
		if s.available(id) && s.Collectors[id].Covers(region) {
			count++
		}
	}
	return count
}

// shrink closes enough committees for their members to fill some seats that nobody can take.
// A quota can be too high for that, since it knows nothing of doubts. No region loses its last committee.
func (s *step) shrink(short []seat) {
	lacking, open := map[int]int{}, s.openByRegion()
	for _, at := range short {
		lacking[at.committee]++
	}
	needed, region := len(short), s.Committees[short[0].committee].Region
	for _, c := range s.openBy(func(c int) int { return -lacking[c]*(MaxPerLine+1) - s.reachers(c, region) }) {
		if own := s.Committees[c].Region; needed > 0 && len(open[own]) > 1 {
			s.close(c)
			needed, open[own] = needed-s.Rule.PerLine, open[own][1:]
		}
	}
}

// grow makes committees out of spares, for the regions that are under their quotas.
func (s *step) grow() {
	open := s.openByRegion()
	var x *exchange
	for _, quota := range s.Quotas {
		for range quota.Committees - len(open[quota.Region]) {
			if x == nil {
				x = s.newExchange()
			}
			if !x.found(quota.Region, even) {
				break
			}
		}
	}
}

// found adds a committee for a region, if all its seats can be filled.
func (x *exchange) found(region string, least rigour) bool {
	if sum(x.pools, func(p *pool) int { return len(p.spares) }) < x.Rule.PerLine {
		return false
	}
	c, vacant := x.addCommittee(region)
	_, ok := x.fillAll(vacant, least)
	if !ok {
		x.dropCommittee(c)
	}
	return ok
}

func (s *step) addCommittee(region string) (c int, vacant []seat) {
	c, s.Committees = len(s.Committees), append(s.Committees, Committee{Region: region})
	s.loads, s.worn, s.idle, s.frozen, s.relabelled = append(s.loads, 0), append(s.worn, 0), append(s.idle, true), append(s.frozen, false), append(s.relabelled, false)
	return c, s.addSeats(c, s.Rule.PerLine)
}

// dropCommittee takes back the one that was just added.
func (s *step) dropCommittee(c int) {
	s.Committees, s.loads, s.worn, s.idle, s.frozen, s.relabelled = s.Committees[:c], s.loads[:c], s.worn[:c], s.idle[:c], s.frozen[:c], s.relabelled[:c]
}

// addSeats gives a committee vacant seats until it has k, and returns them.
func (s *step) addSeats(c, k int) (added []seat) {
	for index := len(s.Committees[c].Members); index < k; index++ {
		s.Committees[c].Members, added = append(s.Committees[c].Members, s.vacancy()), append(added, seat{c, index})
		s.worn[c] |= 1 << index
	}
	return added
}
