package reports

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file keeps each collector to its allowance, and tells whose reports a backlog is holding back.

// fullFrom is the most that a collector can have here and surely go on sending.
func fullFrom(schedule wire.Schedule) wire.Share { return wire.WholeShare - 3*schedule.LargestShare() }

// Room returns for how many windows after the last final one every collector surely has room.
func Room(schedule wire.Schedule) int64 { return int64(fullFrom(schedule) / schedule.LargestShare()) }

// Queued returns the seats whose collectors' allowances have been full within the last cutoff.
// Their missing reports may be next in line.
func (s *Store) Queued(active *state.ActiveEpoch) []Pick {
	full := fullFrom(s.head().Schedule)
	return s.seats(active, func(a *account) bool { return a.held > full || a.wasFull() })
}

// wasFull reports whether room has been made in a full allowance within the last cutoff.
func (a *account) wasFull() bool { return time.Since(a.fullAt) < wire.Cutoff }

// Turnout splits the seats that have a report on a window by whether it had come by some time.
// One that was only waiting for room counts as early.
func (s *Store) Turnout(key Key, by time.Time) (early, recent []Pick) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.windows[key]; w != nil {
		for committee, slot := range w.slots {
			var since uint64
			for seat, came := range slot.cameMS {
				if came > by.UnixMilli() {
					since |= 1 << seat
				}
			}
			early, recent = append(early, Pick{committee, slot.seats &^ since}), append(recent, Pick{committee, since})
		}
	}
	return early, recent
}

// Gaining returns the seats whose collectors have gained on a backlog within a link's timeout.
// Their missing reports may be on their way, behind the older ones.
func (s *Store) Gaining(active *state.ActiveEpoch) []Pick {
	lately := time.Now().Add(-wire.LinkTimeout)
	return s.seats(active, func(a *account) bool { return a.gainedAt.After(lately) })
}

// burst is the longest run of overdue reports that says nothing of a slow network. A new holder's requests bring one.
const burst = 2 * time.Second

// noteAge takes the age of a new report. A collector whose reports only stay late gains nothing, so no wait for it is endless.
func (a *account) noteAge(schedule wire.Schedule, age time.Duration) {
	if age <= wire.Cutoff {
		return
	}
	now := time.Now()
	if now.Sub(a.overdueAt) > wire.LinkTimeout+schedule.Window {
		a.lag, a.overdueFrom = age, now
	} else if age < a.lag-schedule.Window/4 {
		if a.lag = age; now.Sub(a.overdueFrom) > burst {
			a.gainedAt = now
		}
	}
	a.overdueAt = now
}

func (s *Store) seats(active *state.ActiveEpoch, chosen func(*account) bool) (picks []Pick) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, committee := range active.Committees {
		pick := Pick{Committee: c}
		for seat, collector := range committee.Members {
			if chosen(s.account(collector)) {
				pick.Seats |= 1 << seat
			}
		}
		if pick.Seats != 0 {
			picks = append(picks, pick)
		}
	}
	return picks
}

// hasRoom reports whether a collector's reports on open windows take at most such a
// share. It does not wait for Sweep: a Status may have told of a decision already. It needs s.mu, as does release.
func (s *Store) hasRoom(collector uint32, most wire.Share) bool {
	if s.account(collector).held > most {
		last := over(s.head(), s.now())
		for key, w := range s.windows {
			if key.Window <= last {
				s.release(w)
			}
		}
	}
	return s.account(collector).held <= most
}

func (s *Store) release(w *window) {
	if w.released {
		return
	}
	w.released = true
	schedule := s.head().Schedule
	for committee, slot := range w.slots {
		for seat, findings := range slot.findings {
			if findings != nil {
				seated := w.activeEpoch.Committees[committee]
				a := s.account(seated.Members[seat])
				if a.held > fullFrom(schedule) {
					a.fullAt = time.Now()
				}
				a.held -= schedule.Share(findings, len(seated.Lines))
			}
		}
	}
}
