// Package publish is the leader's loop: it gathers each window as it closes,
// and commits the sets and their labels in order.
package publish

import (
	"context"
	"log/slog"
	"time"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/gather"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// slow is the latency over which a window's timeline is logged as information.
const slow = time.Second

// Publisher publishes for one term of leadership, on a cluster that has an epoch.
type Publisher struct {
	Gatherer *gather.Gatherer
	Head     func() *state.Head
	// Commit returns once a command is applied on this node.
	Commit func(context.Context, state.Command) ([]byte, error)
	// Published is told of each window, and how long after its close it was gathered and readable.
	Published func(label wire.Label, set *gather.Set, gathered, readable time.Duration)
	Logger    *slog.Logger
}

// gathering is a window on its way. set is nil if it was given up.
type gathering struct {
	window int64
	epoch  uint64
	set    *gather.Set
	took   time.Duration
	done   chan struct{}
}

// Run publishes until ctx ends or a command fails. Everything that it needs to
// carry on is in the state, so run it again after an error.
func (p *Publisher) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := p.catchUp(ctx); err != nil {
			return err
		}
		if err := p.follow(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// follow publishes window after window. It returns nil if it finds itself far
// beyond the horizon, as happens when the machines have been suspended.
func (p *Publisher) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	head := p.Head()
	// Windows are gathered side by side, so that one that waits for its cutoff does not start the next late.
	queue := make(chan *gathering, max(4, wire.Deadline/head.Schedule.Window))
	go p.start(ctx, head.Last+1, queue)
	for g := range queue {
		if <-g.done; g.set == nil {
			break
		}
		if _, err := p.Commit(ctx, state.NewDecide(g.window, g.epoch, g.set.Alerts, g.set.Blind, g.set.Degraded)); err != nil {
			return err
		}
		label, err := p.settle(ctx, g.window)
		if err != nil {
			return err
		}
		p.report(ctx, g, label, head.Schedule.Close(g.window))
		if head.Schedule.LastClosed(p.now())-g.window > 2*head.Schedule.Horizon() {
			return nil
		}
	}
	return ctx.Err()
}

// report tells of a window that has just become readable, and of what it waited for.
func (p *Publisher) report(ctx context.Context, g *gathering, label wire.Label, closed time.Time) {
	readable, level := p.now().Sub(closed), slog.LevelDebug
	p.Published(label, g.set, g.took, readable)
	if readable > slow {
		level = slog.LevelInfo
	}
	after := func(moment time.Time) int64 { return max(0, moment.Sub(closed).Milliseconds()) }
	line := g.set.Timeline
	p.Logger.Log(ctx, level, "window readable", "window", g.window, "reports", g.set.Reports, "alerts", len(g.set.Alerts),
		"half_in_ms", after(line.Half), "most_in_ms", after(line.Most), "grace_ms", after(line.Ripe),
		"ranked_ms", g.took.Milliseconds(), "readable_ms", readable.Milliseconds())
}

// catchUp labels a set that an earlier leader left, and defers the windows whose reports are gone.
func (p *Publisher) catchUp(ctx context.Context) error {
	if head := p.Head(); head.Pending {
		if _, err := p.settle(ctx, head.Last+1); err != nil {
			return err
		}
	}
	for {
		head, now := p.Head(), p.now()
		beyond := head.Schedule.LastClosed(now) - head.Schedule.Horizon() - 1
		if beyond <= head.Last {
			return nil
		}
		through := min(beyond, head.Last+state.MaxAbandoned)
		p.Logger.Warn("deferring windows whose reports are gone", "from", head.Last+1, "through", through)
		if _, err := p.Commit(ctx, &state.Abandon{Through: through, NowMS: now.UnixMilli()}); err != nil {
			return err
		}
	}
}

// settle must be called after the window's set is known to be committed.
func (p *Publisher) settle(ctx context.Context, window int64) (wire.Label, error) {
	result, err := p.Commit(ctx, &state.Settle{Window: window, NowMS: p.now().UnixMilli()})
	if err != nil {
		return 0, err
	}
	label := wire.Label(result[0])
	if label == wire.Deferred {
		p.Logger.Warn("window deferred", "window", window)
	}
	return label, nil
}

// start begins to gather each window at its close.
func (p *Publisher) start(ctx context.Context, window int64, queue chan<- *gathering) {
	defer close(queue)
	schedule := p.Head().Schedule
	for ; p.clock().SleepUntil(ctx, schedule.Close(window)) == nil; window++ {
		g := &gathering{window: window, done: make(chan struct{})}
		select {
		case queue <- g:
		case <-ctx.Done():
			return
		}
		head := p.Head()
		g.epoch = head.TermFor(window).Number
		go func() {
			defer close(g.done)
			g.set, _ = p.Gatherer.Gather(ctx, head, g.window)
			g.took = p.now().Sub(schedule.Close(g.window))
		}()
	}
}

func (p *Publisher) clock() *clock.Clock { return p.Gatherer.Clock }

func (p *Publisher) now() time.Time { return p.clock().Now() }
