package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// An intent is what was planned on some head. Planning a move or reading a whole file takes seconds, and small edits
// may never pause for that long. So an intent is brought up to date with those, and not planned again.
type intent struct {
	lines lineEdit
	// wholeList says that the lines come from a whole list, which has keys.
	wholeList bool
	// learning is for how many windows the change counts as under way once its lines are in effect.
	learning int64
	// move, unless it is nil, was planned with those lines.
	move *placement.Epoch
	// warmsUp says that its warm-up is yet to begin.
	warmsUp   bool
	evacuated state.Quarantine
	// announce, if set, is told of each plan before it is submitted.
	announce func(state.Plan)
	// withdrawn lists the new lines that the move was planned with, once their ids have gone to others.
	withdrawn []uint32
	// built is the large edit that has the facts of the lines, if any.
	built *largeEdit
}

// with returns the intent with the same edit of the lines, on a later inventory.
func (in intent) with(lines lineEdit) intent {
	if lines.after != in.lines.after && in.withdrawn == nil {
		in.withdrawn = in.lines.LinesAdded
	}
	in.lines = lines
	return in
}

// beginWarmUp fixes when a move may be activated.
func (o *Planner) beginWarmUp(head *state.Head, current, move *placement.Epoch) {
	if move.Change.Ready = head.Schedule.At(o.cluster.Now()); placement.Compare(current, move).NeedsWarmUp() {
		move.Change.Ready += 1 + move.Change.WarmUp
	}
}

// commit returns what it committed. It fails with state.ErrReplan if the intent has a move, and another has come in between.
func (o *Planner) commit(ctx context.Context, planned *state.Head, wanted intent) (state.Plan, error) {
	makesEpoch := !wanted.lines.Empty() || wanted.move != nil
	if makesEpoch && wanted.built == nil { // A large edit holds the lines, and others may be waiting for it in their turn.
		select {
		case o.committing <- struct{}{}:
			defer func() { <-o.committing }()
		case <-ctx.Done():
			return state.Plan{}, ctx.Err()
		}
	}
	// A command that comes too late for its window must be sent again, so a large one is given ample time.
	const perRow = 3 * time.Microsecond
	rows := wanted.lines.facts.Cost().Rows + wanted.lines.changedLines()
	for needed := planned.Schedule.Window/10 + time.Duration(rows)*perRow; ctx.Err() == nil; {
		head, err := o.store.Await(ctx, func(h *state.Head) bool { return !h.HoldsLines() || wanted.built != nil || wanted.lines.Empty() })
		if err != nil {
			return state.Plan{}, err
		}
		began := time.Now()
		if wanted.move != nil && !sameMoves(planned, head) {
			return state.Plan{}, state.ErrReplan
		}
		plan, err := wanted.plan(head)
		if err != nil {
			return state.Plan{}, Invalid{err}
		}
		changed := plan.Lines(head)
		needed = max(needed, head.Schedule.Window/10+time.Duration(changed)*perRow)
		// The lines change with the first window that starts after the command is in the log.
		plan.StartAt(max(head.FirstEditable(), head.Schedule.At(o.cluster.Now().Add(needed))+1))
		for _, epoch := range []*placement.Epoch{plan.Edited, plan.Staged} {
			if wanted.learning > 0 && plan.Edited != nil && epoch != nil {
				epoch.Change.Learnt = plan.Edited.Edit.First + wanted.learning
			}
		}
		if wanted.warmsUp {
			o.beginWarmUp(head, cmp.Or(plan.Edited, head.Newest().Epoch), plan.Staged)
		}
		if wanted.built != nil {
			if plan.Swap, err = wanted.built.lastCommand(ctx); err != nil {
				return state.Plan{}, err
			}
		}
		if wanted.announce != nil {
			wanted.announce(plan)
		}
		command, err := state.NewChangeEpoch(head, plan)
		switch {
		case err != nil:
		case changed > state.StepRows:
			err = o.rehearseAndSubmit(ctx, command)
		default:
			err = o.submit(ctx, command, makesEpoch)
		}
		if move := plan.Staged; err == nil && wanted.move != nil {
			o.logger.Info("epoch staged", "epoch", move.Number, "change", move.Change.What, "by", move.Change.By, "ready", move.Change.Ready)
		}
		if !errors.Is(err, state.ErrReplan) {
			return plan, err
		}
		// One slow try may have been a stall, and no later edit can take effect before this one.
		needed = max(needed, min(2*time.Since(began), 8*needed))
	}
	return state.Plan{}, ctx.Err()
}

func sameMoves(a, b *state.Head) bool {
	return a.Newest().Move() == b.Newest().Move() && latest(a).Move() == latest(b).Move() && (b.Next == nil || b.Staged() != nil)
}

// plan brings the intent up to date with the edits that a head has.
func (in intent) plan(head *state.Head) (state.Plan, error) {
	lines, err := in.lines.on(head.Newest().Inventory)
	if err != nil {
		return state.Plan{}, err
	}
	plan, err := lines.plan(head)
	if plan.Evacuated = in.evacuated; in.move == nil || err != nil {
		return plan, err
	}
	move, current := in.move, cmp.Or(plan.Edited, head.Newest().Epoch)
	if head.StagesLines() && move.Inventory != current.Inventory {
		return plan, errStagesLines
	}
	plan.Staged, err = move.Rebased(current, in.with(lines).withdrawn, max(head.NextNumber(), current.Number+1))
	return plan, err
}

// rehearseAndSubmit commits a change of epochs that is too much work for one command.
func (o *Planner) rehearseAndSubmit(ctx context.Context, command *state.ChangeEpoch) error {
	err := o.sendAll(ctx, slices.Values(command.Uploaded()))
	for done := []byte(nil); err == nil && len(done) == 0; {
		done, err = o.send(ctx, &state.Rehearse{ChangeEpoch: *command})
	}
	if err == nil {
		err = o.submit(ctx, command, true)
	}
	if _, refused := errors.AsType[state.Refusal](err); refused { // Otherwise the log drops the pieces in time.
		_, _ = o.cluster.Submit(ctx, &state.DropUpload{Upload: command.Upload})
	}
	return err
}

// submit commits a command, in pieces if it is large.
func (o *Planner) submit(ctx context.Context, command state.Command, costly bool) error {
	pieces, err := state.InPieces(ctx, command)
	if err != nil {
		return err
	}
	return o.submitEach(ctx, pieces, costly)
}

// amend commits an edit of facts alone. That is never planned again.
func (o *Planner) amend(ctx context.Context, lines lineEdit, keys state.LineKeys) error {
	head, edited := o.store.Head(), state.WithEdited(ctx, keys)
	for edit := range lines.facts.All {
		if head.HoldsFacts(edit.Line) { // Its sender plans it again, once it is known whether that line is retired.
			err := o.awaitRelease(ctx, func(h *state.Head) bool { return h.HoldsFacts(edit.Line) })
			return cmp.Or(err, error(state.ErrOvertaken))
		}
	}
	plan, err := intent{lines: lines}.plan(head)
	if err != nil {
		return Invalid{err}
	}
	command, err := state.NewChangeEpoch(head, plan)
	if err != nil {
		return err
	}
	pieces, err := state.InPieces(edited, command)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if len(pieces) == 1 { // It has yet to get its guard.
		ctx = edited
	}
	return o.submitEach(ctx, pieces, false)
}

func (o *Planner) submitEach(ctx context.Context, pieces []state.Command, costly bool) (err error) {
	for i := 0; i < len(pieces) && err == nil; i++ {
		if costly {
			o.yield(ctx)
		}
		_, err = o.cluster.Submit(ctx, pieces[i])
		pieces[i] = nil // The last one needs their room.
	}
	return err
}

// yield waits while a window is about to close, or is being decided. Replicas apply one command
// at a time, so its set would otherwise wait for as long as an edit takes them.
func (o *Planner) yield(ctx context.Context) {
	for o.store.Head().Gathering(o.cluster.Now()) && clock.Sleep(ctx, 10*time.Millisecond) == nil {
	}
}

// Checkpoint stores the inventory whole whenever many differences have piled up, until ctx ends or a command fails. It is the leader's duty.
func (o *Planner) Checkpoint(ctx context.Context) error {
	for {
		head, err := o.store.Await(ctx, (*state.Head).CheckpointDue)
		if err == nil { // Just after a window is decided, it is furthest from the next.
			head, err = o.store.Await(ctx, func(h *state.Head) bool { return h.Last > head.Last })
		}
		if err != nil {
			return err
		}
		command, err := state.NewCheckpoint(head)
		if err == nil {
			err = o.submit(ctx, command, true)
		}
		if err != nil {
			return err
		}
	}
}
