package reason

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// askedAtOnce bounds the questions that are out.
const askedAtOnce = 8

// perWindow is how many lines are asked about in a window. Each costs a frame to and from a whole committee.
func perWindow(head *state.Head) int { return max(64, head.Current.Inventory.Count()/32_000) }

// ripe returns the last window to ask about. That waits for its late alerts, but not until collectors have forgotten it.
func ripe(head *state.Head) int64 { return max(head.Settled(), head.Last-wire.EvidenceWindows/2) }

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

// A backlog has the lines that are yet to be asked about, in the windows up to read.
type backlog struct {
	read    int64
	faulty  []uint32  // in that window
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
	at := ripe(head)
	b := &backlog{read: max(head.Oldest-1, at-wire.EvidenceWindows), kept: map[state.KeptReason]bool{}, again: map[int64][]state.KeptReason{}}
	err := k.Store.ReasonsAround(b.read+1, func(r state.KeptReason) { b.kept[state.KeptReason{Window: r.Window, Line: r.Line}] = true })
	for err == nil {
		if head, err = k.Store.Await(ctx, func(h *state.Head) bool { return ripe(h) > at }); err == nil {
			at, err = ripe(head), k.round(ctx, b, head)
		}
	}
	return err
}

func (k Keeper) round(ctx context.Context, b *backlog, head *state.Head) error {
	// A new incident's page waits for its own question, which must not queue behind these.
	if err := clock.Sleep(ctx, min(head.Schedule.Window/2, time.Second)); err != nil {
		return err
	}
	at, budget := ripe(head), perWindow(head)
	for b.read < at {
		if err := k.Yield(ctx); err != nil {
			return err
		}
		trouble, err := k.Store.Trouble(b.read + 1)
		if err != nil {
			return err
		}
		b.add(trouble.Faulty, budget*wire.EvidenceWindows)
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
		if due := 2*b.read - r.Window + 1; !r.Valid() && due < r.Window+wire.EvidenceWindows {
			b.again[due] = append(b.again[due], r)
		}
	}
	if reasons = slices.DeleteFunc(reasons, func(r state.KeptReason) bool { return !r.Valid() }); err == nil && len(reasons) > 0 {
		_, err = k.Commit(ctx, state.NewKeepReasons(at, reasons))
	}
	return err
}

// add takes the next window's faulty lines. It notes no more of them than can ever be asked about.
func (b *backlog) add(faulty []uint32, most int) {
	b.read++
	next, before := unasked{window: b.read}, b.faulty
	for _, line := range faulty {
		for len(before) > 0 && before[0] < line {
			before = before[1:]
		}
		due := len(before) == 0 || before[0] != line || state.RenewsReason(b.read, line)
		if due && len(next.lines) < most && !b.kept[state.KeptReason{Window: b.read, Line: line}] {
			next.lines = append(next.lines, line)
		}
	}
	b.faulty = faulty
	b.windows = append(b.windows, next)
	for _, r := range b.again[b.read] { // They go behind every line that has not been asked about at all.
		b.windows = slices.Insert(b.windows, 0, unasked{r.Window, []uint32{r.Line}})
	}
	delete(b.again, b.read)
	b.windows = slices.DeleteFunc(b.windows, func(u unasked) bool { return len(u.lines) == 0 || u.window <= b.read-wire.EvidenceWindows })
}

func (b *backlog) take(most int) (taken []state.KeptReason) {
	for i := range slices.Backward(b.windows) {
		for u := &b.windows[i]; len(u.lines) > 0 && len(taken) < most; u.lines = u.lines[1:] {
			taken = append(taken, state.KeptReason{Window: u.window, Line: u.lines[0]})
		}
	}
	return taken
}
