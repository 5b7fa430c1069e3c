package spells

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// mostBytes is the largest chapter that goes through the log. Only a few windows of a scattered storm, or
	// a new inventory, make a larger one. Reports read those windows themselves.
	mostBytes = 1 << 20
	// breather is the pause after each chapter, so that a long history does not crowd the log.
	breather = 100 * time.Millisecond
)

// Ledger writes and reads one aggregator's spells.
type Ledger struct {
	Store *state.Store
	// Yield waits while a window needs the processor. It is called between small steps, and its error ends the work.
	Yield func(context.Context) error
	// Charge, if set, is told of the memory that a report's silences take. That is known only once they are read.
	Charge func(bytes int64) (release func())
}

// Keep commits the chapters of all final windows, oldest first, until ctx ends. It is a duty of the leader.
func (l Ledger) Keep(ctx context.Context, commit func(context.Context, state.Command) ([]byte, error)) error {
	through, err := l.Store.Chaptered()
	if err != nil {
		return err
	}
	w, err := newWriter(l.Store, max(through+1, l.Store.Head().Oldest))
	if err != nil {
		return err
	}
	for clock.Sleep(ctx, breather) == nil {
		for !w.full() {
			if _, err := l.Store.Await(ctx, func(h *state.Head) bool { return h.Settled() >= w.to }); err != nil {
				return err
			}
			if err := l.step(ctx, w); err != nil {
				return err
			}
		}
		if _, err := commit(ctx, keeping(w.finish())); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (l Ledger) step(ctx context.Context, w *writer) error {
	if err := l.Yield(ctx); err != nil {
		return err
	}
	return w.read()
}

func keeping(c chapter) *state.KeepSpells {
	command := &state.KeepSpells{Through: c.to - 1}
	if len(c.events)+len(c.spells) <= mostBytes {
		command.Chapter = c.encode()
	}
	return command
}
