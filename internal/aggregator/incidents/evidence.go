package incidents

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

const (
	// An attempt that fails is made again after a pause that doubles, for 30 s in all.
	firstPause = 500 * time.Millisecond
	attempts   = 7
	// wholeAttempts are those that settle for no less than the whole sample.
	wholeAttempts = 2
)

var errNoTestimony = errors.New("no aggregator has the reports")

// keepingEvidence copies the opening evidence of an incident from its owners' memory to the log.
// It follows the opening, so a slow owner delays no page.
func (r *Runner) keepingEvidence(o *opening) errand {
	tried := 0
	return func(ctx context.Context) time.Duration {
		err := r.tryKeep(ctx, o, tried >= wholeAttempts)
		tried++
		switch {
		case err == nil || ctx.Err() != nil: // The next leader goes on.
		case tried < attempts:
			return firstPause << (tried - 1)
		case o.kind == incident.Blind && errors.Is(err, errNoTestimony): // No collector has reported, so there is nothing to keep.
		default:
			r.Logger.Warn("an incident's opening evidence could not be kept", "incident", o.id, "error", err)
		}
		return 0
	}
}

// tryKeep commits the evidence of an incident's whole sample or, if partial is
// set, as much of it as can be had.
func (r *Runner) tryKeep(ctx context.Context, o *opening, partial bool) error {
	if kept, err := r.Store.OpeningEvidence(o.id); err != nil || kept != nil {
		return err
	}
	lines, failures := make([]state.LineEvidence, len(o.sample)), make([]error, len(o.sample))
	var fetches sync.WaitGroup
	for n, line := range o.sample {
		fetches.Go(func() {
			lines[n].Line = line.ID
			lines[n].Testimonies, failures[n] = r.Evidence(ctx, o.window, line.ID)
			if o.kind == incident.Fault && len(lines[n].Testimonies) > 0 {
				lines[n].Reason = r.Why(ctx, o.window, line.ID, lines[n].Testimonies)
			}
		})
	}
	fetches.Wait()
	lines = slices.DeleteFunc(lines, func(l state.LineEvidence) bool { return len(l.Testimonies) == 0 })
	if len(lines) == 0 || len(lines) < len(o.sample) && !partial {
		return cmp.Or(append(failures, errNoTestimony)...)
	}
	_, err := r.Commit(ctx, &state.KeepEvidence{Incident: o.id, Lines: lines, Window: o.window})
	return err
}
