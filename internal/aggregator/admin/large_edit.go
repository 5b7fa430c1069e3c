package admin

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/clock"
)

var (
	// oneStep takes a replica a few tens of milliseconds.
	oneStep = facts.Cost{Rows: state.StepRows, Bytes: 3 << 19, Pages: 1 << 11}
	// oneCommand is more, since an edit in steps reads the whole table however few lines it has.
	oneCommand = facts.Cost{Rows: state.StepRows, Bytes: 3 << 19, Pages: 1 << 13}
)

// inSteps reports whether an edit is too large for one command.
func (e lineEdit) inSteps() bool {
	return e.facts.Cost().Reaches(oneCommand) || e.changedLines() > state.StepRows || !e.Empty() && state.ManyReturn(e.before, e.after)
}

func (e lineEdit) changedLines() int {
	return len(e.LinesAdded) + len(e.LinesRetired) + len(e.LinesRewired)
}

// A largeEdit is the sender's side of a state.LargeEdit.
type largeEdit struct {
	*Planner
	id    uint64
	steps int
	// seen is the Command of the position that its request came with.
	seen uint64
}

// commitInSteps is commit for an intent that is too large for one command. It builds the facts beside the live table,
// and goes on unless review, which sees them first, fails. It uses up the intent's facts.
func (o *Planner) commitInSteps(ctx context.Context, planned *state.Head, wanted intent, claims state.Claims, review func(*state.Head) error) (_ state.Plan, err error) {
	seen, _ := state.PositionFrom(ctx)
	e := &largeEdit{Planner: o, id: rand.Uint64() >> 11, seen: seen.Command}
	defer func() {
		if err != nil {
			e.drop(ctx)
		}
	}()
	head, err := e.begin(ctx, wanted.lines)
	if err != nil {
		return state.Plan{}, err
	}
	defer e.keepAlive(ctx)()
	lines, err := e.build(ctx, head, wanted, claims)
	if err != nil {
		return state.Plan{}, err
	}
	wanted = wanted.with(lines)
	if head, err = e.settle(ctx); err == nil {
		err = review(head)
	}
	if err != nil {
		return state.Plan{}, err
	}
	ctx = state.WithPosition(ctx, head.LargeEdit.Begun)
	if !head.HoldsLines() { // Other edits may change the lines, and it has nothing left to bring up to date.
		wanted.lines = lineEdit{}
	}
	if !head.HoldsLines() && wanted.move == nil {
		if wanted.announce != nil {
			wanted.announce(state.Plan{})
		}
		return state.Plan{}, e.swap(ctx)
	}
	wanted.built = e
	return o.commit(ctx, planned, wanted)
}

// begin waits for any other large edit to end, and returns a head in which this one has begun.
func (e *largeEdit) begin(ctx context.Context, lines lineEdit) (*state.Head, error) {
	for {
		head, err := e.store.Await(ctx, func(h *state.Head) bool { return h.LargeEdit == nil })
		if err != nil {
			return nil, err
		}
		command := &state.BeginEdit{ID: e.id, Latest: head.Newest().Number}
		if !lines.Empty() {
			command.Retiring = lineset.AppendPacked(nil, lines.LinesRetired)
		} else if now := head.Newest().Inventory; now != lines.after && !lines.staysOn(now) {
			return nil, state.ErrOvertaken
		}
		e.yield(ctx)
		if _, err = e.cluster.Submit(ctx, command); err == nil {
			return e.await(ctx)
		} else if !errors.Is(err, state.ErrReplan) {
			return nil, err
		}
	}
}

// errHeld counts as an overtaking, after which a client sends its edit again.
var errHeld = fmt.Errorf("a large edit of the lines is under way: %w", state.ErrOvertaken)

// awaitRelease waits while a large edit holds what a small one needs. That can take minutes, and a small edit's sender
// takes a few seconds of silence for a failure whose outcome nobody knows. So it is sent back before then.
func (o *Planner) awaitRelease(ctx context.Context, held func(*state.Head) bool) error {
	const longestWait = 4 * time.Second
	brief, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	_, err := o.store.Await(brief, func(h *state.Head) bool { return !held(h) })
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return errHeld
	}
	return err
}

// staysOn reports whether an inventory has all the lines whose facts the edit puts.
func (e lineEdit) staysOn(lines *topology.Inventory) bool {
	for edit := range e.facts.All {
		if !edit.Retire && !lines.Active(edit.Line) {
			return false
		}
	}
	return true
}

// build sends the edit's claims, ids and facts. It returns the edit as it is on the head with which it has begun.
func (e *largeEdit) build(ctx context.Context, begun *state.Head, wanted intent, claims state.Claims) (lines lineEdit, err error) {
	planned := wanted.lines
	trim, err := e.orderAtStart(ctx, begun, wanted, claims)
	if err == nil {
		err = e.spareNewerLeases(ctx, begun, planned)
	}
	if err == nil {
		err = e.sendAll(ctx, claims.Steps(e.id))
	}
	if err != nil {
		return lines, err
	}
	lines, names := planned, begun.Newest().Inventory
	if begun.HoldsLines() {
		if lines, err = planned.on(names); err != nil {
			return lines, Invalid{err}
		}
		if lines.after != planned.after { // Other edits came between its planning and its start.
			if lines.Empty() || !lines.staysOn(lines.after) {
				return lines, state.ErrOvertaken
			}
			clear(planned.facts)
		}
		if names, err = lines.after, e.sendAll(ctx, state.IssueSteps(e.id, lines.before, lines.after)); err != nil {
			return lines, err
		}
	}
	for part := range lines.facts.Drain(oneStep) {
		if err := e.step(ctx, trim(names, part)); err != nil {
			return lines, err
		}
	}
	lines.facts = nil
	return lines, nil
}

// keepAlive shows, until stop is called, that the sender is still there. Planning millions of lines can take longer than a stall.
func (e *largeEdit) keepAlive(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var pulses sync.WaitGroup
	pulses.Go(func() {
		for clock.Sleep(ctx, 5*time.Second) == nil {
			if head := e.store.Head(); head.LargeEdit != nil && head.LargeEdit.Stepped < head.Last {
				_, _ = e.cluster.Submit(ctx, &state.IssueLines{ID: e.id}) // The next step will say if it has failed.
			}
		}
	})
	return func() {
		cancel()
		pulses.Wait()
	}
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

func (e *largeEdit) step(ctx context.Context, edits facts.Edits) error {
	_, err := e.send(ctx, &state.StepEdit{ID: e.id, Step: e.steps, Edits: edits.Bytes()})
	if err == nil {
		e.steps++
	}
	return err
}

// send outlasts elections. It is for commands whose repeats do nothing.
func (o *Planner) send(ctx context.Context, command state.Command) ([]byte, error) {
	const tries, pause = 10, 200 * time.Millisecond
	for try := 1; ; try++ {
		o.yield(ctx)
		result, err := o.cluster.Submit(ctx, command)
		if _, refused := errors.AsType[state.Refusal](err); err == nil || refused || errors.Is(err, ErrNoRoom) || try == tries || clock.Sleep(ctx, pause) != nil {
			return result, err
		}
	}
}

func (o *Planner) sendAll(ctx context.Context, commands iter.Seq[state.Command]) error {
	for command := range commands {
		if _, err := o.send(ctx, command); err != nil {
			return err
		}
	}
	return nil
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

// lastCommand returns the swap, once the edit is ready for it.
func (e *largeEdit) lastCommand(ctx context.Context) (*state.SwapEdit, error) {
	_, err := e.settle(ctx)
	return &state.SwapEdit{ID: e.id, Steps: e.steps, Seen: e.seen}, err
}

func (e *largeEdit) swap(ctx context.Context) error {
	for {
		command, err := e.lastCommand(ctx)
		if err == nil {
			err = e.submit(ctx, command, true)
		}
		if !errors.Is(err, state.ErrReplan) { // Many later edits have just come.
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
