package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/offline/backtest"
)

type backtestCommand struct {
	samples
	Lines     *os.File `placeholder:"FILE" help:"The inventory, as for init. Without it, lines are not grouped by port, node and region."`
	PerLine   int      `placeholder:"K" default:"21" help:"Collectors for each line (default: ${default})."`
	PageLines uint     `placeholder:"N" default:"10" help:"An incident of this many lines pages (default: ${default})."`
	Policy    string   `placeholder:"FILE" help:"The rules for pages and tickets, as for policy set."`
	formatFlags
}

func (backtestCommand) Help() string {
	return `Runs the collector's test, the alert rule and the incident tracker of a cluster, as if all of a line's collectors had seen these samples. Choose a window no shorter than the time between a line's samples.

Examples:

	quorvet backtest week.csv.gz --lines inventory.csv
	quorvet backtest polls.csv --window 5m --page-lines 24 --json`
}

func (c *backtestCommand) Run(ctx context.Context, logger *slog.Logger) (err error) {
	options := backtest.Options{Window: c.Window, PerLine: c.PerLine, Policy: incident.DefaultPolicy()}
	options.Policy.PageLines = cmp.Or(int(c.PageLines), options.Policy.PageLines)
	if c.Lines != nil {
		defer c.Lines.Close()
		if options.Inventory, err = topology.ReadInventory(warnOfUnused(os.Stderr, c.Lines.Name(), c.Lines, topology.LineColumns), nil); err != nil {
			return fmt.Errorf("%s: %w", c.Lines.Name(), err)
		}
	}
	if c.Policy != "" {
		if _, options.Policy.Rules, err = readPolicy(c.Policy); err != nil {
			return err
		}
		warnOfUnknownLabels(options.Policy.UnknownLabels(options.Labels()))
	}
	recording, progress, err := c.read(ctx, logger)
	if err != nil {
		return err
	}
	options.Progress = progress
	result, err := backtest.Run(ctx, recording, options)
	warnOfNoise(recording, logger)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	return result.Print(os.Stdout, c.format())
}
