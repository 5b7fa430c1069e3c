package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type networkCommand struct {
	Cluster clusterFlags `embed:""`
	Region  string       `placeholder:"NAME" help:"List this region's nodes. Give - for the lines that have no region."`
	Node    string       `placeholder:"NAME" help:"List this node's ports."`
	Output  formatFlags  `embed:""`
}

func (networkCommand) Help() string {
	return `Examples:

	quorvet network fleet
	quorvet network fleet --region north
	quorvet network fleet --node olt-1`
}

func (c networkCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	return display.Areas.Print(os.Stdout, c.Output.format(), cluster.Network(ctx, c.Region, c.Node))
}
