package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/raftlog/core"
)

type statusCommand struct {
	Cluster clusterFlags `embed:""`
	Output  formatFlags  `embed:""`
}

func (statusCommand) Help() string {
	return `Examples:

	quorvet status fleet
	quorvet status --aggregators agg0.example.net:7400 --ca ca.pem --token-file reader.token`
}

func (c statusCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	status, err := cluster.Status(ctx)
	if err != nil {
		return err
	}
	return display.Status(os.Stdout, c.Output.format(), status)
}

type verifyCommand struct {
	Cluster  clusterFlags `embed:""`
	Contents uint32       `default:"1000" placeholder:"N" help:"Also recompute the digests of the last N windows (${default} by default) from their alerts and blind lines. 0 means all."`
	Last     uint32       `placeholder:"N" help:"Check only the last N windows. By default, all."`
	Output   formatFlags  `embed:""`
}

func (verifyCommand) Help() string {
	return `Every window's link and summary is checked on every replica. It fails if any differ, or if a replica cannot be asked.

Examples:

	quorvet verify fleet
	quorvet verify fleet --contents 0 --json`
}

func (c verifyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	found, err := cluster.Verify(ctx, client.VerifyOptions{Contents: int64(c.Contents), Last: int64(c.Last)})
	if err != nil {
		return err
	}
	if err := display.Verification(os.Stdout, c.Output.format(), found); err != nil {
		return err
	}
	return found.Err()
}

type vouchCommand struct {
	Cluster clusterFlags `embed:""`
	Yes     bool         `short:"y" help:"Do not ask."`
}

func (vouchCommand) Help() string {
	return `After a power cut, recovery waits for every voter, since any disk might be an old copy. If one will never return, start all the others, and vouch that they have their own disks. Vouching when those were restored from copies can lose decided windows. Most voters must still have their data: an empty disk does not count.

Example:

	quorvet vouch fleet`
}

func (c vouchCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	status, err := cluster.Status(ctx)
	if err != nil {
		return err
	}
	if err := display.Status(os.Stderr, display.Text, status); err != nil {
		return err
	}
	at := slices.IndexFunc(status.Aggregators, func(a client.AggregatorStatus) bool { return len(a.WaitingFor) > 0 })
	if at < 0 && !slices.ContainsFunc(status.Aggregators, func(a client.AggregatorStatus) bool { return a.Serving }) {
		return errors.New("no aggregator is waiting for a voter, so there is nothing to vouch for; if they stay in recovery, " +
			"too few have their data: restore a backup, which `quorvet backup --stale` can take from a survivor")
	} else if at < 0 {
		return errors.New("no aggregator is waiting for a voter, so there is nothing to vouch for")
	}
	waiting := status.Aggregators[at]
	if !c.Yes {
		question := fmt.Sprintf("Recover without voters %v? Say yes only if no reachable voter's disk was restored, replaced or rolled back.", waiting.WaitingFor)
		if err := confirm(ctx, question); err != nil {
			return err
		}
	}
	if err := cluster.Vouch(ctx, waiting.Address); err != nil {
		return err
	}
	fmt.Printf("Vouched: the aggregators no longer wait for voters %v.\n", waiting.WaitingFor)
	if len(waiting.WaitingFor) > 1 {
		fmt.Printf("If only a bare majority is up, it resumes once each has run for %.0f s.\n", core.VouchWait.Seconds())
	}
	return nil
}
