// Package triage is the leader's work on incidents. It follows the committed
// windows, off their latency path, and commits what each did to the incidents.
package triage

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

const (
	// Retention is how long an incident and its evidence are kept after it ends.
	Retention = 90 * 24 * time.Hour
	// checkpoint is the most windows without a change that a new leader reads again.
	checkpoint = 30
	retry      = 200 * time.Millisecond
)

// Cluster is what triage needs of the aggregator that it runs on.
type Cluster interface {
	// Submit commits a command, and returns once the Store shows it.
	Submit(ctx context.Context, command state.Command) ([]byte, error)
	// Evidence returns what a line's collectors said in a recent window.
	Evidence(ctx context.Context, window int64, line uint32) ([]wire.Testimony, error)
}

// Runner does the work, for one term of leadership at a time.
type Runner struct {
	Store   *state.Store
	Cluster Cluster
	Policy  incident.Policy
	Logger  *slog.Logger
}

// Run returns when ctx ends. After any failure it starts again from what is
// committed, so a change is neither lost nor made twice.
func (r *Runner) Run(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for {
		s := session{Runner: r, keep: func(opened []incident.Incident) {
			fetches.Go(func() { r.keepEvidence(ctx, opened) })
		}}
		err := s.follow(ctx)
		if !pause(ctx, retry) {
			return
		}
		r.Logger.Warn("taking up the incidents again", "error", err)
	}
}

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// session is a Tracker, and how much of its work is committed.
type session struct {
	*Runner
	keep func(opened []incident.Incident)

	tracker   *incident.Tracker
	schedule  wire.Schedule
	epoch     *placement.Epoch // the last one used
	committed int64
}

func (s *session) follow(ctx context.Context) error {
	head, err := s.await(ctx, 0)
	if err != nil {
		return err
	}
	if err := s.resume(head); err != nil {
		return err
	}
	for window := max(s.committed+1, head.Oldest); ; window++ {
		if _, err := s.await(ctx, window); err != nil {
			return err
		}
		if err := s.step(ctx, window); err != nil {
			return err
		}
	}
}

// await returns once the cluster has an epoch and has decided a window.
func (s *session) await(ctx context.Context, window int64) (*state.Head, error) {
	for ctx.Err() == nil {
		head, changed := s.Store.Watch()
		if head.Current != nil && head.Last >= window {
			return head, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// resume rebuilds the Tracker that made the committed changes.
func (s *session) resume(head *state.Head) error {
	tracking, err := s.Store.Tracking()
	if err != nil {
		return err
	}
	s.schedule, s.committed = head.Schedule, tracking.Through
	s.tracker = incident.NewTracker(s.Policy, head.Schedule)

	var recent []incident.Incident // The last leader may not have kept their evidence.
	for _, saved := range tracking.Saved {
		if head.Last-saved.Window < incident.Reopen {
			recent = append(recent, saved.Incident)
		}
	}
	s.keep(recent)

	windows, err := s.memory()
	if err != nil {
		return err
	}
	for i := len(windows) - 1; i >= 0; i-- {
		record, err := s.read(windows[i])
		if err != nil {
			return err
		}
		if record != nil {
			s.tracker.Recall(record, s.epoch)
		}
	}
	s.tracker.Restore(tracking.Next, tracking.Saved)
	return nil
}

// memory lists the windows that the Tracker must recall, newest first.
func (s *session) memory() (windows []int64, err error) {
	published := 0
	err = s.Store.Summaries(0, s.committed+1, true, func(summary wire.Summary) bool {
		if summary.Status == wire.Published {
			published++
		} else if len(windows) >= incident.Memory {
			return true
		}
		windows = append(windows, summary.Window)
		return published < incident.Memory
	})
	return windows, err
}

// read returns a record and sets s.epoch to its epoch. It returns nil for a
// window that was lost or has expired.
func (s *session) read(window int64) (*wire.Record, error) {
	record, err := s.Store.Record(window)
	switch {
	case errors.Is(err, state.ErrLost), errors.Is(err, state.ErrExpired):
		return nil, nil
	case err != nil:
		return nil, err
	case s.epoch == nil || s.epoch.Number != record.Epoch:
		s.epoch, err = s.Store.Epoch(record.Epoch)
	}
	return record, err
}

func (s *session) step(ctx context.Context, window int64) error {
	record, err := s.read(window)
	if record == nil || err != nil {
		return err
	}
	changes, err := s.tracker.Step(record, s.epoch)
	if err != nil || len(changes) == 0 && window-s.committed < checkpoint {
		return err
	}
	command := state.NewTrack(s.committed, window, changes)
	if window/incident.Reopen != s.committed/incident.Reopen {
		command.Expire = s.schedule.End(window).Add(-Retention)
	}
	if _, err := s.Cluster.Submit(ctx, command); err != nil {
		return err
	}
	s.committed = window

	var opened []incident.Incident
	for _, change := range changes {
		if change.Incident.Window == window {
			opened = append(opened, change.Incident)
		}
	}
	s.keep(opened)
	return nil
}
