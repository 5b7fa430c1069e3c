package reports

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file keeps each collector to its allowance, and tells whose reports that is holding back.

// fullFrom is the most that a collector can have here and surely go on sending.
func fullFrom(schedule wire.Schedule) wire.Share { return wire.WholeShare - 3*schedule.LargestShare() }

// Room returns for how many windows after the last final one every collector surely has room.
func Room(schedule wire.Schedule) int64 { return int64(fullFrom(schedule) / schedule.LargestShare()) }

// Queued returns the seats whose collectors' allowances have been full within the last cutoff.
// Their missing reports may be next in line.
func (s *Store) Queued(active *state.ActiveEpoch) (queued []Pick) {
	lately, full := time.Now().Add(-wire.Cutoff), fullFrom(s.head().Schedule)
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, committee := range active.Committees {
		pick := Pick{Committee: c}
		for seat, collector := range committee.Members {
			if a := s.account(collector); a.held > full || a.fullAt.After(lately) {
				pick.Seats |= 1 << seat
			}
		}
		if pick.Seats != 0 {
			queued = append(queued, pick)
		}
	}
	return queued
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
