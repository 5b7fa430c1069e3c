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
	// Commit returns once the commands are applied on this node, in order. It fails if the last is refused.
	Commit func(context.Context, []state.Command) error
	// Published is told of each window, and how long after its close it was gathered and readable.
	Published func(label wire.Label, set *gather.Set, gathered, readable time.Duration)
	Logger    *slog.Logger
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
	schedule, line := head.Schedule, p.gatherFrom(ctx, head)
	var unlabelled *gathering
	for schedule.LastClosed(p.now())-p.Head().Last <= 2*schedule.Horizon() {
		next := p.plan(schedule, line, unlabelled)
		if len(next.commands) == 0 {
			return ctx.Err()
		}
		if err := p.Commit(ctx, next.commands); err != nil {
			return err
		}
		for _, g := range next.labelled {
			p.report(ctx, g, schedule.Close(g.window))
		}
		unlabelled = next.unlabelled
	}
	return nil
}

// round is what one trip through the log commits.
type round struct {
	commands []state.Command
	labelled []*gathering
	// unlabelled is a window whose set is in this round, and whose label depends on when that commits.
	unlabelled *gathering
}

// roundLines is about the most alerts and blind lines that one round gathers from several windows.
const roundLines = 500_000

// plan labels the set that the last round committed, if any, and adds the sets that
// are ready. Only one that can still be on time needs a further round for its label,
// so a backlog clears in a few. plan waits only while it has nothing to commit.
func (p *Publisher) plan(schedule wire.Schedule, line *line, committed *gathering) (r round) {
	settle := func(g *gathering) *state.Settle {
		command := &state.Settle{Window: g.window, NowMS: p.now().UnixMilli()}
		g.label = command.Label(schedule)
		return command
	}
	if committed != nil {
		r.commands, r.labelled = append(r.commands, settle(committed)), append(r.labelled, committed)
	}
	for lines := 0; lines < roundLines; {
		g := line.next(len(r.commands) == 0)
		if g == nil {
			break
		}
		lines += g.lines()
		r.commands = append(r.commands, state.NewDecide(g.window, g.epoch, g.set.Alerts, g.set.Blind, nil, g.set.Degraded))
		command := settle(g)
		if g.label != wire.Deferred {
			r.unlabelled = g
			break
		}
		r.commands, r.labelled = append(r.commands, command), append(r.labelled, g)
	}
	return r
}

// report tells of a window that has just become readable, and of what it waited for.
func (p *Publisher) report(ctx context.Context, g *gathering, closed time.Time) {
	readable, level := p.now().Sub(closed), slog.LevelDebug
	p.Published(g.label, g.set, g.took, readable)
	if g.label == wire.Deferred {
		p.Logger.Warn("window deferred", "window", g.window)
	}
	if readable > slow {
		level = slog.LevelInfo
	}
	after := func(moment time.Time) int64 { return max(0, moment.Sub(closed).Milliseconds()) }
	times := g.set.Timeline
	p.Logger.Log(ctx, level, "window readable", "window", g.window, "reports", g.set.Reports, "alerts", len(g.set.Alerts),
		"half_in_ms", after(times.Half), "most_in_ms", after(times.Most), "grace_ms", after(times.Ripe),
		"ranked_ms", g.took.Milliseconds(), "readable_ms", readable.Milliseconds())
}

// catchUp labels a set that an earlier leader left, and defers the windows whose reports are gone.
func (p *Publisher) catchUp(ctx context.Context) error {
	if head := p.Head(); head.Pending {
		settle := &state.Settle{Window: head.Last + 1, NowMS: p.now().UnixMilli()}
		if err := p.Commit(ctx, []state.Command{settle}); err != nil {
			return err
		}
		p.Logger.Info("labelled a set that was already committed", "window", settle.Window, "status", settle.Label(head.Schedule))
	}
	for {
		head, now := p.Head(), p.now()
		beyond := head.Schedule.LastClosed(now) - head.Schedule.Horizon() - 1
		if beyond <= head.Last {
			return nil
		}
		through := min(beyond, head.Last+state.MaxAbandoned)
		p.Logger.Warn("deferring windows whose reports are gone", "from", head.Last+1, "through", through)
		if err := p.Commit(ctx, []state.Command{&state.Abandon{Through: through, NowMS: now.UnixMilli()}}); err != nil {
			return err
		}
	}
}

func (p *Publisher) clock() *clock.Clock { return p.Gatherer.Clock }

func (p *Publisher) now() time.Time { return p.clock().Now() }
