package shard

import (
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// Hear notes that a collector is alive.
func (s *Shard) Hear(collector uint32) {
	now := s.now().UnixMilli()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.account(collector).heardMS = now
}

// Heard returns, for each committee, the seats that have shown life in the last window or so.
func (s *Shard) Heard(term *state.Term) []uint64 {
	lately := s.now().Add(-s.head().Schedule.Window - wire.LinkTimeout).UnixMilli()
	seats := make([]uint64, len(term.Committees))
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, committee := range term.Committees {
		for seat, collector := range committee.Members {
			if s.account(collector).heardMS >= lately {
				seats[c] |= 1 << seat
			}
		}
	}
	return seats
}
