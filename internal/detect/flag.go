package detect

import (
	"math"
	"regexp"
)

// statusName is of metrics such as SNMP's ifOperStatus, where 1 is up and each larger number a way of being down.
var statusName = regexp.MustCompile(`(?i)(status|state)$`)

// learnFlag finds a series of successes, such as answered pings. Its failures are
// rare events like errors, and most of a window is enough of them.
func (s *series) learnFlag(r *reading) {
	up := &s.Tracks[high]
	if s.Flag && up.Level != 0 { // The return of its successes is no fault.
		up.Level = max(up.Level, 1)
	}
	flag := r.binary()
	if !s.Flag {
		atOne := math.Abs(max(up.Level, -s.Tracks[low].Level)-1) < 0.05 && r.sorted[0] == 1
		flag = flag && atOne && !s.Counter && s.Age >= seeds && (s.Quantum == 0 || s.Quantum == 1) && s.Zeros < 0.1
	}
	if flag != s.Flag && !s.sparse() {
		s.Zeros = 1 - s.Zeros
	}
	s.Flag = flag
}

// rest returns the value that stands for nothing having happened. A sparse
// flag is left as a gauge, whose first fall to zero is clear at once.
func (s *series) rest() float64 {
	if s.Flag && !s.sparse() {
		return 1
	}
	return 0
}

// down reports whether a level says by its number that a line which was up is down.
func (t *track) down(m *metric, level float64) bool {
	return math.Abs(t.Level-1) < 0.2 && level >= 2 && statusName.MatchString(m.Name)
}
