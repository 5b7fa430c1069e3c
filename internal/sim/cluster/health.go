package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const statusTimeout = 2 * time.Second

// Leader returns the index of the leader, if every aggregator that is running
// serves, but for any that are known to be paused. Otherwise the error says what is amiss.
func (c *Cluster) Leader(ctx context.Context, paused ...int) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := c.reader.Status(ctx)
	if err != nil {
		return 0, err
	}
	if leader := c.Aggregator(status.Leader); status.Leader == client.NoLeader || leader == nil || !leader.Running() || slices.Contains(paused, status.Leader) {
		return 0, fmt.Errorf("aggregator %d knows of no leader", status.Self)
	}
	for _, aggregator := range status.Aggregators {
		process := c.Aggregator(aggregator.Index)
		if process != nil && process.Running() && !slices.Contains(paused, aggregator.Index) && (!aggregator.Reachable || !aggregator.Serving) {
			return 0, fmt.Errorf("aggregator %d is not serving (%s)", aggregator.Index, aggregator.Phase)
		}
	}
	return status.Leader, nil
}

// Term returns the log's term as some aggregator knows it, or 0 if none answers.
func (c *Cluster) Term() uint64 {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, _ := c.reader.Status(ctx)
	return status.Term
}

// Ready waits until Leader succeeds. A paused aggregator keeps it waiting, unless it is listed.
func (c *Cluster) Ready(ctx context.Context, paused ...int) (leader int, err error) {
	if ended := pace.Until(ctx, func() bool {
		var amiss error
		if leader, amiss = c.Leader(ctx, paused...); err == nil || ctx.Err() == nil {
			err = amiss
		}
		return amiss == nil
	}); ended != nil {
		return 0, fmt.Errorf("the cluster is not ready: %w: %w", ended, err)
	}
	return leader, nil
}

// Supervise returns a context that also ends when one of the cluster's
// processes exits unasked. Its cause then says which, and why.
func (c *Cluster) Supervise(ctx context.Context) (context.Context, context.CancelFunc) {
	return c.group.Supervise(ctx)
}
