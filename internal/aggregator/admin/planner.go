// Package admin changes a running cluster's lines, collectors and placement.
//
// An edit of the lines takes effect with the next window. A move is staged as the next epoch, so that collectors warm up on their new
// lines while the current one decides the windows. The leader then holds back
// what is not safe to move, commits the epoch's first window, and stages
// further steps until nothing is left. All that it needs is in the log, so a
// new leader carries on.
package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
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

// ErrNoRoom is what Submit gives for an edit or a change while most voters have only their reserves. Nothing was proposed.
var ErrNoRoom = errors.New("the voters' disks are full: make room on them, or shorten the retention with `quorvet admin retain`")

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
	// turn lets one change be planned at a time, since planning a move takes memory for every line.
	turn chan struct{}
	// committing lets one change of epochs be committed at a time, since a second would only be refused.
	committing chan struct{}
}

// New returns a planner.
func New(store *state.Store, cluster Cluster, logger *slog.Logger) *Planner {
	return &Planner{store: store, cluster: cluster, logger: logger, turn: make(chan struct{}, 1), committing: make(chan struct{}, 1)}
}

// latest returns the staged epoch, or else the last that will take effect.
func latest(head *state.Head) *placement.Epoch { return cmp.Or(head.Staged(), head.Newest().Epoch) }

func names[T any](items []T, name func(T) string) client.Names {
	list := client.Names{Count: len(items)}
	for _, item := range items[:min(len(items), mostNames)] {
		list.First = append(list.First, name(item))
	}
	return list
}

// mostNames is how many a client.Names spells out.
const mostNames = 100

func addName(list *client.Names, name string) {
	if list.Count++; list.Count <= mostNames {
		list.First = append(list.First, name)
	}
}

func collectorNames(e *placement.Epoch, ids []uint32) client.Names {
	return names(ids, func(id uint32) string { return e.Collectors[id].Name })
}
