package shard

import (
	"time"

	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

const (
	// Grace is how long after the close a report is still punctual.
	Grace = 500 * time.Millisecond
	// habit is for how many windows one punctual report makes a collector count as punctual.
	habit = 3
)

// Hear notes that a collector is alive.
func (s *Shard) Hear(collector uint32) {
	now := s.now().UnixMilli()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.account(collector).heardMS = now
}

// attend notes that a collector offers a report, whether or not it will be taken.
func (s *Shard) attend(collector uint32, window int64, schedule wire.Schedule, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.account(collector)
	a.heardMS = now.UnixMilli()
	if window > a.punctual[0] && window <= schedule.At(now.Add(lead)) && !now.After(schedule.Close(window).Add(Grace)) {
		a.punctual = [2]int64{window, a.punctual[0]}
	}
}

// Heard returns, for each committee, the seats that have shown life in the last window or so.
func (s *Shard) Heard(term *state.Term) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heard(term)
}

// The rest needs s.mu.

func (s *Shard) heard(term *state.Term) []uint64 {
	lately := s.now().Add(-s.head().Schedule.Window - wire.LinkTimeout).UnixMilli()
	return s.seats(term, func(a *account) bool { return a.heardMS >= lately })
}

// punctual returns the seats that were punctual in one of the habit windows before the given one.
func (s *Shard) punctual(term *state.Term, window int64) []uint64 {
	recent := func(w int64) bool { return window-habit <= w && w < window }
	return s.seats(term, func(a *account) bool { return recent(a.punctual[0]) || recent(a.punctual[1]) })
}

func (s *Shard) seats(term *state.Term, chosen func(*account) bool) []uint64 {
	seats := make([]uint64, len(term.Committees))
	for c, committee := range term.Committees {
		for seat, collector := range committee.Members {
			if chosen(s.account(collector)) {
				seats[c] |= 1 << seat
			}
		}
	}
	return seats
}
