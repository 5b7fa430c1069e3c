package reason

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// askedAtOnce bounds the questions that are out. Answers that come together wake an aggregator only once.
const askedAtOnce = 32

// perWindow is how many lines are asked about in a window. Each costs a frame to and from a whole committee.
func perWindow(head *state.Head) int { return max(64, head.Current.Inventory.Count()/32_000) }

// ripe returns the last window to read for good. That waits for its late alerts, but not until collectors have forgotten it.
func ripe(head *state.Head) int64 { return max(head.Settled(), head.Last-wire.EvidenceWindows/2) }

// passed returns the last window to ask about. A missed list can stay open for a horizon, in which collectors may restart.
func passed(head *state.Head) int64 { return max(ripe(head), min(head.Passed, head.Last)) }

// Keeper commits why each spell of alerts began, while collectors still know. It is a duty of the leader.
// The newest window goes first, so a storm's backlog does not keep a later fault from its reason.
type Keeper struct {
	Store  *state.Store
	Commit func(context.Context, state.Command) ([]byte, error)
	// Why returns the reason of a majority, or none.
	Why func(ctx context.Context, window int64, line uint32) wire.Reason
	// Yield waits while a window is being gathered.
	Yield func(context.Context) error
}

// A cursor has the last window that it has read, and that window's faulty lines.
type cursor struct {
	read   int64
	faulty lineset.Set
}

// A backlog has the lines that are yet to be asked about.
type backlog struct {
	// ahead reads the windows that have passed and are not ripe. ripe reads them again, for the late alerts that came since.
	ripe, ahead cursor
	// early has the lines that ahead has noted in each of those windows, ascending.
	early   map[int64][]uint32
	windows []unasked // the last goes first
	// again has the unanswered questions, by the window at which each is due.
	again map[int64][]state.KeptReason
	// kept has what earlier leaders asked. Its reasons are empty.
	kept map[state.KeptReason]bool
}

type unasked struct {
	window int64
	lines  []uint32
}

// Run keeps reasons until ctx ends.
func (k Keeper) Run(ctx context.Context) error {
	head := k.Store.Head()
	at := passed(head)
	b := &backlog{early: map[int64][]uint32{}, kept: map[state.KeptReason]bool{}, again: map[int64][]state.KeptReason{}}
	b.ripe.read = max(head.Oldest-1, at-wire.EvidenceWindows)
	err := k.Store.ReasonsAround(b.ripe.read+1, func(r state.KeptReason) { b.kept[state.KeptReason{Window: r.Window, Line: r.Line}] = true })
	for err == nil {
		if head, err = k.Store.Await(ctx, func(h *state.Head) bool { return passed(h) > at }); err == nil {
			at, err = passed(head), k.round(ctx, b, head)
		}
	}
	return err
}

func (k Keeper) round(ctx context.Context, b *backlog, head *state.Head) error {
	// A new incident's page waits for its own question, which must not queue behind these.
	if err := clock.Sleep(ctx, min(head.Schedule.Window/2, time.Second)); err != nil {
		return err
	}
	at, budget := passed(head), perWindow(head)
	if err := k.read(ctx, b, head); err != nil {
		return err
	}
	reasons := b.take(budget)
	var questions errgroup.Group
	questions.SetLimit(askedAtOnce)
	for i, r := range reasons {
		questions.Go(func() error {
			err := k.Yield(ctx)
			if err == nil {
				reasons[i].Reason = k.Why(ctx, r.Window, r.Line)
			}
			return err
		})
	}
	err := questions.Wait()
	for _, r := range reasons {
		// Each wait is as long as all before it, so a line that has no reason costs only a few questions.
		if due := 2*at - r.Window + 1; !r.Valid() && due < r.Window+wire.EvidenceWindows {
			b.again[due] = append(b.again[due], r)
		}
	}
	if reasons = slices.DeleteFunc(reasons, func(r state.KeptReason) bool { return !r.Valid() }); err == nil && len(reasons) > 0 {
		_, err = k.Commit(ctx, state.NewKeepReasons(at, reasons))
	}
	return err
}

// read notes the lines to ask about, in the windows that have ripened or passed since the last round.
func (k Keeper) read(ctx context.Context, b *backlog, head *state.Head) error {
	for max(b.ripe.read, b.ahead.read) < passed(head) || b.ripe.read < ripe(head) {
		c := &b.ahead
		if b.ripe.read < ripe(head) {
			c = &b.ripe
		} else if b.ahead.read <= b.ripe.read {
			b.ahead = b.ripe
		}
		if err := k.Yield(ctx); err != nil {
			return err
		}
		trouble, err := k.Store.Trouble(c.read + 1)
		if err != nil {
			return err
		}
		if c == &b.ahead && trouble.AllBlind { // Its alerts are still to come, so it ends no spell.
			trouble.Faulty = c.faulty
		}
		b.add(c, trouble.Faulty, perWindow(head)*wire.EvidenceWindows)
	}
	return nil
}

// add takes the faulty lines of a cursor's next window. It notes no more of them than can ever be asked about.
func (b *backlog) add(c *cursor, faulty lineset.Set, most int) {
	c.read++
	next := unasked{window: c.read}
	renewed := faulty.Where(func(line uint32) bool { return state.RenewsReason(c.read, line) })
	for line := range faulty.Without(c.faulty).Union(renewed).All() {
		if len(next.lines) < most && !b.kept[state.KeptReason{Window: c.read, Line: line}] {
			next.lines = append(next.lines, line)
		}
	}
	c.faulty = faulty
	if c == &b.ahead {
		b.early[c.read] = next.lines
	} else {
		next.lines = lineset.Without(next.lines, b.early[c.read])
		delete(b.early, c.read)
	}
	b.windows = append(b.windows, next)
	for _, r := range b.again[c.read] { // They go behind every line that has not been asked about at all.
		b.windows = slices.Insert(b.windows, 0, unasked{r.Window, []uint32{r.Line}})
	}
	delete(b.again, c.read)
	b.windows = slices.DeleteFunc(b.windows, func(u unasked) bool { return len(u.lines) == 0 || u.window <= c.read-wire.EvidenceWindows })
}

func (b *backlog) take(most int) (taken []state.KeptReason) {
	for i := range slices.Backward(b.windows) {
		for u := &b.windows[i]; len(u.lines) > 0 && len(taken) < most; u.lines = u.lines[1:] {
			taken = append(taken, state.KeptReason{Window: u.window, Line: u.lines[0]})
		}
	}
	return taken
}
