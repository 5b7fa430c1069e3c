package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// learners is a desk whose collectors need 20 windows for each line that is added.
type learners struct {
	*desk
	added map[string]int64 // by line, the window
}

func (l learners) Readiness(context.Context, uint64) (all []Readiness) {
	head := l.store.Head()
	next := latest(head)
	for _, committee := range next.Committees {
		var report fdr.Report
		for position, line := range committee.Lines {
			if window, isNew := l.added[next.Inventory.Name(line)]; isNew && head.Last < window+20 {
				report.NoData = append(report.NoData, uint32(position))
			}
		}
		for _, id := range committee.Members {
			all = append(all, Readiness{Collector: id, Rehearses: true, Findings: wire.AppendFindings(nil, &report)})
		}
	}
	return all
}

// add lists so many more lines, ahead of the others.
func (l learners) add(count int) {
	for range count {
		l.added[fmt.Sprint("new-", len(l.added))] = l.store.Head().Last
	}
	text := []byte("line\n")
	for id := len(l.added) - 1; id >= 0; id-- {
		text = fmt.Appendf(text, "new-%d\n", id)
	}
	for id := range 280 {
		text = fmt.Appendf(text, "line-%d\n", id)
	}
	must.Do(l.change(client.ChangeRequest{Lines: text}))
}

func newLearners(t *testing.T) learners {
	l := learners{newDesk(t, 14, 7), map[string]int64{}}
	l.cluster = l
	return l
}

func TestASteadyTrickleOfNewLinesTakesEffect(t *testing.T) {
	for _, every := range []int{2, 20, 39} {
		synctest.Test(t, func(t *testing.T) {
			l := newLearners(t)
			defer l.lead()()
			for range 200 / every {
				l.add(1)
				l.pass(every, 0)
				head := l.store.Head()
				for name, window := range l.added {
					if _, known := head.Current.Inventory.Lookup(name); !known && head.Last > window+2 {
						t.Fatalf("with a line every %d windows, %s has waited for %d", every, name, head.Last-window)
					}
				}
			}
		})
	}
}

func TestLinesAddedDuringAMoveKeepItsWarmUpAndTheirCollectors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLearners(t)
		defer l.lead()()
		must.Do(l.change(client.ChangeRequest{Enrol: []client.Enrolment{{Name: "heir", Replaces: "collector-1"}}}))
		staged := l.store.Head().Next
		l.pass(30, 0)
		l.add(30)
		head := l.store.Head()
		if head.Next.Move() != staged.Number || head.Next.Change.Ready != staged.Change.Ready {
			t.Errorf("the move was staged again, as %+v", head.Next.Change)
		}
		if moved := placement.Compare(head.Newest().Epoch, head.Next.Epoch); len(moved.LinesMoved)+len(moved.LinesAdded) > 0 {
			t.Errorf("the move differs by %+v", moved)
		}
		if redrawn := placement.Compare(staged.Epoch, head.Next.Epoch); len(redrawn.LinesMoved)+redrawn.Seats > 0 {
			t.Errorf("the staged lines got other collectors: %+v", redrawn)
		}
		if learnt := head.Next.Change.Learnt; learnt < head.Last+DefaultWarmUp {
			t.Errorf("the batch counts as learnt after %d windows", learnt-head.Last)
		}
	})
}

// interrupted is a desk at which something else gets into the log just before the planner's first command.
type interrupted struct {
	*desk
	first func()
}

func (i interrupted) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	i.first()
	return i.desk.Submit(ctx, command)
}

func TestAChangeOfLinesAndCollectorsKeepsAnEditThatOvertookIt(t *testing.T) {
	d := newDesk(t, 14, 7)
	other := New(d.store, d, d.logger)
	d.cluster = interrupted{d, sync.OnceFunc(func() {
		edit := client.InventoryEdit{Put: []client.LinePut{{Line: "theirs", Address: new("192.0.2.1")}}, Retire: []string{"line-7"}}
		must.Get(other.Patch(t.Context(), edit, state.Mark{}))
	})}
	request := enrolling(7)
	request.Lines = []byte("line,address,region,node,port\nours,192.0.2.2,,,\n")
	for id := 1; id < 280; id++ {
		request.Lines = fmt.Appendf(request.Lines, "line-%d,,region-0,node-0,port-%d\n", id, id/topology.LinesPerPort)
	}
	must.Do(d.change(request))
	head := d.replica.Restarted(t).Head()
	for name, want := range map[string]string{"theirs": "true 192.0.2.1", "ours": "true 192.0.2.2", "line-0": "false ", "line-7": "false "} {
		line, _ := head.Next.Inventory.Lookup(name)
		if _, _, watched := head.Next.Position(line); fmt.Sprint(watched, " ", head.Facts.Target(line).Address) != want {
			t.Errorf("%s is watched: %v, at %v", name, watched, head.Facts.Target(line).Address)
		}
	}
	if watching(head.Next.Epoch) != 3 {
		t.Error("the new committee gets no lines")
	}
}

func TestAnEditIsSafeToRepeatAndRefusedWholeIfARowIsWrong(t *testing.T) {
	d := newDesk(t, 14, 7)
	put := func(line, region, node string) client.LinePut {
		return client.LinePut{Line: line, Region: &region, Node: &node}
	}
	good := client.InventoryEdit{Put: []client.LinePut{put("new", "region-0", "node-9"), put("line-1", "region-0", "node-9")}, Retire: []string{"line-2", "line-2"}}
	for want, edit := range map[string]client.InventoryEdit{
		`retire 2: there is no line "typo"`:   {Retire: []string{"line-3", "typo"}},
		`line "b": "region-0/NODE-0" differs`: {Put: []client.LinePut{put("b", "region-0", "NODE-0")}},
		`line "b": "Region-0" differs`:        {Put: []client.LinePut{put("b", "Region-0", "other")}},
		`line "b": "region-0/Node-9" differs`: {Put: []client.LinePut{put("b", "region-0", "Node-9")}},
		`"line-3." differs`:                   {Put: []client.LinePut{{Line: "line-3."}}, Retire: []string{"line-3"}},
	} {
		edit.Put = append(slices.Clone(good.Put), edit.Put...)
		if _, err := d.Patch(t.Context(), edit, state.Mark{}); !strings.Contains(fmt.Sprint(err), want) || d.store.Head().NextNumber() != 2 {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	first, second := must.Get(d.Patch(t.Context(), good, state.Mark{})), must.Get(d.Patch(t.Context(), good, state.Mark{}))
	if first.Added.Count != 1 || first.Changed.Count != 1 || first.Retired.Count != 1 || first.FirstWindow != 1001 || second.Unchanged != 2 || d.store.Head().NextNumber() != 3 {
		t.Errorf("got %+v, and then %+v", first, second)
	}
}
