package watch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/score"
)

// lacksLists reports whether the readers gave up on a window's set or its blind lines.
func lacksLists(answer *score.Answer) bool {
	return answer.Status == score.Missing || len(answer.Blind) < answer.Undecided
}

// rescore adds the addenda, and whatever the readers gave up on, so that no fault that is merely overdue counts as lost.
// It waits for no list that is still open, since that can take until the horizon.
func (w *Watcher) rescore(ctx context.Context) {
	reachable := true
	for _, answer := range w.incomplete {
		for _, read := range []func(context.Context, *score.Answer) error{w.rereadLists, w.rereadLate, w.readAddendum} {
			reachable = reachable && w.insist(ctx, func() error { return read(ctx, answer) })
		}
		answer.LateOpen, answer.Unread = answer.LateOpen || !reachable, !reachable && lacksLists(answer)
		w.card.Amend(*answer, w.config.Stage.Truth(answer.Window))
	}
}

// insist repeats a read while the cluster cannot answer, up to the patience. It reports whether it got any answer.
func (w *Watcher) insist(ctx context.Context, read func() error) bool {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < w.config.Patience; pace.Sleep(ctx, retry) {
		if err := read(); !errors.Is(err, client.ErrUnavailable) && (err == nil || ctx.Err() == nil) {
			return true
		}
	}
	return false
}

// rereadLists leaves a missing window's status as it is.
func (w *Watcher) rereadLists(ctx context.Context, answer *score.Answer) error {
	if !lacksLists(answer) {
		return nil
	}
	window, err := w.clerk.Window(ctx, answer.Window)
	if err != nil {
		return err
	}
	if answer.Alerts = w.ids(listed(window.Alerts)); window.BlindLines == 0 {
		return nil
	}
	blind, err := w.clerk.Blind(ctx, answer.Window)
	answer.Blind = w.blindIDs(blind)
	return err
}

// rereadLate counts the rest of a list that was open among the addendum, since neither came on time.
func (w *Watcher) rereadLate(ctx context.Context, answer *score.Answer) error {
	if !answer.LateOpen {
		return nil
	}
	alerts, _, err := w.clerk.LateSoFar(ctx, answer.Window, 0, 0)
	all, scored := slices.Sorted(slices.Values(w.ids(listed(alerts)))), slices.Sorted(slices.Values(answer.Late))
	answer.Addendum = lineset.Without(all, scored)
	return err
}

func (w *Watcher) readAddendum(ctx context.Context, answer *score.Answer) error {
	alerts, final, err := w.clerk.Addendum(ctx, answer.Window, 0, 0)
	if err == nil {
		answer.Addendum, answer.LateOpen = append(answer.Addendum, w.ids(listed(alerts))...), !final
	}
	return err
}
