package reports

import (
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Hear notes that a collector is alive.
func (s *Store) Hear(collector uint32) {
	now := s.now().UnixMilli()
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.account(collector)
	if a.heardMS == 0 {
		s.callers = append(s.callers, collector)
	}
	a.heardMS = now
}

// Heard returns, for each committee, the seats that have shown life in the last window or so.
func (s *Store) Heard(active *state.ActiveEpoch) []uint64 {
	return s.heardWhere(active, func(*account) bool { return true })
}

// picks leaves out the committees that have no seats.
func picks(seats []uint64) (some []Pick) {
	for committee := range seats {
		if seats[committee] != 0 {
			some = append(some, Pick{committee, seats[committee]})
		}
	}
	return some
}

// heardWhere is Heard for the collectors whose accounts pass a test. It holds s.mu for that.
func (s *Store) heardWhere(active *state.ActiveEpoch, passes func(*account) bool) []uint64 {
	lately := s.now().Add(-s.head().Schedule.Window - wire.LinkTimeout).UnixMilli()
	seats := make([]uint64, len(active.Committees))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, collector := range s.callers {
		if a := &s.collectors[collector]; a.heardMS >= lately && passes(a) {
			if committee, seat, seated := active.Seat(collector); seated {
				seats[committee] |= 1 << seat
			}
		}
	}
	return seats
}
