package detect

import "math"

// noticeFlag finds a series of successes, such as answered pings. Its failures are
// rare events like errors, and most of a window is enough of them.
func (s *series) noticeFlag(r *reading) {
	if s.Flag || s.Counter || s.Age < seeds || r.sorted[0] != 1 || r.sorted[len(r.sorted)-1] != 1 {
		return
	}
	level := max(s.Tracks[high].Level, -s.Tracks[low].Level)
	if math.Abs(level-1) < 0.05 && (s.Quantum == 0 || s.Quantum == 1) && s.Zeros < 0.1 {
		if s.Flag = true; s.rest() == 1 {
			s.Zeros = 1 - s.Zeros
		}
	}
}

// rest returns the value that stands for nothing having happened. A sparse
// flag is left as a gauge, whose first fall to zero is clear at once.
func (s *series) rest() float64 {
	if s.Flag && !s.sparse() {
		return 1
	}
	return 0
}
