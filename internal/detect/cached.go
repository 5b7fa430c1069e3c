package detect

import "gonum.org/v1/gonum/stat"

const (
	// A counter is taken for cached after a run of cachedAfter windows in which it
	// stood still for some samples, and rose by leapAt or more at another.
	cachedAfter = 8
	leapAt      = 1000
)

// cached marks a busy counter that is polled more often than its agent refreshes it.
// Only a whole window tells its rate, or shows that it has stopped.
func (s *series) cached() bool { return s.Counter && s.Leaps >= cachedAfter }

// average replaces a window's rates with their mean. If one of its steps is unknown, that may have been the leap.
func (r *reading) average(steps int) {
	if len(r.values) < steps {
		r.values = r.values[:0]
	} else if steps > 1 {
		r.values = append(r.values[:0], stat.Mean(r.values, nil))
	}
}

// learnLeaps starts the baseline afresh once the series is known to be cached.
// After the warm-up that would blind the line, and could lose a fault.
func (s *series) learnLeaps(r *reading) {
	if !s.Counter || s.cached() || s.Age >= WarmUp {
		return
	}
	switch {
	case r.zeros == len(r.values): // The cache may outlast a window.
	case 4*r.zeros < len(r.values) || r.sorted[len(r.sorted)-1]*float64(s.Interval)/1e9 < leapAt:
		s.Leaps = 0
	default:
		if s.Leaps++; s.cached() {
			s.forget()
		}
	}
}
