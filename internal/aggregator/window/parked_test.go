package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

// In a long backlog, a parked window is likely to have the first turn after one member's return.
func TestAParkedListWaitsAMinuteForTheRestOfACommitteeThatHasBegunToReturn(t *testing.T) {
	now := time.Now()
	last := tenSeconds.LastClosed(now)
	first := last - 2*tenSeconds.Horizon()
	replica := statetest.New(t, tenSeconds, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), first)
	replica.Must(t, &state.Defer{Through: last, NowMS: now.UnixMilli()}, state.NewNarrow(first, []uint32{0}))
	head := replica.Head()
	missed, _ := head.FindMissed(first)
	all, b := &missedTallies{parked: map[int64]turns{}}, &backlog{}
	b.begin(now, silences{Resumed: now})
	waits := func(after time.Duration, answers uint64) bool {
		m := moment{now: now.Add(after)}
		fresh := newTally(head, keyOf(head, first), 1)
		fresh.reopenUnranked()
		fresh.turns, fresh.settled = all.parked[first], true
		fresh.beginTurn(m, b)
		fresh.committees[0].known = answers
		fresh.endTurn(m, b)
		waits := b.listWaits(fresh, m.now)
		delete(all.parked, first)
		if all.park(head, fresh, missed); len(all.parked) == 0 {
			t.Fatalf("after %v, the window is not parked", after)
		}
		return waits
	}
	if !waits(90*time.Second, 0) || !waits(2*time.Minute, 0b001) || !waits(170*time.Second, 0b001) {
		t.Error("the list ends within a minute of the first member's return")
	}
	if waits(190*time.Second, 0b001) {
		t.Error("one member holds the list for over a minute")
	}
}
