package reports

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Every collector sends 40 windows of a storm unasked, which is five times the budget. Then each window has its turn.
func TestABacklogStaysWithinItsBudget(t *testing.T) {
	t.Parallel()
	const first, windows, collectors = 1000, 40, 630
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(3500*collectors/21, collectors, 21, placement.Key{})), first)
	now := schedule.Close(first + windows + 2)
	replica.Must(t, &state.Defer{Through: first + windows - 1, NowMS: now.UnixMilli()})
	store, active := New(replica.Head, func() time.Time { return now }), replica.Head().Current
	var storm fdr.Report
	for line := range uint32(3400) {
		storm.Lines, storm.P = append(storm.Lines, line), append(storm.P, fdr.Strong+1) // Not a coarse level, so it takes two bytes.
	}
	findings := wire.AppendFindings(nil, &storm)
	send := func(window int64) (refused int) {
		for collector := range uint32(collectors) {
			if store.Take(collector, Key{window, 1}, findings) != nil {
				refused++
			}
		}
		return refused
	}
	expectWithinBudget := func() {
		t.Helper()
		held := 0
		for _, w := range store.windows {
			held += w.bytes
		}
		if held > backlogBytes+collectors*size(findings) {
			t.Fatalf("%d bytes are held", held)
		}
	}
	for window := int64(first); window < first+windows; window++ {
		send(window)
	}
	expectWithinBudget()
	for window := int64(first + windows - 1); window >= first; window-- {
		store.Pull(Key{window, 1}, active)
		if refused := send(window); refused > 0 || store.Held(Key{window, 1}, active)[0] != 1<<21-1 {
			t.Fatalf("in its turn, %d reports on window %d were refused", refused, window-first)
		}
		store.Rest(Key{window, 1}, func(int) bool { return window%2 == 0 })
		store.Shed()
		expectWithinBudget()
	}
}

// After an outage, each new link brings the newest reports again, although their windows may be final.
func TestAFinalWindowLeavesTheBacklogItsMemory(t *testing.T) {
	t.Parallel()
	const missed, live, collectors, lines = 1000, 1001, 63, 200_000
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(lines*collectors/21, collectors, 21, placement.Key{})), missed)
	now := schedule.Close(live)
	replica.Must(t, &state.Defer{Through: missed, NowMS: now.UnixMilli()}, state.NewDecide(live, 1, nil, nil, nil, 0), &state.AppendRecord{Window: live, NowMS: now.UnixMilli()})
	store, key := New(replica.Head, func() time.Time { return now }), Key{live, 1}
	var storm fdr.Report
	for line := range uint32(lines * 9 / 10) {
		storm.Lines, storm.P = append(storm.Lines, line), append(storm.P, fdr.Strong+1) // Not a coarse level, so it takes two bytes.
	}
	findings := wire.AppendFindings(nil, &storm)
	for collector := range uint32(collectors) {
		if refusal := store.Take(collector, key, findings); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if held := store.windows[key].bytes; held > keptBytes-backlogBytes+size(findings) {
		t.Errorf("%d bytes are held", held)
	}
	store.Sweep()
	now = now.Add(keptAtLeast + time.Second)
	if store.Sweep(); store.windows[key] != nil {
		t.Error("they are held until the next close")
	}
}
