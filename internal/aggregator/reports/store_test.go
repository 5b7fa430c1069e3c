package reports

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheLastWindowOfAnEpochTakesReportsUntilItsCutoff(t *testing.T) {
	const last = 1000
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), last)
	now := schedule.Close(last).Add(time.Second)
	running, restarted := New(replica.Head, func() time.Time { return now }), New(replica.Head, func() time.Time { return now })
	running.Sweep()
	replica.Must(t, statetest.ChangeLines(replica.Head(), "line\nnew\n")...)
	replica.Must(t, state.NewDecide(last, 1, nil, nil, nil, 0), &state.AppendRecord{Window: last, NowMS: now.UnixMilli()})
	for _, c := range []struct {
		store *Store
		epoch uint64
		want  int
	}{{running, 1, http.StatusAccepted}, {running, 2, http.StatusAccepted}, {restarted, 1, http.StatusConflict}, {restarted, 2, http.StatusConflict}} {
		code := http.StatusAccepted
		if _, _, _, refusal := c.store.Admit(0, Key{Window: last, Epoch: c.epoch}); refusal != nil {
			code = refusal.Code
		}
		if code != c.want {
			t.Errorf("under epoch %d, restarted %v: %d, want %d", c.epoch, c.store == restarted, code, c.want)
		}
	}
}

// An outage has left one list open, and the windows after it were abandoned. Reports on those would count as a backlog, and keep it open.
func TestBeyondTheRetentionOnlyAnOpenListTakesReports(t *testing.T) {
	const open = 1000
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), open)
	replica.Must(t, state.NewDecide(open, 1, nil, []uint32{3}, []uint32{3}, 1), &state.AppendRecord{Window: open})
	kept := int64(open + 600)
	now := schedule.Close(kept + schedule.ReportLife())
	replica.Must(t, &state.Retain{Windows: schedule.ReportLife()}, &state.Abandon{Through: kept - 1, NowMS: now.UnixMilli()})
	store := New(replica.Head, func() time.Time { return now })
	for window, taken := range map[int64]bool{open: true, open + 1: false, kept - 1: false, kept: true} {
		if _, _, _, refusal := store.Admit(0, Key{Window: window, Epoch: 1}); (refusal == nil) != taken {
			t.Errorf("window %d: %v", window, refusal)
		}
	}
}

// Committee 1 is dead, so every window is missed.
func TestADeadCommitteeCostsTheOthersNeitherReviewNorEvidence(t *testing.T) {
	const first, windows = 1000, 80
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(4000, 6, 3, placement.Key{})), first)
	var now time.Time
	store, active := New(replica.Head, func() time.Time { return now }), replica.Head().Current
	var report fdr.Report
	for position := range active.Committees[0].Lines {
		report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, fdr.Strong)
	}
	reviewed := 0
	for window := int64(first); window < first+windows; window++ {
		key := Key{window, 1}
		now = schedule.Close(window)
		if refusal := store.Take(active.Committees[0].Members[0], key, wire.AppendFindings(nil, &report)); refusal != nil {
			t.Fatal(refusal)
		}
		replica.Must(t, state.NewDecide(window, 1, nil, nil, active.Committees[1].Lines, 0), &state.AppendRecord{Window: window}, &state.Miss{Window: window})
		now = now.Add(wire.Cutoff)
		store.Pull(key, active)
		store.Rest(key, func(committee int) bool { return committee == 1 })
		reviewed += len(store.Sweep())
	}
	if held := store.Held(Key{first, 1}, active)[0]; reviewed != windows || held == 0 {
		t.Errorf("%d windows were reviewed, and the first has the seats %b", reviewed, held)
	}
}

func TestAMalformedCopyHasNoVerdictsAndSpoilsNoOtherReport(t *testing.T) {
	const window, lines = 1000, 10
	schedule := wire.Schedule{Window: 10 * time.Second}
	replica := statetest.New(t, schedule, must.Get(placement.Synthetic(lines, 3, 3, placement.Key{})), window)
	store, key := New(replica.Head, func() time.Time { return schedule.Close(window) }), Key{Window: window, Epoch: 1}
	members, malformed := replica.Head().Current.Committees[0].Members, wire.Findings{0xff, 0xff, 0xff}
	sound := wire.AppendFindings(nil, &fdr.Report{Lines: []uint32{4}, P: []fdr.P{fdr.Strong}})
	if store.TakeCopy(members[0], key, malformed) != nil || store.TakeCopy(members[1], key, sound) != nil || store.Take(members[2], key, malformed) == nil {
		t.Fatal("a copy is refused, or a malformed report is taken")
	}
	var got []wire.Verdict
	store.Review(key, func(active *state.ActiveEpoch, _ int, reports []*fdr.Report) {
		for _, report := range reports {
			got = append(got, Testimony(report, 4, active.Merger.Cut()).Verdict)
		}
	})
	if want := []wire.Verdict{wire.NoData, wire.Outlier, wire.Missing}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
