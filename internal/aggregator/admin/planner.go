// Package admin changes a running cluster's lines, collectors and placement.
//
// A change is staged as the next epoch, so that collectors warm up on their new
// lines while the current one decides the windows. The leader then holds back
// what is not safe to move, commits the epoch's first window, and stages
// further steps until nothing is left. All that it needs is in the log, so a
// new leader carries on.
package admin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
)

const (
	// DefaultWarmUp, in windows, is twice what the collector's test needs for a first verdict.
	DefaultWarmUp = 40
	// Patience is how many warm-ups a step waits in all for lines that have no samples.
	Patience = 4
	// learningPatience is how many it waits for metrics that are polled seldom: twenty polls, 90 windows apart.
	learningPatience = 50
	// learningPolls is how many polls a collector needs to learn a metric, with two to spare.
	learningPolls = 22
)

// Cluster is what a Planner needs of the aggregator that it runs in.
type Cluster interface {
	Submit(ctx context.Context, command state.Command) ([]byte, error)
	Now() time.Time
	// Readiness gathers from all aggregators what collectors say of the staged epoch.
	Readiness(ctx context.Context, epoch uint64) []Readiness
}

// Planner is safe for concurrent use.
type Planner struct {
	store   *state.Store
	cluster Cluster
	logger  *slog.Logger
	// turn lets one change be planned at a time, since each holds a copy of the inventory.
	turn chan struct{}
}

// New returns a planner.
func New(store *state.Store, cluster Cluster, logger *slog.Logger) *Planner {
	return &Planner{store: store, cluster: cluster, logger: logger, turn: make(chan struct{}, 1)}
}

// staged returns the epoch that follows the current one, or nil.
func staged(head *state.Head) *placement.Epoch {
	if head.Next == nil {
		return nil
	}
	return head.Next.Epoch
}

// latest returns the staged epoch, or else the current one.
func latest(head *state.Head) *placement.Epoch {
	if head.Next == nil {
		return head.Current.Epoch
	}
	return head.Next.Epoch
}

// stage announces an epoch, and starts its warm-up if it needs one. Any evacuated collectors are quarantined in the same command.
func (o *Planner) stage(ctx context.Context, head *state.Head, next *placement.Epoch, evacuated state.Quarantine) error {
	d := placement.Compare(head.Current.Epoch, next)
	switch next.Change.Joined = joins(head, next, d); {
	case next.Change.Joined:
		next.Change.Ready = head.Next.Change.Ready
	case d.NeedsWarmUp():
		next.Change.Ready = head.Schedule.At(o.cluster.Now()) + 1 + next.Change.WarmUp
	default:
		next.Change.Ready = head.Schedule.At(o.cluster.Now())
	}
	return o.submit(ctx, head, next, evacuated)
}

// joins reports whether an epoch goes on with the warm-up of the staged one that it replaces. If each
// change began a new warm-up, a steady trickle of them would never take effect. A line that is new
// loses nothing by a short one: it is blind until it is learnt. So only moves, seats, or a batch that
// more than doubles the new lines begin again.
func joins(head *state.Head, next *placement.Epoch, d placement.Difference) bool {
	if head.Next == nil || next.Change.WarmUp != head.Next.Change.WarmUp {
		return false
	}
	was := placement.Compare(head.Current.Epoch, head.Next.Epoch)
	if !d.NeedsWarmUp() || !was.NeedsWarmUp() || len(was.LinesAdded) > 0 && len(d.LinesAdded) > 2*len(was.LinesAdded) {
		return false
	}
	for _, line := range d.LinesMoved {
		to, _, _ := next.Position(line)
		if before, _, staged := head.Next.Position(line); !staged || before != to {
			return false
		}
	}
	return slices.EqualFunc(next.Committees, head.Next.Committees, func(a, b placement.Committee) bool { return slices.Equal(a.Members, b.Members) })
}

func (o *Planner) submit(ctx context.Context, head *state.Head, next *placement.Epoch, evacuated state.Quarantine) error {
	encoded, err := next.MarshalBinary()
	if err != nil {
		return err
	}
	stage := state.StageWithFaults{Stage: state.Stage{Epoch: encoded, After: head.Current.Number}}
	var command state.Command = &stage
	if len(evacuated.Collectors) > 0 {
		command = &state.Evacuate{Stage: stage, Quarantine: evacuated}
	}
	if _, err := o.cluster.Submit(ctx, command); err != nil {
		return err
	}
	o.logger.Info("epoch staged", "epoch", next.Number, "change", next.Change.What, "by", next.Change.By, "ready", next.Change.Ready)
	return nil
}

func names[T any](items []T, name func(T) string) client.Names {
	list := client.Names{Count: len(items)}
	for _, item := range items[:min(len(items), 100)] {
		list.First = append(list.First, name(item))
	}
	return list
}

func collectorNames(e *placement.Epoch, ids []uint32) client.Names {
	return names(ids, func(id uint32) string { return e.Collectors[id].Name })
}
