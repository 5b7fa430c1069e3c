package placement

import "slices"

// slack is how far from the mean a committee's load may drift before lines move.
const slack = 0.2

// moveLines houses new lines and those of closed committees, and evens out
// loads that have drifted. A pinned line stays.
func (s *step) moveLines() {
	open := s.openAtRandom()
	if len(open) == 0 {
		return
	}
	housed := 0
	for _, c := range open {
		housed += s.loads[c]
	}
	if housed < s.Inventory.Count() {
		s.house(open, s.lines(func(line, home uint32) bool {
			return home == nowhere || s.Committees[home].Evacuated || (s.Committees[home].Closed && !s.Pinned.Has(line))
		}))
	}

	mean := float64(s.Inventory.Count()) / float64(len(open))
	if !slices.ContainsFunc(open, func(c int) bool {
		return float64(s.loads[c]) < (1-slack)*mean-1 || float64(s.loads[c]) > (1+slack)*mean+1
	}) {
		return
	}
	excess := make([]int, len(s.loads))
	slices.SortStableFunc(open, func(a, b int) int { return s.loads[a] - s.loads[b] })
	for i, c := range open {
		excess[c] = s.loads[c] - (s.Inventory.Count()+i)/len(open) // The fullest keep the remainder.
	}
	var moving []uint32
	for _, line := range s.lines(func(line, _ uint32) bool { return !s.Pinned.Has(line) }) {
		if home := s.homes[line]; excess[home] > 0 {
			excess[home]--
			moving = append(moving, line)
		}
	}
	s.house(slices.DeleteFunc(open, func(c int) bool { return s.loads[c] > int(mean) }), moving)
}

// lines returns the active lines that match, in random order.
func (s *step) lines(match func(line, home uint32) bool) (lines []uint32) {
	for line, home := range s.homes {
		if s.Inventory.active[line] && match(uint32(line), home) {
			lines = append(lines, uint32(line))
		}
	}
	shuffle(s.random, lines)
	return lines
}

// house gives each line in turn to the least loaded of the open committees.
func (s *step) house(open []int, lines []uint32) {
	for _, line := range lines {
		if home := s.homes[line]; home != nowhere {
			s.loads[home]--
		}
	}
	for level := 0; len(lines) > 0; level++ {
		for _, c := range open {
			if s.loads[c] <= level && len(lines) > 0 {
				s.homes[lines[0]], lines = uint32(c), lines[1:]
				s.loads[c]++
				s.changed = true
			}
		}
	}
}
