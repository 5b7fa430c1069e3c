package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
)

// lookEvery is how many windows pass between looks at a change that has to wait.
const lookEvery = 4

// resuming reports whether no window has been decided since a restore. The active
// faults are then as old as the backup, so no step may be planned or activated.
func resuming(head *state.Head) bool { return errors.Is(head.Absent(head.Last), state.ErrLost) }

// Run carries changes through until ctx ends or a command fails. It is the
// leader's duty, and acts just after a window is decided, out of the next one's way.
func (o *Planner) Run(ctx context.Context) error {
	var looked int64
	for {
		head, err := o.store.Await(ctx, func(h *state.Head) bool {
			if h.Last < looked+lookEvery || h.Pending || h.Faults == nil || resuming(h) {
				return false
			}
			if h.Next == nil { // Who backs a fault shows only once the epoch has decided a window.
				return h.Newest().Change.Unfinished && h.Last >= h.RevisedAt(h.Current, -1)
			}
			return h.Next.First == 0 && h.Last+2 >= h.Next.Change.Ready
		})
		if err != nil {
			return err
		}
		readiness := o.cluster.Readiness(ctx, latest(head).Move())
		constraints, err := o.constraints(head, readiness)
		if err != nil {
			return err
		}
		if looked = head.Last; head.Next == nil {
			err = o.carryOn(ctx, head, constraints)
		} else {
			err = o.activate(ctx, head, constraints, readiness)
		}
		if err != nil {
			return err
		}
	}
}

// carryOn stages the next step of unfinished work, if any is safe now.
func (o *Planner) carryOn(ctx context.Context, head *state.Head, constraints placement.Constraints) error {
	draft := placement.CarryOn(head.Newest().Epoch, head.Staged())
	next, err := draft.Step(constraints)
	if err != nil || (head.Next == nil && !draft.Moved() && next.Change.Unfinished) {
		return err
	}
	_, err = o.commit(ctx, head, intent{move: next, warmsUp: true})
	return err
}

// activate commits the staged epoch's first window, once its collectors are
// ready, and without the lines that are not safe to move.
func (o *Planner) activate(ctx context.Context, head *state.Head, constraints placement.Constraints, readiness []Readiness) error {
	next := head.Next.Epoch
	if !next.Change.Forced {
		r := reviewStaged(head, constraints, readiness)
		// One committee that cannot hand its baselines over need not hold up the others.
		overdue := func(line uint32) bool { return head.Faults.Owed(line) == state.RecoveryWindows }
		if next.Change.Routine && slices.ContainsFunc(r.endangered, overdue) {
			return o.carryOn(ctx, head, constraints)
		}
		if r.mustWait(head) {
			return nil
		}
		for _, line := range r.cold {
			if head.Current.Inventory.Active(line) {
				constraints.Pinned.Add(line)
			}
		}
	}
	if held := placement.HoldBack(head.Newest().Epoch, next, constraints); held != next {
		staged, err := o.commit(ctx, head, intent{move: held})
		if err != nil {
			return err
		}
		next = staged.Staged
	}
	first := head.Schedule.FirstAnnounceable(o.cluster.Now())
	if _, err := o.cluster.Submit(ctx, &state.Activate{Epoch: next.Move(), First: first}); err != nil {
		return err
	}
	o.logger.Info("epoch activated", "epoch", next.Number, "first_window", first)
	return nil
}
