package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// standby asks for a window's reports before its close, in the committees whose earlier owners are silent or were so lately.
//
// Collectors leave a dead owner one by one, each some seconds after it next uses that link, and they return
// one by one too. The reports of those few would miss the set. Asking after the close would cost every window
// a round trip, and waiting for the replies would let liars hold it up.
type standby struct {
	// asked is the last window that was asked for, in these committees.
	asked      reports.Key
	committees []int
	// silentAt is when each aggregator was last seen to be silent.
	silentAt map[uint64]time.Time
}

// askAhead does so once the next close is near, and returns how long that holds.
func (all *holders) askAhead(head *state.Head, at func(window int64) moment) time.Duration {
	s, window := &all.standby, head.Schedule.LastClosed(all.Clock.Now())+1
	m := at(window)
	voters := all.Voters()
	if heard := slices.DeleteFunc(slices.Clone(voters), m.silent); 2*len(heard) > len(voters) { // Otherwise the trouble is here, or no set can be decided.
		for _, a := range head.Aggregators {
			if m.silent(a.ID) {
				s.silentAt[a.ID] = m.now
			}
		}
	}
	for id, last := range s.silentAt {
		if m.now.Sub(last) > wire.Cutoff {
			delete(s.silentAt, id)
		}
	}
	if len(s.silentAt) == 0 || s.asked == keyOf(head, window) {
		return time.Hour
	}
	if left := head.Schedule.Close(window).Sub(m.now) - min(time.Second, head.Schedule.Window/4); left > 0 {
		return left
	}
	var collectors []uint32
	s.asked, s.committees = keyOf(head, window), nil
	for i, committee := range head.EpochFor(window).Committees {
		if len(committee.Lines) > 0 && standsIn(ownersBefore(all.self, head.Owners(i)), func(id uint64) bool { return !s.silentAt[id].IsZero() }) {
			collectors, s.committees = append(collectors, committee.Members...), append(s.committees, i)
		}
	}
	all.Ask(window, collectors)
	return time.Hour
}

func ownersBefore(self uint64, owners []uint64) []uint64 {
	return owners[:max(0, slices.Index(owners, self))]
}

// standsIn reports whether a committee has owners before this one, and all of them are silent.
func standsIn(before []uint64, silent func(id uint64) bool) bool {
	return len(before) > 0 && !slices.ContainsFunc(before, func(id uint64) bool { return !silent(id) })
}
