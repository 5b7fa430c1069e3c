package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/internal/display"
)

type activityCommand struct {
	Cluster clusterFlags `embed:""`
	Output  formatFlags  `embed:""`
}

func (activityCommand) Help() string {
	return `Only an operator is shown the names that a change concerned, and its reason.

Example:

	quorvet activity fleet`
}

func (c activityCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(c.Cluster.highestRole(), logger)
	if err != nil {
		return err
	}
	return display.Events.Print(os.Stdout, c.Output.format(), cluster.Activity(ctx))
}
