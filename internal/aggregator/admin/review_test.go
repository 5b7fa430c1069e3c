package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func newHead(t *testing.T, collectors int) (*state.Head, placement.Constraints) {
	t.Helper()
	epoch, err := placement.Synthetic(280, collectors, 7, placement.Key{})
	if err != nil {
		t.Fatal(err)
	}
	head := &state.Head{Current: &state.ActiveEpoch{Epoch: epoch}, Faults: new(state.ActiveFaults)}
	head.Schedule.Window = 10 * time.Second
	return head, placement.Constraints{}
}

func stageFor(t *testing.T, head *state.Head, request client.ChangeRequest) client.ChangePlan {
	t.Helper()
	wanted, plan, err := propose(head, request, placement.Constraints{})
	if err != nil {
		t.Fatal(err)
	}
	head.Next = &state.ActiveEpoch{Epoch: wanted.move}
	if wanted.move == nil {
		head.Next = nil
	}
	return plan
}

// answers has every collector report its warm-up, with no verdict for the lines that cold picks.
func answers(head *state.Head, cold func(collector, line uint32) bool) (all []Readiness) {
	for _, committee := range head.Next.Committees {
		for _, id := range committee.Members {
			var report fdr.Report
			for position, line := range committee.Lines {
				if cold(id, line) {
					report.NoData = append(report.NoData, uint32(position))
				}
			}
			all = append(all, Readiness{Collector: id, Rehearses: true, Window: 1, Findings: wire.AppendFindings(nil, &report)})
		}
	}
	return all
}

func TestASuccessorIsAwaitedUntilItIsWarm(t *testing.T) {
	head, constraints := newHead(t, 14)
	stageFor(t, head, client.ChangeRequest{Enrol: []client.Enrolment{{Name: "heir", Replaces: "collector-0"}}})
	const heir = 14
	old := func(rest ...Readiness) []Readiness {
		warm := slices.DeleteFunc(answers(head, func(_, _ uint32) bool { return false }), func(r Readiness) bool { return r.Collector == heir })
		return append(warm, rest...)
	}
	leaver := Readiness{Collector: 0}
	for name, c := range map[string]struct {
		heard []Readiness
		wait  bool
	}{
		"not running":                {old(leaver), true},
		"without samples":            {append(answers(head, func(id, _ uint32) bool { return id == heir }), leaver), true},
		"rehearsing an older epoch":  {old(leaver, Readiness{Collector: heir, Rehearses: true}), true},
		"sending garbage":            {old(leaver, Readiness{Collector: heir, Rehearses: true, Findings: []byte{255}}), true},
		"warm":                       {append(answers(head, func(_, _ uint32) bool { return false }), leaver), false},
		"reporting in JSON":          {old(leaver, Readiness{Collector: heir}), false},
		"absent, as the leaver also": {old(), false},
	} {
		head.Last = 1 << 30 // No amount of time ends the wait.
		if got := reviewStaged(head, constraints, c.heard).mustWait(head); got != c.wait {
			t.Errorf("%s: waits %v", name, got)
		}
	}
}

func TestAMinorityCannotKeepLinesFromMoving(t *testing.T) {
	head, constraints := newHead(t, 14)
	var request client.ChangeRequest
	for _, name := range strings.Split("a b c d e f g", " ") {
		request.Enrol = append(request.Enrol, client.Enrolment{Name: name})
	}
	moved := stageFor(t, head, request).LinesMoved.Count
	for claiming, want := range map[uint32]int{2: 0, 3: moved} {
		r := reviewStaged(head, constraints, answers(head, func(id, _ uint32) bool { return id >= 14 && id < 14+claiming }))
		if head.Last = 0; len(r.cold) != want || r.mustWait(head) != (want > 0) {
			t.Errorf("%d of 7 are cold: %d of %d lines are, and it waits %v", claiming, len(r.cold), moved, r.mustWait(head))
		}
		if head.Last = Patience * DefaultWarmUp; r.mustWait(head) {
			t.Errorf("%d of 7 are cold: it waits for ever", claiming)
		}
	}
}

func TestASuccessorIsAwaitedForAsLongAsMostMembersPollsTake(t *testing.T) {
	const every, heir = 360, 14
	head, constraints := newHead(t, 14)
	stageFor(t, head, client.ChangeRequest{Enrol: []client.Enrolment{{Name: "heir", Replaces: "collector-0"}}})
	committee, _, _ := head.Current.Seat(0)
	for _, c := range []struct {
		saying        int
		staged, known int64 // polls since
		wait          bool
	}{{3, 1, 1, false}, {4, 20, 99, true}, {4, 99, 20, true}, {4, 23, 23, false}} {
		heard := append(answers(head, func(_, _ uint32) bool { return false }), Readiness{Collector: 0}, Readiness{Collector: heir, Rehearses: true, Known: c.known * every})
		for _, id := range head.Current.Committees[committee].Members[:c.saying] {
			heard = append(heard, Readiness{Collector: id, Rehearses: true, Polling: every})
		}
		if head.Last = c.staged * every; reviewStaged(head, constraints, heard).mustWait(head) != c.wait {
			t.Errorf("want %+v", c)
		}
	}
}

func TestAShortWarmUpBoundsTheWaitForSlowPolls(t *testing.T) {
	for warmUpMS, wait := range map[int64]bool{0: true, 10_000: false} {
		head, constraints := newHead(t, 14)
		stageFor(t, head, client.ChangeRequest{Enrol: []client.Enrolment{{Name: "heir", Replaces: "collector-0"}}, WarmUpMS: warmUpMS})
		heard := append(answers(head, func(_, _ uint32) bool { return false }), Readiness{Collector: 0})
		for i := range heard {
			heard[i].Polling, heard[i].Known = 360, 1000
		}
		if head.Last = learningPatience; reviewStaged(head, constraints, heard).mustWait(head) != wait {
			t.Errorf("with a warm-up of %d ms, waiting should be %v", warmUpMS, wait)
		}
	}
}

func TestRisksAreNamed(t *testing.T) {
	for want, request := range map[string]client.ChangeRequest{
		"it retires 279 of 280 lines": {Lines: []byte("line\nline-0\n")},
		"it leaves 7 of 28":           {Collectors: []byte("collector\ncollector-0\ncollector-1\ncollector-2\ncollector-3\ncollector-4\ncollector-5\ncollector-6\n")},
		"raises the chance":           {Enrol: []client.Enrolment{{Name: "a"}, {Name: "b"}, {Name: "c"}}},
	} {
		head, _ := newHead(t, 28)
		if risks := strings.Join(stageFor(t, head, request).Risks, "; "); !strings.Contains(risks, want) {
			t.Errorf("got %q, want %q", risks, want)
		}
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	head, constraints := newHead(t, 14)
	for want, request := range map[string]client.ChangeRequest{
		"no change":        {},
		"cannot be combin": {Cancel: true, Rotate: true},
		"lines: row 3":     {Lines: []byte("line\na\na\n")},
		"already enrolled": {Enrol: []client.Enrolment{{Name: "collector-1"}}},
		"name a folder":    {Enrol: []client.Enrolment{{Name: "../x"}}},
		"is not enrolled":  {Remove: []string{"nobody"}},
		"no committee 9":   {Evacuate: []int{9}},
		"would be left":    {Evacuate: []int{0, 1}},
	} {
		if _, _, err := propose(head, request, constraints); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestLinesThatAreBeingLearntAreWaitedForLongerButNotForEver(t *testing.T) {
	head, constraints := newHead(t, 14)
	stageFor(t, head, enrolling(7))
	heard := answers(head, func(_, _ uint32) bool { return false })
	lines := len(head.Next.Committees[2].Lines)
	learning := fdr.Report{P: make([]fdr.P, lines)}
	for position := range uint32(lines) {
		learning.Lines = append(learning.Lines, position)
	}
	for i := 14; i < len(heard); i++ {
		heard[i].Findings = wire.AppendFindings(nil, &learning)
	}
	for warmUps, want := range map[int64]bool{Patience: true, learningPatience - 2: true, learningPatience: false} {
		if head.Last = warmUps * DefaultWarmUp; reviewStaged(head, constraints, heard).mustWait(head) != want {
			t.Errorf("after %d warm-ups, want it to wait: %v", warmUps, want)
		}
	}
}

func TestACollectorThatHasJustStartedIsNotTakenForOneThatNeverRehearses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		head, constraints := newHead(t, 7)
		stageFor(t, head, client.ChangeRequest{Enrol: []client.Enrolment{{Name: "heir", Replaces: "collector-0"}}})
		var warmupReports WarmupReports
		waits := func() bool {
			warmupReports.Seen(7)
			return reviewStaged(head, constraints, warmupReports.List(head, []uint64{1<<7 - 1}, head.Next.Number)).mustWait(head)
		}
		if !waits() {
			t.Error("it gets the seat before it has had time to rehearse")
		}
		if time.Sleep(time.Minute); waits() {
			t.Error("a program that never rehearses never gets the seat")
		}
	})
}

// Late reports leave a committee's lines blind for a window, and they have samples all the same.
func TestAMomentsBlindnessEndsNoWarmUp(t *testing.T) {
	for name, request := range map[string]client.ChangeRequest{
		"a seat": {Enrol: []client.Enrolment{{Name: "heir", Replaces: "collector-0"}}},
		"lines":  enrolling(7),
	} {
		d := newDesk(t, 14, 7)
		must.Do(d.change(request))
		for blindFor := 1; blindFor <= state.RecoveryWindows; blindFor++ {
			head := d.store.Head()
			window := head.Last + 1
			d.replica.Must(t, state.NewDecide(window, head.Current.Number, nil, head.Current.Inventory.ActiveIDs(), nil, 280),
				&state.AppendRecord{Window: window, NowMS: head.Schedule.Close(window).UnixMilli()})
			head = d.store.Head()
			heard := append(answers(head, func(id, _ uint32) bool { return id >= 14 }), Readiness{Collector: 0})
			if name == "a seat" {
				if !reviewStaged(head, placement.Constraints{}, heard).mustWait(head) {
					t.Fatalf("after %d blind windows, a newcomer need not have the samples that the others have", blindFor)
				}
				heard = append(answers(head, func(_, _ uint32) bool { return true }), Readiness{Collector: 0})
			}
			if got, want := reviewStaged(head, placement.Constraints{}, heard).mustWait(head), blindFor < state.RecoveryWindows; got != want {
				t.Fatalf("%s: after %d blind windows, it waits for collectors without samples: %v", name, blindFor, got)
			}
			absent := slices.DeleteFunc(heard, func(r Readiness) bool { return r.Collector >= 14 })
			if !reviewStaged(head, placement.Constraints{}, absent).mustWait(head) {
				t.Fatalf("%s: after %d blind windows, it does not wait for collectors that are not running", name, blindFor)
			}
		}
	}
}

func TestAPlanListsEveryLineThatItAlters(t *testing.T) {
	d := newDesk(t, 14, 7)
	apply := func(from, to int) []string {
		file := []byte("line\n")
		for id := from; id < to; id++ {
			file = fmt.Appendln(file, fmt.Sprint("line-", id))
		}
		return must.Get(d.Change(t.Context(), client.ChangeRequest{Lines: file, ListLines: true, AcceptRisks: true}, state.Mark{})).ChangedLines
	}
	first, second := apply(150, 400), apply(150, 280)
	if !slices.Contains(first, "line-149") || !slices.Contains(first, "line-399") || slices.Contains(second, "line-149") || !slices.Contains(second, "line-399") {
		t.Errorf("the first changes %v, and the second %v", first, second)
	}
}

// While a cluster is given regions, a member may pass through a seat whose lines it does not reach. It would never be warm.
func TestNoStepTowardsRegionsAwaitsACollectorThatCannotReachItsLines(t *testing.T) {
	lines, collectors := []byte("line,region\n"), []byte("collector,region\n")
	for id := range 280 {
		lines = fmt.Appendf(lines, "line-%d,r%d\n", id, id%4)
	}
	for id := range 24 {
		collectors = fmt.Appendf(collectors, "collector-%d,r%d\n", id, id%4)
	}
	for key := range byte(10) {
		head, constraints := newHead(t, 24)
		head.Current.Epoch = must.Get(placement.Synthetic(280, 24, 3, placement.Key{key}))
		stageFor(t, head, client.ChangeRequest{Lines: lines, Collectors: collectors})
		for {
			next := head.Next.Epoch
			outOfReach := func(id, line uint32) bool { return !next.Collectors[id].Covers(next.Inventory.Place(line).Region) }
			if awaited := reviewStaged(head, constraints, answers(head, outOfReach)).awaited; len(awaited) > 0 {
				t.Fatalf("key %d: epoch %d awaits %v for ever", key, next.Number, awaited)
			}
			// If the lines have anchors, it says that it is still learning them.
			heard := answers(head, outOfReach)
			for i := range heard {
				var report fdr.Report
				c, _, _ := next.Seat(heard[i].Collector)
				must.Do(heard[i].Findings.Decode(&report, len(next.Committees[c].Lines)))
				heard[i].Findings = wire.AppendFindings(nil, &fdr.Report{Lines: report.NoData, P: make([]fdr.P, len(report.NoData))})
			}
			if head.Last = next.Change.Ready + Patience*next.Change.WarmUp; reviewStaged(head, constraints, heard).mustWait(head) {
				t.Fatalf("key %d: epoch %d waits for them to learn", key, next.Number)
			}
			if head.Last = 0; !next.Change.Unfinished {
				break
			}
			head.Current, head.Next = head.Next, &state.ActiveEpoch{Epoch: must.Get(placement.CarryOn(next, nil).Step(constraints))}
		}
	}
}
