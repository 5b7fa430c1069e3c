package main

import (
	"math"
	"slices"
)

const (
	// A fault must reach certain. A healthy line that reaches alarming would raise an alert by itself.
	certain  = 1e-12
	alarming = 1e-9
	// required is the share of faults, and of their windows, that must be certain.
	required = .99
	// grace is the polled windows that a line may take to recover.
	grace = 2
)

// levels are the values of t at which the share of healthy p <= t is checked.
var levels = [...]float64{1e-3, 1e-5, 1e-7, alarming}

// A ratio counts hits among tries.
type ratio struct{ hits, tries int }

func (r *ratio) count(hit bool) {
	r.tries++
	if hit {
		r.hits++
	}
}

func (r *ratio) add(other ratio) { r.hits, r.tries = r.hits+other.hits, r.tries+other.tries }

func (r ratio) short() bool { return float64(r.hits) < required*float64(r.tries) }

// A tally holds the counts that can be summed over cases.
type tally struct {
	healthy int              // verdicts on lines that had not yet failed
	below   [len(levels)]int // those at or under each level
	blind   ratio            // their polled windows that had none, after the first that had

	first, byFourth ratio // faults that were certain in their first full window, and in any of the first four
	held            ratio // full windows of faults that were certain
	ringing         ratio // windows after a recovery that were alarming
	stuck           ratio // recoveries that were still alarming when the run ended, or the next fault began
}

func (t *tally) add(other tally) {
	t.healthy += other.healthy
	for i, count := range other.below {
		t.below[i] += count
	}
	t.blind.add(other.blind)
	t.first.add(other.first)
	t.byFourth.add(other.byFourth)
	t.held.add(other.held)
	t.ringing.add(other.ringing)
	t.stuck.add(other.stuck)
}

// invalid reports whether some level is passed more often than chance explains:
// by four standard deviations, and by one more unless even one is unlikely.
func (t tally) invalid() bool {
	for i, level := range levels {
		allowed := level * float64(t.healthy)
		if float64(t.below[i]) > allowed+4*math.Sqrt(allowed)+min(1, 100*allowed) {
			return true
		}
	}
	return false
}

// A score is a case's tally, with a spot to look at for each way to fail.
type score struct {
	tally
	leastP            float64
	least, miss, ring *spot
}

// addLine scores one line. Its windows are healthy until its first fault; a
// window that a fault only partly covers counts for nothing.
func (s *score) addLine(at spot, verdicts []verdict, faults []fault, windowSeconds int) {
	before := func(second float64) int { return int(second) / windowSeconds }
	after := func(second float64) int { return int(math.Ceil(second / float64(windowSeconds))) }
	quietUntil := func(next int) int {
		if next < len(faults) {
			return before(faults[next].from)
		}
		return len(verdicts)
	}
	s.addHealthy(at, verdicts[:quietUntil(0)])
	for i, f := range faults {
		if !f.excused {
			s.addFault(at, verdicts, after(f.from), before(f.end()))
			s.addRecovery(at, verdicts, after(f.end()), quietUntil(i+1))
		}
	}
}

func (s *score) addHealthy(at spot, verdicts []verdict) {
	warm := false
	for window, v := range verdicts {
		if warm = warm || !math.IsNaN(v.p); warm && v.polled {
			s.blind.count(math.IsNaN(v.p))
		}
		if math.IsNaN(v.p) {
			continue
		}
		s.healthy++
		for i, level := range levels {
			if v.p <= level {
				s.below[i]++
			}
		}
		if s.least == nil || v.p < s.leastP {
			s.leastP, s.least = v.p, at.in(window)
		}
	}
}

// addFault counts a polled window with no verdict as a miss.
func (s *score) addFault(at spot, verdicts []verdict, from, to int) {
	var found []bool
	for window := from; window < to; window++ {
		if v := verdicts[window]; v.polled {
			hit := v.p <= certain
			found = append(found, hit)
			s.held.count(hit)
			if !hit && s.miss == nil {
				s.miss = at.in(window)
			}
		}
	}
	if len(found) > 0 {
		s.first.count(found[0])
		s.byFourth.count(slices.Contains(found[:min(4, len(found))], true))
	}
}

func (s *score) addRecovery(at spot, verdicts []verdict, from, to int) {
	polled, alarmed := 0, false
	for window := from; window < to; window++ {
		if !verdicts[window].polled {
			continue
		}
		if polled++; polled > grace {
			alarmed = verdicts[window].p <= alarming
			s.ringing.count(alarmed)
			if alarmed && s.ring == nil {
				s.ring = at.in(window)
			}
		}
	}
	if polled > grace {
		s.stuck.count(alarmed)
	}
}
