package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

// shelfRig is a leader whose windows, from the first on, are old and have addenda that wait for committee 0.
type shelfRig struct {
	*statetest.Replica
	all   *missedTallies
	first int64
}

func newShelfRig(t *testing.T, windows int64) *shelfRig {
	now := clock.New(time.Now)
	now.Observe(1, time.Now(), time.Now(), 1)
	first := tenSeconds.LastClosed(now.Now()) - tenSeconds.ReportLife() - windows - 10
	r := &shelfRig{Replica: statetest.New(t, tenSeconds, must.Get(placement.Synthetic(30, 9, 3, placement.Key{})), first), first: first}
	r.all = &missedTallies{tallies: newTallies(&Node{Config: Config{Clock: now}}), parked: map[int64]turns{}}
	r.Must(t, &state.Defer{Through: first + windows - 1, NowMS: now.Now().UnixMilli()})
	for window := first; window < first+windows; window++ {
		r.Must(t, state.NewConclude(&state.Extend{Late: *state.NewLate(window, nil, true, false)}, []uint32{0}))
		r.all.parked[window] = turns{turnAt: now.Now()}
	}
	r.Must(t, &state.Abandon{Through: first + windows, NowMS: now.Now().UnixMilli()})
	r.Must(t, r.all.shelving(r.Head())...)
	return r
}

func TestOldWindowsOfASilentCommitteeTakeNoRoomAndStayOpen(t *testing.T) {
	const windows = 700
	r := newShelfRig(t, windows)
	if again := r.all.shelving(r.Head()); len(again) > 0 {
		t.Errorf("with nothing new, it goes on with %+v", again[0])
	}
	restored := r.Restarted(t)
	restored.Must(t, &state.Restore{})
	silent, other := r.Head().Current.Committees[0].Members[0], r.Head().Current.Committees[1].Members[0]
	for name, head := range map[string]*state.Head{"the leader": r.Head(), "a restarted one": r.Restarted(t).Head(), "a restored one": restored.Head()} {
		last := r.first + windows - 1
		if len(head.Missed) != mostAhead || len(head.Shelves) != 1 || head.LateFinal(last) || !head.ListFinal(last) {
			t.Errorf("%s has %d entries and the shelves %+v", name, len(head.Missed), head.Shelves)
		}
		if head.FinalFor(silent) != r.first-1 || head.FinalFor(other) != last+1 {
			t.Errorf("%s has collectors keep their reports after %d and %d", name, head.FinalFor(silent)-r.first, head.FinalFor(other)-r.first)
		}
	}
}

func TestShelvedWindowsTakeTheirAlertsAsThoseBeforeThemEnd(t *testing.T) {
	const windows = 700
	r := newShelfRig(t, windows)
	line, silent := r.Head().Current.Committees[0].Lines[0], r.Head().Current.Committees[0].Members[0]
	for window := r.first; window < r.first+windows; window++ {
		if head := r.Head(); len(head.Missed) > mostAhead || head.FinalFor(silent) != window-1 || head.Final != window-1 {
			t.Fatalf("before window %d, there are %d entries, and %d is final", window-r.first, len(head.Missed), head.Final-r.first)
		}
		r.Must(t, state.NewConclude(&state.Extend{Late: *state.NewLate(window, []wire.Alert{{Line: line, E: 200}}, true, true)}, nil))
		if commands := r.all.shelving(r.Head()); len(commands) > 0 {
			r.Must(t, commands...)
		}
		if got := must.Get(r.Addendum(window)); len(got.Alerts) != 1 || !got.Final {
			t.Fatalf("window %d has %+v", window-r.first, got)
		}
	}
}

// Any absent collector could be a liar. One would have its committee keep every report for good.
func TestAnOldWindowWaitsOnlyForCommitteesThatAreSilentOrComingBack(t *testing.T) {
	r := newShelfRig(t, 1)
	old := newTally(r.Head(), keyOf(r.Head(), r.first), 1)
	old.reopenUnranked()
	old.phase, old.committees[1].merged, old.committees[2].merged = resting, 0b011, 0b011
	old.giveUpOnStragglers(&backlog{away: []absentees{{}, {seats: 0b100}, {}}})
	if doubtful := old.doubtful(); len(doubtful) != 2 || doubtful[1] != 1 || !old.partial {
		t.Errorf("it waits for %v", doubtful)
	}
}
