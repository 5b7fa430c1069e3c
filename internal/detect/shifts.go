package detect

import "math"

const (
	// A shift is slight if it moves a metric by under this share of its level.
	slightShare = 0.1
	// A window is odd if its pool would expect no more than oddAt like it in all that it has seen.
	oddAt = 1
	// enoughShifts is how many odd ones show that a pool's lines shift.
	enoughShifts = 2
	// watchful is how many windows it takes a new pool to see shifts begin and end.
	// Until then, a line is presumed to be in one this share of the time.
	watchful = 96
	presumed = 1e-4
	// mostUnmet is that share in the smallest pools, for shifts that are at most half as large.
	mostUnmet = 2e-3
)

func slight(move, level float64) bool { return math.Abs(move) < slightShare*math.Abs(level) }

// shifts is what a pool knows of slight, flat changes that went away by themselves.
//
// Each looks like a fault for as long as it lasts, so they must not teach the
// tails, which judge everything. They excuse only their like: a change that is
// slight, not much larger than they were, and not much older than they got.
type shifts struct {
	All, Windows float64 // how many there were, and how long they lasted in all
	// The rest are of the odd ones, and of the logs of their scores.
	Odd, Sum, Squares, Highest float64
}

func (s *shifts) learn(z float32, length uint16, odd bool) {
	s.All, s.Windows = s.All+1, s.Windows+float64(length)
	if size := math.Log(float64(z)); odd {
		s.Odd, s.Sum, s.Squares, s.Highest = s.Odd+1, s.Sum+size, s.Squares+size*size, max(s.Highest, size)
	}
}

func (s *shifts) halve() {
	if s.Odd < enoughShifts/2 {
		*s = shifts{}
	}
	*s = shifts{s.All / 2, s.Windows / 2, s.Odd / 2, s.Sum / 2, s.Squares / 2, s.Highest}
}

// odd reports whether the pool should not yet have seen a window with this chance.
// In its first windows, it has seen no long excursion end.
func (p *pool) odd(chance float64) bool {
	return p.Windows >= WarmUp/2 && chance*p.Levels.fitted < oddAt
}

// excuse returns the chance that a healthy line is in a slight shift that scores z, and has been for length windows.
func (p *pool) excuse(z float32, length uint16) float64 {
	s, seen := &p.Shifts, p.Levels.fitted+1
	chance := 0.0
	if p.Windows < watchful {
		chance = presumed
	}
	if s.Odd < enoughShifts {
		return chance
	}
	doubt, mean := 1+3/math.Sqrt(s.Odd), s.Sum/s.Odd
	spread := doubt * math.Sqrt(max(s.Squares/s.Odd-mean*mean, 0.01))
	beyond := max(math.Log(float64(z))-s.Highest, 0) / spread
	lasted := float64(length) / (doubt * s.Windows / s.All)
	return min(max(chance, s.Windows/seen*math.Exp(-beyond*beyond/2-lasted)), 1)
}

// unmet is excuse for a pool that has too few windows to have met its lines' shifts.
// It supposes that one was missed. A small pool may stay so for good, so the chance
// falls with length, and a fault that stays alerts in the end.
func (p *pool) unmet(z float32, length uint16) float64 {
	seen := p.Levels.fitted + 1
	if seen >= seasoned || p.Shifts.Odd >= enoughShifts {
		return 0
	}
	return min(longest/seen, mostUnmet) * math.Sqrt(calmScore/float64(z)) * math.Exp(-2*float64(length)/longest)
}
