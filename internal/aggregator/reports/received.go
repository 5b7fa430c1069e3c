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
	s.account(collector).heardMS = now
}

// Heard returns, for each committee, the seats that have shown life in the last window or so.
func (s *Store) Heard(active *state.ActiveEpoch) []uint64 {
	lately := s.now().Add(-s.head().Schedule.Window - wire.LinkTimeout).UnixMilli()
	seats := make([]uint64, len(active.Committees))
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, committee := range active.Committees {
		for seat, collector := range committee.Members {
			if s.account(collector).heardMS >= lately {
				seats[c] |= 1 << seat
			}
		}
	}
	return seats
}
