package reports

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file keeps each collector to its allowance, and tells whose reports that is holding back.

// slackReports is how many of the largest reports short of its allowance a collector may stop sending.
const slackReports = 3

// largest is the most that a report on so many lines counts for, here or at its collector.
func largest(lines int) int { return wire.HeaderSize + wire.MaxReportSize(lines) + wire.ReportOverhead }

// Room returns for how many windows after the last final one a collector with so many lines surely has room.
func Room(schedule wire.Schedule, lines int) int64 {
	return int64(schedule.Allowance(lines)/largest(lines) - slackReports)
}

// Queued returns the seats whose collectors' allowances have been full within the last cutoff.
// Their missing reports may be next in line.
func (s *Store) Queued(active *state.ActiveEpoch) (queued []Pick) {
	lately := time.Now().Add(-wire.Cutoff)
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, committee := range active.Committees {
		pick := Pick{Committee: c}
		for seat, collector := range committee.Members {
			if a := s.account(collector); a.full() || a.fullAt.After(lately) {
				pick.Seats |= 1 << seat
			}
		}
		if pick.Seats != 0 {
			queued = append(queued, pick)
		}
	}
	return queued
}

func (a *account) full() bool { return a.fullFrom > 0 && a.held > a.fullFrom }

// hasRoom reports whether a collector's reports on open windows take at most so many
// bytes. It does not wait for Sweep: a Status may have told of a decision already. It needs s.mu, as does release.
func (s *Store) hasRoom(collector uint32, most int) bool {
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
	for committee, slot := range w.slots {
		for seat, findings := range slot.findings {
			if findings != nil {
				a := s.account(w.activeEpoch.Committees[committee].Members[seat])
				if a.full() {
					a.fullAt = time.Now()
				}
				a.held -= len(findings) + wire.ReportOverhead
			}
		}
	}
}
