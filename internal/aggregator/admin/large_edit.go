package admin

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// stepBytes bounds a step whose rows have long labels.
const stepBytes = 3 << 19

// inSteps reports whether an edit is of facts alone, and too large for one command.
func (e lineEdit) inSteps() bool {
	return e.Empty() && (len(e.facts) > stepBytes || e.facts.Len() > state.StepRows)
}

// A largeEdit is the sender's side of a state.LargeEdit.
type largeEdit struct {
	*Planner
	id    uint64
	steps int
}

// amendInSteps builds an edit beside the live table. It swaps that in unless review, which sees it first, fails.
func (o *Planner) amendInSteps(ctx context.Context, edits facts.Edits, keys state.LineKeys, review func(*state.Head) error) (err error) {
	e := &largeEdit{Planner: o, id: rand.Uint64() >> 11}
	defer func() {
		if err != nil {
			e.drop(ctx)
		}
	}()
	if err := e.begin(ctx, edits); err != nil {
		return err
	}
	head, err := e.await(ctx)
	if err != nil {
		return err
	}
	begun := head.LargeEdit.Begun
	trim, err := o.store.OrderLargeEdit(ctx, keys, begun)
	if err != nil {
		return err
	}
	for _, part := range edits.Split(state.StepRows, stepBytes) {
		if err := e.step(ctx, trim(head.Newest().Inventory, part)); err != nil {
			return err
		}
	}
	if head, err = e.settle(ctx); err == nil {
		err = review(head)
	}
	if err != nil {
		return err
	}
	return e.swap(ctx, begun, keys)
}

// begin waits for any other large edit to end.
func (e *largeEdit) begin(ctx context.Context, edits facts.Edits) error {
	for {
		head, err := e.store.Await(ctx, func(h *state.Head) bool { return h.LargeEdit == nil })
		if err != nil {
			return err
		}
		if !allActive(head.Newest().Inventory, edits) {
			return state.ErrOvertaken
		}
		e.yield(ctx)
		if _, err = e.cluster.Submit(ctx, &state.BeginEdit{ID: e.id, Latest: head.Newest().Number}); !errors.Is(err, state.ErrReplan) {
			return err
		}
	}
}

func allActive(lines *placement.Inventory, edits facts.Edits) bool {
	for edit := range edits.All {
		if !lines.Active(edit.Line) {
			return false
		}
	}
	return true
}

// await returns a head that has the steps so far.
func (e *largeEdit) await(ctx context.Context) (*state.Head, error) {
	ours := func(h *state.Head) bool { return h.LargeEdit != nil && h.LargeEdit.ID == e.id }
	head, err := e.store.Await(ctx, func(h *state.Head) bool { return !ours(h) || h.LargeEdit.Steps >= e.steps })
	if err == nil && !ours(head) {
		return nil, state.ErrOvertaken
	}
	return head, err
}

// step outlasts elections, since a repeat does nothing.
func (e *largeEdit) step(ctx context.Context, edits facts.Edits) error {
	const tries, pause = 10, 200 * time.Millisecond
	for try := 1; ; try++ {
		e.yield(ctx)
		_, err := e.cluster.Submit(ctx, &state.StepEdit{ID: e.id, Step: e.steps, Edits: edits.Bytes()})
		if err == nil {
			e.steps++
			return nil
		}
		if _, refused := errors.AsType[state.Refusal](err); refused || try == tries || clock.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

// settle makes steps until the edit is ready, and returns a head in which it is.
func (e *largeEdit) settle(ctx context.Context) (*state.Head, error) {
	for {
		head, err := e.await(ctx)
		if err != nil || head.LargeEdit.Ready() {
			return head, err
		}
		if err := e.step(ctx, ""); err != nil {
			return nil, err
		}
	}
}

func (e *largeEdit) swap(ctx context.Context, begun state.Position, keys state.LineKeys) error {
	seen, _ := state.PositionFrom(ctx)
	ctx = state.WithPosition(ctx, begun)
	for {
		if err := e.submit(ctx, &state.SwapEdit{ID: e.id, Steps: e.steps, Seen: seen.Command, Lines: keys}, true); !errors.Is(err, state.ErrReplan) {
			return err
		}
		if err := e.step(ctx, ""); err != nil { // Many later edits have just come.
			return err
		}
	}
}

// drop lets the next large edit begin at once. If it fails, the log drops this one after a few windows.
func (e *largeEdit) drop(ctx context.Context) {
	if building := e.store.Head().LargeEdit; building == nil || building.ID != e.id {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	_, _ = e.cluster.Submit(ctx, &state.DropEdit{ID: e.id})
}
