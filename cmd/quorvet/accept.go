package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type acceptCommand struct {
	Cluster  clusterFlags `embed:""`
	Line     []string     `required:"" xor:"lines" sep:"none" placeholder:"NAME" help:"A line that has changed. Repeat for more."`
	Incident uint64       `required:"" xor:"lines" placeholder:"ID" help:"Accept every line that this incident affects now."`
	Reason   string       `placeholder:"TEXT" help:"Why, for the log."`
}

func (acceptCommand) Help() string {
	return `A line keeps alerting for as long as it differs from its baseline. If the change is harmless, such as a new speed profile, accept it: the line's collectors forget the baselines of the metrics that are alerting, and warm up on them again. Accept also a line that is well, and stays blind because its collectors first met it during a fault.

Example:

	quorvet accept fleet --line line-7 --line line-8 --reason "moved to the 100 Mbit profile"`
}

func (c acceptCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	if c.Incident != 0 {
		for line, err := range cluster.AffectedLines(ctx, c.Incident) {
			if err != nil {
				return err
			}
			c.Line = append(c.Line, line.Line)
		}
	}
	if err := cluster.Accept(ctx, client.Acceptance{Lines: c.Line, Reason: c.Reason}); err != nil {
		return err
	}
	fmt.Println("Accepted. The collectors start on new baselines at their next report.")
	return nil
}
