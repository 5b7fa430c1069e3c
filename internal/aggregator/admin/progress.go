package admin

import (
	"context"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
)

// Progress says how far the changes under way have come, and what they wait for.
func (o *Planner) Progress(ctx context.Context) (client.ChangeProgress, error) {
	head := o.store.Head()
	current, next := head.Current.Epoch, latest(head)
	p := client.ChangeProgress{
		Epoch: current.Number, Done: next == current && !current.Change.Unfinished && head.Last >= next.Change.Learnt, LastWindow: head.Last,
		What: next.Change.What, By: next.Change.By,
	}
	if head.Last < next.Change.Learnt {
		p.LearntAt = head.Schedule.Start(next.Change.Learnt)
	}
	if head.Next == nil && next != current {
		p.Staged, p.FirstWindow = next.Number, head.Newest().First
	}
	if head.Next == nil && !next.Change.Unfinished {
		return p, nil
	}
	readiness := o.cluster.Readiness(ctx, next.Move())
	constraints, err := o.constraints(head, readiness)
	if err != nil {
		return p, err
	}
	if head.Next != nil {
		p.Staged, p.ReadyAt, p.FirstWindow = next.Number, head.Schedule.Start(next.Change.Ready), head.Next.First
	}
	if head.Next != nil && head.Next.First == 0 {
		r := reviewStaged(head, constraints, readiness)
		p.WaitingFor, p.ColdLines = collectorNames(next, r.awaited), names(r.cold, next.Inventory.Name)
	}
	end, _, err := next.Finish(constraints.Excluded)
	if err != nil {
		end = next // Collectors were excluded since it was planned; what is known to remain is still shown.
	}
	d := placement.Compare(current, end)
	p.Leaving, p.LinesToMove = collectorNames(end, d.Retired), names(slices.Concat(d.LinesMoved, d.LinesEvacuated), end.Inventory.Name)
	for _, committee := range next.Committees {
		p.StaleSeats += bits.OnesCount64(committee.Stale)
	}
	p.PerLine = next.Change.PerLine
	p.Holding = names(placement.Holding(current, next, constraints), current.Inventory.Name)
	return p, nil
}

// Stuck reports whether the staged epoch is long overdue, which only collectors that are not ready can cause.
func Stuck(head *state.Head) bool {
	next := head.Next
	return next != nil && next.First == 0 && head.Last > next.Change.Ready+Patience*next.Change.WarmUp+10
}
