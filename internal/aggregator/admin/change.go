package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

const maxWarmUp = 365 * 24 * time.Hour

// Invalid says what is wrong with a request. Nothing was changed.
type Invalid struct{ error }

// Change plans what an operator asks for, on top of any change that is staged,
// and stages its first step. A state.Refusal says why it may not be done now.
func (o *Planner) Change(ctx context.Context, request client.ChangeRequest, mark state.Mark) (client.ChangePlan, error) {
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return client.ChangePlan{}, ctx.Err()
	}
	for {
		// An epoch whose start is committed cannot be amended, and is only a few windows away.
		head, err := o.store.Await(ctx, func(h *state.Head) bool {
			return (h.Next == nil || h.Next.First == 0) && (request.Cancel || !resuming(h))
		})
		if err != nil {
			return client.ChangePlan{}, err
		}
		plan, err := o.attempt(ctx, head, request, mark)
		if _, refused := errors.AsType[state.Refusal](err); !refused || errors.Is(err, state.ErrOvertaken) || o.store.Head().Tenures == head.Tenures {
			return plan, err
		}
	}
}

func (o *Planner) attempt(ctx context.Context, head *state.Head, request client.ChangeRequest, mark state.Mark) (client.ChangePlan, error) {
	constraints, err := o.constraints(head, o.cluster.Readiness(ctx, latest(head).Number))
	if err != nil {
		return client.ChangePlan{}, err
	}
	next, plan, err := propose(head, request, constraints)
	for _, name := range plan.Enrolled { // A cancel or a restore may have taken it out of the epoch.
		if err == nil && head.IsRevoked(identity.Identity{Role: identity.Collector, Name: name}) {
			err = fmt.Errorf("the name %q has been revoked, and cannot be enrolled again", name)
		}
	}
	switch {
	case err != nil:
		return plan, Invalid{err}
	case request.DryRun || next == nil:
		return plan, nil
	case len(plan.Risks) > 0 && !request.AcceptRisks:
		return plan, state.Refusal(strings.Join(plan.Risks, "; "))
	}
	next.Change.By = mark.By
	quarantine := state.Quarantine{Mark: mark}
	quarantine.Reason = "its committee was evacuated"
	for _, c := range request.Evacuate {
		quarantine.Collectors = append(quarantine.Collectors, head.Current.Committees[c].Members...)
	}
	done := fmt.Sprint("staged epoch ", next.Number)
	if request.Force {
		done += " by force"
	}
	state.Describe(ctx, done, strings.Join(append([]string{next.Change.What}, plan.Risks...), "; "))
	if err := o.stage(ctx, head, next, quarantine); err != nil {
		return plan, err
	}
	plan.Epoch = next.Number
	return plan, nil
}

// propose returns the first step of a change, or nil if it would change nothing.
func propose(head *state.Head, request client.ChangeRequest, constraints placement.Constraints) (*placement.Epoch, client.ChangePlan, error) {
	current, what := head.Current.Epoch, describe(request)
	var next *placement.Epoch
	var skipped []string
	switch {
	case what == "":
		return nil, client.ChangePlan{}, errors.New("the request asks for no change")
	case request.Cancel && what != "cancel":
		return nil, client.ChangePlan{}, errors.New("cancel cannot be combined with another change")
	case request.WarmUpMS < 0 || request.WarmUpMS > maxWarmUp.Milliseconds():
		return nil, client.ChangePlan{}, errors.New("a warm-up must be from 0 to 365 days; warm_up_ms is in milliseconds")
	case request.Cancel:
		next = placement.Cancel(current, staged(head))
	default:
		draft := placement.NewDraft(current, staged(head))
		var err error
		if skipped, err = edit(draft, current, request); err == nil {
			next, err = draft.Step(constraints)
		}
		if err != nil {
			return nil, client.ChangePlan{}, err
		}
	}

	busy, window := head.Next != nil || current.Change.Unfinished, head.Schedule.Window.Milliseconds()
	if !busy || !request.Force {
		next.Change.What = what
	}
	if request.WarmUpMS > 0 {
		next.Change.WarmUp = (request.WarmUpMS-1)/window + 1
	} else if !busy || next.Change.WarmUp == 0 {
		next.Change.WarmUp = DefaultWarmUp
	}
	plan, err := preview(head, next, constraints)
	amended := factsPlan{after: head.Facts}
	if request.Lines != nil && err == nil {
		amended, err = planFacts(head, next.Inventory)
		next.Inventory.Listed, plan.Risks = amended.after, append(plan.Risks, amended.risks...)
	}
	rewired := slices.Compact(slices.Sorted(slices.Values(append(placement.Compare(current, next).LinesRewired, amended.changed...))))
	plan.LinesRewired = names(rewired, next.Inventory.Name)
	plan.LinesDisplaced = names(slices.DeleteFunc(amended.after.Displaced(), func(line uint32) bool { return !next.Inventory.Active(line) }), next.Inventory.Name)
	if what == "cancel" || what == "force" && latest(head).Change.Unfinished {
		plan.Risks = nil // One keeps what is in force, and the other what was accepted.
	}
	plan.Skipped, plan.WarmUpMS = names(skipped, func(name string) string { return name }), next.Change.WarmUp*window
	if request.ListLines {
		plan.ChangedLines, plan.PendingLines = changedLines(current, next), changedLines(current, latest(head))
		for _, line := range amended.changed {
			if current.Inventory.Place(line) == next.Inventory.Place(line) {
				plan.ChangedLines = append(plan.ChangedLines, next.Inventory.Name(line))
			}
		}
	}
	if !busy && len(amended.edits) == 0 && !next.Change.Unfinished && placement.Compare(current, next).Empty() {
		next, plan.Steps = nil, 0
	}
	return next, plan, err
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
