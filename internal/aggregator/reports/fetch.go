package reports

import (
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Pick is a mask of one committee's seats.
type Pick struct {
	Committee int
	Seats     uint64
}

// Batch has those of the picked seats, by seat.
type Batch struct {
	Pick
	Findings []wire.Findings
}

// Held returns, for each of a window's committees, the seats whose reports are here.
func (s *Store) Held(key Key, active *state.ActiveEpoch) []uint64 {
	held, _ := s.HeldAndCopies(key, active)
	return held
}

// HeldAndCopies is Held, and those of the seats that have come only as second copies.
func (s *Store) HeldAndCopies(key Key, active *state.ActiveEpoch) (held, copies []uint64) {
	held, copies = make([]uint64, len(active.Committees)), make([]uint64, len(active.Committees))
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.held(key, active); w != nil {
		for c := range w.slots {
			held[c], copies[c] = w.slots[c].seats, w.slots[c].copies
		}
	}
	return held, copies
}

// HeldLive returns the closed windows that can still be published, and on which a collector's report is here as more than a copy.
// It reports whether that is all of them.
func (s *Store) HeldLive(collector uint32) (windows []int64, all bool) {
	head, now := s.head(), s.now()
	overdue, closed := head.Schedule.LastOverdue(now), head.Schedule.LastClosed(now)
	for window := overdue + 1; window <= closed; window++ {
		active := head.EpochFor(window)
		committee, seat, seated := active.Seat(collector)
		s.mu.Lock()
		if w := s.held(Key{window, active.Number}, active); seated && w != nil && (w.slots[committee].seats&^w.slots[committee].copies)>>seat&1 == 1 {
			windows = append(windows, window)
		}
		s.mu.Unlock()
	}
	return windows, len(windows) == int(closed-overdue)
}

// Posters returns the seats of those members whose last reports came in JSON.
func (s *Store) Posters(members []uint32) (seats uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for seat, collector := range members {
		if s.account(collector).posts {
			seats |= 1 << seat
		}
	}
	return seats
}

// Grown yields a value when a report has been taken since it last did.
func (s *Store) Grown() <-chan struct{} { return s.grown }

// BacklogGrown is Grown for the reports on missed windows.
func (s *Store) BacklogGrown() <-chan struct{} { return s.backlogGrown }

// Fetch returns those of the picked reports that are here.
func (s *Store) Fetch(key Key, pick Pick) Batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	var slot slot
	if w := s.windows[key]; w != nil {
		slot = w.slots[pick.Committee]
	}
	pick.Seats &= slot.seats
	reports := Batch{Pick: pick, Findings: make([]wire.Findings, len(slot.findings))}
	for seat, findings := range slot.findings {
		if pick.Seats>>seat&1 == 1 {
			reports.Findings[seat] = findings
		}
	}
	return reports
}

// Adopt holds reports that were fetched from another aggregator, in the seats that are empty here.
func (s *Store) Adopt(key Key, active *state.ActiveEpoch, fetched []Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, reports := range fetched {
		w := s.open(key, active)
		for seat, findings := range reports.Findings {
			if (reports.Seats&^w.slots[reports.Committee].seats)>>seat&1 == 1 {
				s.put(w, reports.Committee, seat, findings)
			}
		}
	}
}

// Decode passes the reports to use, by seat, with nil for a missing one. They are valid only during the call.
// A malformed copy has no verdict on any line, which its sender could have said anyway.
func (r Batch) Decode(active *state.ActiveEpoch, use func([]*fdr.Report)) {
	lines := len(active.Committees[r.Committee].Lines)
	reports := make([]*fdr.Report, active.Rule.PerLine)
	for seat, findings := range r.Findings {
		if r.Seats>>seat&1 == 0 {
			continue
		}
		reports[seat] = scratch.Get().(*fdr.Report)
		defer scratch.Put(reports[seat])
		if findings.Decode(reports[seat], lines) != nil {
			*reports[seat] = withoutVerdicts(lines)
		}
	}
	use(reports)
}

func withoutVerdicts(lines int) fdr.Report {
	report := fdr.Report{NoData: make([]uint32, lines)}
	for position := range report.NoData {
		report.NoData[position] = uint32(position)
	}
	return report
}
