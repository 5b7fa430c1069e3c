package triage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/state"
)

const (
	fetchers      = 8
	fetchAttempts = 4
	fetchTimeout  = 3 * time.Second
)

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
			for attempt := 2; err != nil && attempt <= fetchAttempts && pause(ctx, retry<<attempt); attempt++ {
				err = r.tryKeep(ctx, &i, attempt == fetchAttempts)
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
	lines := make([]state.LineEvidence, len(i.Sample))
	fetchCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var group errgroup.Group
	for n, line := range i.Sample {
		group.Go(func() (err error) {
			lines[n].Line = line.ID
			lines[n].Testimonies, err = r.Cluster.Evidence(fetchCtx, i.Window, line.ID)
			return err
		})
	}
	err := group.Wait()
	lines = slices.DeleteFunc(lines, func(l state.LineEvidence) bool { return len(l.Testimonies) == 0 })
	if err != nil && (!partial || len(lines) == 0) {
		return err
	}
	_, err = r.Cluster.Submit(ctx, &state.KeepEvidence{Incident: i.ID, Lines: lines})
	return err
}
