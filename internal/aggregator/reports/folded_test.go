package reports

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

const firstFolded = 1000

func longBacklog(t *testing.T) (*statetest.Replica, *Store) { return backlogOf(t, 300, 3) }

func backlogOf(t *testing.T, windows, collectors int) (*statetest.Replica, *Store) {
	schedule := wire.Schedule{Window: 10 * time.Second}
	r := statetest.New(t, schedule, must.Get(placement.Synthetic(3, collectors, 3, placement.Key{})), firstFolded)
	deferEdits(t, r, windows)
	return r, New(r.Head, func() time.Time { return schedule.Close(r.Head().Last + 1) })
}

// deferEdits adds open windows, each of which swaps one of three lines for a new one.
func deferEdits(t *testing.T, r *statetest.Replica, windows int) {
	for range windows {
		r.Must(t, statetest.ChangeLines(r.Head(), fmt.Sprint("line\nline-0\nline-1\nnew-", r.Head().Last))...)
		deferThrough(t, r, r.Head().Last+1)
	}
}

func deferThrough(t *testing.T, r *statetest.Replica, window int64) {
	r.Must(t, &state.Defer{Through: window, NowMS: r.Head().Schedule.Close(window).UnixMilli()})
}

// endUpTo ends the open windows before one.
func endUpTo(t *testing.T, r *statetest.Replica, window int64) {
	for ended := r.Head().Final + 1; ended < window; ended++ {
		r.Must(t, state.NewConclude(&state.Extend{Late: *state.NewLate(ended, nil, true, true)}, nil))
	}
}

func stageMove(t *testing.T, r *statetest.Replica) {
	draft := placement.NewDraft(r.Head().Newest().Epoch, nil)
	must.Do(draft.Rotate(placement.Key{1}, 0))
	r.Must(t, must.Get(state.NewChangeEpoch(r.Head(), state.Plan{Staged: must.Get(draft.Step(placement.Constraints{}))})))
}

// The committee has long forgotten the list that the collector had when it was cut off.
func TestAReportOnAnOldWindowMayNameTheListFromBeforeACut(t *testing.T) {
	r, store := longBacklog(t)
	const window = firstFolded + 150
	findings := wire.AppendFindings(nil, &fdr.Report{Lines: []uint32{1, 2}, P: []fdr.P{fdr.Strong, fdr.Strong}})
	if refusal := store.Take(0, Key{window, 1}, findings); refusal != nil {
		t.Fatal(refusal)
	}
	var got fdr.Report
	must.Do(store.Fetch(Key{window, r.Head().EpochNumberFor(window)}, Pick{Seats: 1}).Findings[0].Decode(&got, 3))
	if fmt.Sprint(got.Lines, got.NoData) != "[1] [2]" {
		t.Errorf("it is held as %+v", got)
	}
}

// The backlog's first 150 windows have ended. A refused report would be put on the present list, which lacks the lines retired since.
func TestARestartAmidACutsBacklogKeepsTheListFromBeforeIt(t *testing.T) {
	r, store := longBacklog(t)
	const window = firstFolded + 150
	endUpTo(t, r, window)
	for _, head := range []func() *state.Head{r.Head, r.Restarted(t).Head} {
		if _, _, _, refusal := New(head, store.now).Admit(0, Key{window, 1}); refusal != nil {
			t.Error(refusal)
		}
	}
}

// The collector last heard of the first list, or else of the move while that was staged. It cannot fetch the list of the open window.
func TestAMoveInACutKeepsTheListFromBeforeIt(t *testing.T) {
	r, store := backlogOf(t, 20, 6)
	stageMove(t, r)
	deferEdits(t, r, 5)
	next := r.Head().Next
	edited, _, _ := next.Position(uint32(next.Inventory.Len() - 1))
	collector, staged := next.Committees[edited].Members[0], next.Revision(edited)
	r.Must(t, &state.Activate{Epoch: r.Head().Next.Move(), First: r.Head().Last + 5})
	deferEdits(t, r, 300)
	const window = firstFolded + 200
	endUpTo(t, r, window)
	for _, head := range []func() *state.Head{r.Head, r.Restarted(t).Head} {
		for _, revision := range []uint64{1, staged} {
			if _, _, _, refusal := New(head, store.now).Admit(collector, Key{window, revision}); refusal != nil {
				t.Errorf("revision %d: %v", revision, refusal)
			}
		}
	}
}

// Each edit leaves an epoch in memory for the windows that wait. The first of them are given up, though they are within the retention.
func TestKnownIssueACutOfOverADayWithThousandsOfEditsLosesItsFirstFaults(t *testing.T) {
	head := *statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), firstFolded).Head()
	life := head.Schedule.ReportLife()
	for edit := range life + 100 {
		head.Earlier = append(head.Earlier, state.Tenure{Epoch: uint64(edit + 1), First: firstFolded + edit})
	}
	oldest := head.OldestAwaited(firstFolded + life + 100)
	knownbug.Shows(t, oldest > firstFolded, "the first %d windows are given up", oldest-firstFolded)
}

// Such a collector may have tested the move's lines too, and can report on them.
func TestAReportFromBeforeAMoveIsOutdatedWhileItsWindowsListIsServed(t *testing.T) {
	r, store := backlogOf(t, 2, 6)
	stageMove(t, r)
	r.Must(t, &state.Activate{Epoch: r.Head().Next.Move(), First: r.Head().Last + 3})
	deferThrough(t, r, r.Head().Last+5)
	if _, _, _, refusal := store.Admit(0, Key{r.Head().Last, 1}); refusal == nil || refusal.Code != http.StatusUnprocessableEntity {
		t.Errorf("got %v", refusal)
	}
}

// Collector 3 has no seat. It names old lists and windows as fast as it can.
func TestALiarCannotUseUpTheUnfoldingThatACommitteeNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, store := longBacklog(t)
		for i := range int64(100) {
			_, _, _, _ = store.Admit(3, Key{firstFolded + i + 1, 1})
		}
		if _, _, _, refusal := store.Admit(0, Key{firstFolded + 150, 1}); refusal != nil {
			t.Error(refusal)
		}
	})
}

func TestReportsOnOldWindowsOrListsUnfoldFewEpochs(t *testing.T) {
	for name, key := range map[string]func(head *state.Head, i int64) Key{
		"windows": func(head *state.Head, i int64) Key { return Key{firstFolded + i, head.EpochNumberFor(firstFolded + i)} },
		"lists":   func(head *state.Head, i int64) Key { return Key{head.Last, head.EpochNumberFor(firstFolded + i)} },
	} {
		synctest.Test(t, func(t *testing.T) {
			r, store := longBacklog(t)
			head, admitted := r.Head(), 0
			for i := range int64(100) {
				if _, _, _, refusal := store.Admit(0, key(head, i+1)); refusal == nil {
					admitted++
				} else if refusal.Code != http.StatusTooManyRequests {
					t.Fatal(refusal)
				}
			}
			if admitted != neededUnfoldsPerSecond {
				t.Errorf("%d old %s were admitted at once", admitted, name)
			}
			oldest, pulled := Key{firstFolded, 1}, Key{firstFolded + 150, head.EpochNumberFor(firstFolded + 150)}
			store.Pull(pulled, head.SeatsFor(pulled.Window))
			for _, awaited := range []Key{oldest, pulled} {
				if _, _, _, refusal := store.Admit(1, awaited); refusal != nil {
					t.Errorf("a report that the cluster waits for: %v", refusal)
				}
			}
		})
	}
}
