package gather

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// Roster is a leader's knowledge of which collectors are alive. One that no
// aggregator has heard from for a while is gone, and is not awaited: otherwise
// one dark committee would hold every window to the cutoff. A leader that did not
// gather the last window starts by awaiting all. It is safe for concurrent use.
type Roster struct {
	goneAfter, staleAfter time.Duration

	mu sync.Mutex
	// collectors is indexed by collector id.
	collectors []attendance
}

// attendance is when a collector was last heard, and last listened for. After
// a gap in the listening, its silence means nothing, and it counts as heard.
type attendance struct{ heardMS, soughtMS int64 }

// NewRoster returns a roster on which a collector is gone after three silent windows, or 20 s if that is longer.
func NewRoster(schedule wire.Schedule) *Roster {
	return &Roster{goneAfter: max(3*schedule.Window, 20*time.Second), staleAfter: schedule.Window + wire.LinkTimeout}
}

// Awaited takes the seats that some shard has heard from lately, if any, and
// returns the seats that are not gone. Both have a mask for each committee.
func (r *Roster) Awaited(term *state.Term, heard []uint64, now time.Time) []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	nowMS, limit := now.UnixMilli(), now.Add(-r.goneAfter).UnixMilli()
	r.collectors = append(r.collectors, make([]attendance, max(0, len(term.Collectors)-len(r.collectors)))...)
	awaited := make([]uint64, len(term.Committees))
	alive, seats := 0, 0
	for c, committee := range term.Committees {
		for seat, collector := range committee.Members {
			a := &r.collectors[collector]
			if nowMS-a.soughtMS > r.staleAfter.Milliseconds() || heard != nil && heard[c]>>seat&1 == 1 {
				a.heardMS = nowMS
			}
			if a.soughtMS = nowMS; a.heardMS >= limit {
				awaited[c] |= 1 << seat
			}
		}
		if len(committee.Lines) > 0 { // The others have nothing to report.
			alive, seats = alive+count(awaited[c]), seats+len(committee.Members)
		}
	}
	// When most of the fleet is silent, the fault is likelier the network's,
	// and an early set would be mostly blind.
	if k := term.Rule.PerLine; 2*alive < seats {
		for c := range awaited {
			awaited[c] = 1<<k - 1
		}
	}
	return awaited
}
