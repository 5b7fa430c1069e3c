package state_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// buildLines takes a large edit up to its last command, which it returns. The edit says that it retires some lines.
func buildLines(t *testing.T, r *statetest.Replica, lines string, retiring ...uint32) *state.ChangeEpoch {
	head := r.Head()
	after := must.Get(topology.ReadInventory(strings.NewReader(lines), head.Newest().Inventory))
	r.Must(t, &state.BeginEdit{ID: 7, Retiring: lineset.AppendPacked(nil, retiring)})
	r.Must(t, slices.Collect(state.IssueSteps(7, head.Newest().Inventory, after))...)
	for !r.Head().LargeEdit.Ready() {
		r.Must(t, &state.StepEdit{ID: 7, Step: r.Head().LargeEdit.Steps})
	}
	edited := must.Get(head.Newest().Edited(after, head.NextNumber(), head.FirstEditable(), placement.Change{}))
	command := must.Get(state.NewChangeEpoch(head, state.Plan{Edited: edited, Swap: &state.SwapEdit{ID: 7, Steps: r.Head().LargeEdit.Steps}}))
	r.Must(t, command.Uploaded()...)
	return command
}

func withRetiredFault(t *testing.T) *statetest.Replica {
	r := faultsReplica(t, 1024, 3, 3)
	play(t, r, 3, []uint32{5}, nil)
	r.Must(t, statetest.Keep(r.Head(), 5, downLink))
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5())...)
	play(t, r, 3, nil, nil)
	return r
}

func TestALineThatALargeEditBringsBackHasItsFaultAndItsAnchors(t *testing.T) {
	r := withRetiredFault(t)
	last := buildLines(t, r, withoutLine5("another", "line-5"))
	r.Must(t, &state.Rehearse{ChangeEpoch: *last})
	for _, r := range []*statetest.Replica{r.Restarted(t), r} {
		r.Must(t, last)
		play(t, r, 2, nil, nil)
		if found, faults := stored(r, 1025), r.Head().Faults; !faults.Has(1025) || faults.Has(1024) || len(found.Anchors) != 1 || len(stored(r, 1024).Anchors) > 0 {
			t.Errorf("the log holds %+v", found)
		}
	}
}

func TestANewLineInheritsNothingFromALargeEditThatWasGivenUp(t *testing.T) {
	r := withRetiredFault(t)
	last := buildLines(t, r, withoutLine5("line-5"))
	r.Must(t, &state.DropEdit{ID: 7})
	mustRefuse(t, r, last)
	large := r.Restarted(t)
	large.Must(t, buildLines(t, large, withoutLine5("another")))
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5("another"))...)
	for _, r := range []*statetest.Replica{r, large} {
		if found := stored(r, 1024); found.Past != anchor.New || len(found.Anchors) > 0 {
			t.Errorf("the log holds %+v", found)
		}
	}
}

func TestALargeEditOfLinesHoldsThemAndTheFactsOfThoseThatItRetires(t *testing.T) {
	relabel := func(line uint32) state.Command {
		return &state.Amend{Edits: facts.AppendEdit(nil, facts.Edit{Line: line, Patch: facts.Patch{Labels: []facts.Label{{Name: "tier", Value: "a"}}}})}
	}
	r := faultsReplica(t, 1024, 3, 3)
	unannounced := r.Restarted(t)
	mustRefuse(t, unannounced, buildLines(t, unannounced, withoutLine5(), 6))

	last := buildLines(t, r, withoutLine5(), 5)
	r = r.Restarted(t)
	mustRefuse(t, r, relabel(5), statetest.ChangeLines(r.Head(), withoutLine5("another"))[0], last.Swap)
	r.Must(t, relabel(6), last)
	if head := r.Head(); head.Newest().Inventory.Active(5) || head.Facts.Label(6, "tier") != "a" || head.HoldsLines() {
		t.Error("it did not end as planned")
	}
}

func TestALargeEditsClaimsAreKeptWhileAnyRequestCanPrecedeThemAndNoLonger(t *testing.T) {
	const lines = 200_000
	r := newChain(t, editedLines)
	submit := func(ctx context.Context, command state.Command) error {
		_, err := r.Commit(must.Get(state.Guard(ctx, command)))
		return err
	}
	now := func() context.Context { return state.WithPosition(t.Context(), r.Position()) }
	touch := func(ctx context.Context, line string) error {
		return submit(state.WithEdited(ctx, state.LineKeys{}.Add(line, state.Carrying(state.AllAspects))), new(state.Touch))
	}
	var keys state.LineKeys
	for i := range lines {
		keys = keys.Add(fmt.Sprint("line-", i), state.Carrying(state.AllAspects))
	}
	before, size := r.Position(), r.Size()
	must.Do(submit(now(), &state.BeginEdit{ID: 1, Latest: r.Head().Newest().Number}))
	for !r.Head().LargeEdit.Ready() {
		r.Must(t, &state.StepEdit{ID: 1, Step: r.Head().LargeEdit.Steps})
	}
	steps, swap := slices.Collect(keys.Sorted().Steps(1)), &state.SwapEdit{ID: 1, Steps: r.Head().LargeEdit.Steps}
	r.Must(t, steps[0])
	mustRefuse(t, r, swap)
	r.Must(t, steps...)
	must.Do(submit(now(), swap))
	for i := 0; i < lines+1000; i += 997 {
		var claims state.LineKeys
		_, err := r.OrderLargeEdit(state.WithPosition(t.Context(), before), claims.Add(fmt.Sprint("line-", i), state.Carrying(state.AllAspects)).Sorted(), r.Position())
		if errors.Is(err, state.ErrOvertaken) != (i < lines) {
			t.Fatalf("an older edit of line %d gives %v", i, err)
		}
	}
	for range 3 {
		r.Must(t, &state.Lose{Through: r.Head().Last + 1000})
		must.Do(touch(now(), "line-1"))
	}
	if left := r.Size() - size; left > lines {
		t.Errorf("%d bytes are left", left)
	}
}
