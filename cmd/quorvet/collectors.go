package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
)

// screenful is how many collectors a table lists, unless all are asked for.
const screenful = 50

type collectorsCommand struct {
	Cluster clusterFlags `embed:""`
	State   string       `placeholder:"STATE" help:"Only those in this state, such as silent, unseen, late, blind or expiring."`
	Region  string       `placeholder:"NAME" help:"Only those that stand in this region."`
	Running string       `placeholder:"VERSION" help:"Only those of this version."`
	Config  string       `placeholder:"NAME" help:"Only those with this metric config, such as local."`
	Search  string       `placeholder:"TEXT" help:"Only those whose name contains this."`
	All     bool         `help:"List all, and not only the first 50. JSON and CSV always do."`
	Output  formatFlags  `embed:""`
}

func (collectorsCommand) Help() string {
	return `The most troubled come first. A collector's version, config and reasons are its own word, and the aggregators see the rest.

Examples:

	quorvet collectors fleet
	quorvet collectors fleet --state silent --region north
	quorvet collectors fleet --running pre-0.5 --csv`
}

func (c collectorsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	query := client.FleetQuery{State: c.State, Region: c.Region, Version: c.Running, Config: c.Config, Search: c.Search}
	if !c.All && c.Output.format() == display.Text {
		query.Limit = screenful
	}
	fleet, err := cluster.Fleet(ctx, query)
	if err != nil {
		return err
	}
	err = display.Fleet(os.Stdout, c.Output.format(), fleet)
	for _, a := range fleet.Unasked {
		logger.Warn("an aggregator could not be asked, so the list lacks what only it has seen", "index", a.Index, "address", a.Address, "merger", a.Merger)
	}
	return err
}
