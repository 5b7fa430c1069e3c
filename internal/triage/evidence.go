package triage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/state"
)

const (
	fetchers = 8
	attempts = 4
	retry    = 500 * time.Millisecond
)

var errNoTestimony = errors.New("no aggregator has the reports")

// keepEvidence copies the opening evidence of incidents from their owners'
// memory to the log. It follows their opening, so a slow owner delays no page.
func (r *Runner) keepEvidence(ctx context.Context, incidents []incident.Incident) {
	var group errgroup.Group
	group.SetLimit(fetchers)
	for _, i := range incidents {
		if len(i.Sample) == 0 {
			continue
		}
		group.Go(func() error {
			err := r.tryKeep(ctx, &i, false)
			for attempt := 2; err != nil && attempt <= attempts && clock.Sleep(ctx, retry) == nil; attempt++ {
				err = r.tryKeep(ctx, &i, attempt == attempts)
			}
			if err != nil && ctx.Err() == nil {
				r.Logger.Warn("an incident's opening evidence could not be kept", "incident", i.ID, "error", err)
			}
			return nil
		})
	}
	_ = group.Wait() // Each failure is logged above.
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
			lines[n].Testimonies, failures[n] = r.Evidence(ctx, i.Window, line.ID)
		})
	}
	fetches.Wait()
	lines = slices.DeleteFunc(lines, func(l state.LineEvidence) bool { return len(l.Testimonies) == 0 })
	if len(lines) == 0 || len(lines) < len(i.Sample) && !partial {
		return cmp.Or(append(failures, errNoTestimony)...)
	}
	_, err := r.Commit(ctx, &state.KeepEvidence{Incident: i.ID, Lines: lines})
	return err
}
