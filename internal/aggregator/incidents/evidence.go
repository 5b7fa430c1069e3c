package incidents

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	fetchers = 8
	// An attempt that fails is made again after a pause that doubles, for 30 s in all.
	firstPause = 500 * time.Millisecond
	attempts   = 7
	// wholeAttempts are those that settle for no less than the whole sample.
	wholeAttempts = 2
)

var errNoTestimony = errors.New("no aggregator has the reports")

// fetch is an incident whose evidence is not kept yet, and why.
type fetch struct {
	*incident.Incident
	err error
}

// keepEvidence copies the opening evidence of incidents from their owners'
// memory to the log. It follows their opening, so a slow owner delays no page.
func (r *Runner) keepEvidence(ctx context.Context, incidents []incident.Incident) {
	var due []fetch
	for n, i := range incidents {
		if len(i.Sample) > 0 {
			due = append(due, fetch{Incident: &incidents[n]})
		}
	}
	for attempt := 0; len(due) > 0 && attempt < attempts; attempt++ {
		if attempt > 0 && clock.Sleep(ctx, firstPause<<(attempt-1)) != nil {
			return // The next leader goes on.
		}
		var group errgroup.Group
		group.SetLimit(fetchers)
		for n := range due {
			group.Go(func() error {
				due[n].err = r.tryKeep(ctx, due[n].Incident, attempt >= wholeAttempts)
				return nil
			})
		}
		_ = group.Wait() // Each failure is in due.
		due = slices.DeleteFunc(due, func(f fetch) bool { return f.err == nil })
	}
	for _, f := range due {
		// Lines are also blind when no collector has reported, and then there is nothing to keep.
		if ctx.Err() == nil && (f.Kind != incident.Blind || !errors.Is(f.err, errNoTestimony)) {
			r.Logger.Warn("an incident's opening evidence could not be kept", "incident", f.ID, "error", f.err)
		}
	}
}

// tryKeep commits the evidence of an incident's whole sample or, if partial is
// set, as much of it as can be had.
func (r *Runner) tryKeep(ctx context.Context, i *incident.Incident, partial bool) error {
	if kept, err := r.Store.OpeningEvidence(i.ID); err != nil || kept != nil {
		return err
	}
	lines, failures := make([]state.LineEvidence, len(i.Sample)), make([]error, len(i.Sample))
	var fetches sync.WaitGroup
	for n, line := range i.Sample {
		fetches.Go(func() {
			lines[n].Line = line.ID
			lines[n].Testimonies, failures[n] = r.Evidence(ctx, i.Sampled(), line.ID)
			if i.Kind == incident.Fault && len(lines[n].Testimonies) > 0 {
				lines[n].Reason = r.Why(ctx, i.Sampled(), line.ID, lines[n].Testimonies)
			}
		})
	}
	fetches.Wait()
	lines = slices.DeleteFunc(lines, func(l state.LineEvidence) bool { return len(l.Testimonies) == 0 })
	if len(lines) == 0 || len(lines) < len(i.Sample) && !partial {
		return cmp.Or(append(failures, errNoTestimony)...)
	}
	_, err := r.Commit(ctx, &state.KeepEvidence{Incident: i.ID, Lines: lines, Window: i.Sampled()})
	return err
}
