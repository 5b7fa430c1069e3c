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

// longBacklog has 300 open windows, each of which swaps one of three lines for a new one.
func longBacklog(t *testing.T) (*statetest.Replica, *Store) {
	schedule := wire.Schedule{Window: 10 * time.Second}
	r := statetest.New(t, schedule, must.Get(placement.Synthetic(3, 3, 3, placement.Key{})), firstFolded)
	for i := range 300 {
		r.Must(t, statetest.ChangeLines(r.Head(), fmt.Sprint("line\nline-0\nline-1\nnew-", i))...)
		r.Must(t, &state.Defer{Through: r.Head().Last + 1, NowMS: schedule.Close(r.Head().Last + 1).UnixMilli()})
	}
	return r, New(r.Head, func() time.Time { return schedule.Close(r.Head().Last + 1) })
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

// The backlog's first 150 windows have ended. A refused report is put on the present list, which lacks the lines retired since.
func TestKnownIssueARestartAmidACutsBacklogLosesTheFaultsOfLinesRetiredInIt(t *testing.T) {
	r, store := longBacklog(t)
	const window = firstFolded + 150
	for ended := int64(firstFolded); ended < window; ended++ {
		r.Must(t, state.NewConclude(&state.Extend{Late: *state.NewLate(ended, nil, true, true)}, nil))
	}
	if _, _, _, refusal := store.Admit(0, Key{window, 1}); refusal != nil {
		t.Fatal("with no restart:", refusal)
	}
	_, _, _, refusal := New(r.Restarted(t).Head, store.now).Admit(0, Key{window, 1})
	knownbug.Shows(t, refusal != nil, "%v", refusal)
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
			if admitted != unfoldsPerSecond {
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
