package uplink

import (
	"slices"
	"sync"
)

// spooling follows the reports with strong alerts on their way to the disk. The others are not worth waiting for: see spoolDelay.
type spooling struct {
	mu      sync.Mutex
	running bool
	// underWay is in the order in which the reports were made.
	underWay []*unspooled
}

type unspooled struct {
	// submitted says that it is no longer waiting for its turn to be sent, so the spool's next pass will see it.
	submitted bool
	waiters   []func()
}

// AfterSpool calls do once the spool has dealt with every strong report so far. That is at once if there is none, or no spool. do must not block.
func (u *Uplink) AfterSpool(do func()) {
	s := &u.spooling
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.underWay) == 0 {
		do()
		return
	}
	last := s.underWay[len(s.underWay)-1]
	last.waiters = append(last.waiters, do)
}

func (s *spooling) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = true
}

// expect notes a new report. The caller says when that has been submitted.
func (s *spooling) expect() (submitted func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	report := new(unspooled)
	if s.running {
		s.underWay = append(s.underWay, report)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		report.submitted = true
	}
}

// beginPass comes before the spool looks at the reports, and passed after it has written them.
func (s *spooling) beginPass() (passed func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := 0
	for seen < len(s.underWay) && s.underWay[seen].submitted {
		seen++
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, report := range s.underWay[:seen] {
			for _, do := range report.waiters {
				do()
			}
		}
		s.underWay = slices.Delete(s.underWay, 0, seen)
	}
}
