package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
)

const maxWarmUp = 365 * 24 * time.Hour

// Invalid says what is wrong with a request. Nothing was changed.
type Invalid struct{ error }

// Change plans what an operator asks for, on top of any change that is staged. It commits the edit of
// the lines, and stages the first step of the rest. A state.Refusal says why it may not be done now.
func (o *Planner) Change(ctx context.Context, request client.ChangeRequest, mark state.Mark) (client.ChangePlan, error) {
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return client.ChangePlan{}, ctx.Err()
	}
	for {
		// A move whose start is committed cannot be amended, and is only a few windows away.
		head, err := o.store.Await(ctx, func(h *state.Head) bool {
			return (h.Next == nil || h.Next.First == 0 || describe(request) == "lines") && (request.Cancel || !resuming(h))
		})
		if err != nil {
			return client.ChangePlan{}, err
		}
		plan, err := o.attempt(ctx, head, request, mark)
		if !errors.Is(err, state.ErrReplan) {
			return plan, err
		}
	}
}

func (o *Planner) attempt(ctx context.Context, head *state.Head, request client.ChangeRequest, mark state.Mark) (client.ChangePlan, error) {
	constraints, err := o.constraints(head, o.cluster.Readiness(ctx, latest(head).Move()))
	if err != nil {
		return client.ChangePlan{}, err
	}
	wanted, plan, err := propose(head, request, constraints)
	for _, name := range plan.Enrolled { // A cancel or a restore may have taken it out of the epoch.
		if err == nil && head.IsRevoked(principal.Identity{Role: principal.Collector, Name: name}) {
			err = fmt.Errorf("the name %q has been revoked, and cannot be enrolled again", name)
		}
	}
	switch {
	case err != nil:
		return plan, Invalid{err}
	case request.DryRun || plan.Steps == 0:
		return plan, nil
	case len(plan.Risks) > 0 && !request.AcceptRisks:
		return plan, state.Refusal(strings.Join(plan.Risks, "; "))
	}
	wanted.lines.why.By, wanted.evacuated.Mark = mark.By, mark
	wanted.evacuated.Reason = "its committee was evacuated"
	for _, c := range request.Evacuate {
		wanted.evacuated.Collectors = append(wanted.evacuated.Collectors, head.Current.Committees[c].Members...)
	}
	what := describe(request)
	if wanted.move != nil {
		wanted.move.Change.By, what = mark.By, wanted.move.Change.What
	}
	wanted.announce = func(p state.Plan) {
		done := "changed lines"
		if p.Edited != nil {
			plan.Epoch, plan.FirstWindow = p.Edited.Number, p.Edited.Edit.First
		}
		if wanted.move != nil {
			plan.Epoch = p.Staged.Number
		}
		if plan.Epoch != 0 {
			done = fmt.Sprint("staged epoch ", plan.Epoch)
		}
		if request.Force {
			done += " by force"
		}
		state.Describe(ctx, done, strings.Join(append([]string{what}, plan.Risks...), "; "))
	}
	err = o.commitChange(ctx, head, wanted)
	plan.Epoch = cmp.Or(plan.Epoch, head.Current.Number) // Facts change within the current epoch.
	return plan, err
}

// propose returns what to commit for a request. Its plan has no steps if nothing would change.
func propose(head *state.Head, request client.ChangeRequest, constraints placement.Constraints) (wanted intent, plan client.ChangePlan, err error) {
	what, window := describe(request), head.Schedule.Window.Milliseconds()
	switch {
	case what == "":
		return wanted, plan, errors.New("the request asks for no change")
	case request.Cancel && what != "cancel":
		return wanted, plan, errors.New("cancel cannot be combined with another change")
	case request.WarmUpMS < 0 || request.WarmUpMS > maxWarmUp.Milliseconds():
		return wanted, plan, errors.New("a warm-up must be from 0 to 365 days; warm_up_ms is in milliseconds")
	}
	var amended factsPlan
	if wanted.lines, amended, err = readLines(head, request); err != nil {
		return wanted, plan, err
	}
	edited, err := wanted.lines.plan(head)
	if err != nil {
		return wanted, plan, err
	}
	current := cmp.Or(edited.Edited, head.Newest().Epoch)
	next, skipped, err := firstStep(current, cmp.Or(edited.Staged, head.Staged()), request, constraints)
	if err != nil {
		return wanted, plan, err
	}

	busy := head.Next != nil || head.Newest().Change.Unfinished
	if !busy || !request.Force {
		next.Change.What = what
	}
	if request.WarmUpMS > 0 {
		next.Change.WarmUp = (request.WarmUpMS-1)/window + 1
	} else if !busy || next.Change.WarmUp == 0 {
		next.Change.WarmUp = DefaultWarmUp
	}
	if len(wanted.lines.LinesAdded) > 0 {
		wanted.learning = next.Change.WarmUp
	}
	plan, err = preview(head, next, constraints)
	previewLines(&plan, wanted.lines.Difference, amended, next.Inventory, request.ListLines)
	plan.Risks = append(plan.Risks, placeRisk(wanted.lines)...)
	if what == "cancel" || what == "force" && latest(head).Change.Unfinished {
		plan.Risks = nil // One keeps what is in force, and the other what was accepted.
	}
	plan.Skipped, plan.WarmUpMS = listed(skipped), next.Change.WarmUp*window

	// Lines alone never disturb a move that is under way. If they call for another, that follows it.
	if busy && what != "lines" || !busy && (next.Change.Unfinished || !placement.Compare(current, next).Empty()) {
		wanted.move, wanted.warmsUp = next, true
	} else if plan.Steps = 1; wanted.lines.Empty() && len(amended.edits) == 0 {
		plan.Steps = 0
	}
	return wanted, plan, err
}

// firstStep returns the move with which a request begins, and the listed collectors that it skipped.
func firstStep(current, staged *placement.Epoch, request client.ChangeRequest, constraints placement.Constraints) (_ *placement.Epoch, skipped []string, err error) {
	if request.Cancel {
		if blind := current.OutOfReach(); blind > 0 && current.Change.Unfinished {
			return nil, nil, fmt.Errorf("a cancel would leave %d lines blind, since their collectors do not reach them yet: wait for that move, or apply the old files", blind)
		}
		return placement.Cancel(current, staged), nil, nil
	}
	draft := placement.NewDraft(current, staged)
	if skipped, err = edit(draft, request); err != nil {
		return nil, nil, err
	}
	next, err := draft.Step(constraints)
	return next, skipped, err
}

func describe(r client.ChangeRequest) string {
	var parts []string
	for _, part := range []struct {
		name  string
		asked bool
	}{
		{"lines", r.Lines != nil}, {"collectors", r.Collectors != nil || len(r.Enrol)+len(r.Remove) > 0 || r.Trust},
		{"wider committees", r.PerLine != 0}, {"regrouping", r.Regroup}, {"rotation", r.Rotate}, {"evacuation", len(r.Evacuate) > 0}, {"force", r.Force}, {"cancel", r.Cancel},
	} {
		if part.asked {
			parts = append(parts, part.name)
		}
	}
	return strings.Join(parts, ", ")
}
