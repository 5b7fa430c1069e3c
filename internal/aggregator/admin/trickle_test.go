package admin

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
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
	done := make(chan error, 1)
	go func() { done <- l.change(client.ChangeRequest{Lines: text}) }()
	for synctest.Wait(); len(done) == 0; { // It waits for an epoch whose start is committed.
		l.pass(1, 0)
	}
	must.Do(<-done)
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
					if _, known := head.Current.Inventory.Lookup(name); !known && head.Last > window+DefaultWarmUp+10 {
						t.Fatalf("with a line every %d windows, %s has waited for %d", every, name, head.Last-window)
					}
				}
			}
		})
	}
}

func TestALargeBatchHasItsOwnWarmUpAndStagedLinesKeepTheirCollectors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLearners(t)
		defer l.lead()()
		l.add(8)
		l.pass(30, 0)
		first := l.store.Head().Next
		l.add(30)
		head := l.store.Head()
		if head.Next.Change.Ready < head.Last+DefaultWarmUp {
			t.Errorf("the batch is ready after %d windows", head.Next.Change.Ready-head.Last)
		}
		for id := uint32(280); id < 288; id++ {
			was, _, _ := first.Position(id)
			line, _ := head.Next.Inventory.Lookup(first.Inventory.Name(id))
			if now, _, _ := head.Next.Position(line); now != was {
				t.Errorf("%s went from committee %d to %d", first.Inventory.Name(id), was, now)
			}
		}
	})
}
