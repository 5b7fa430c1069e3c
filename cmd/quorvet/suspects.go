package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type suspectsCommand struct {
	Cluster     clusterFlags `embed:""`
	Quarantined bool         `help:"List the collectors in quarantine instead."`
	Output      formatFlags  `embed:""`
}

func (suspectsCommand) Help() string {
	return `Examples:

	quorvet suspects fleet
	quorvet suspects fleet --quarantined`
}

func (c suspectsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	if c.Quarantined {
		return display.Quarantined.Print(os.Stdout, c.Output.format(), cluster.Quarantined(ctx))
	}
	return display.Suspects.Print(os.Stdout, c.Output.format(), cluster.Suspects(ctx))
}

type quarantineCommand struct {
	Collectors string       `arg:"" help:"Collectors' names, with commas between them."`
	Cluster    clusterFlags `embed:""`
	Reason     string       `placeholder:"TEXT" help:"Why."`
	Yes        bool         `short:"y" help:"Go ahead without asking, even if that blinds lines."`
}

func (quarantineCommand) Help() string {
	return `It asks first if any line would be left with too few collectors to alert.

Example:

	quorvet quarantine collector-7,collector-90 fleet --reason "flooding since 12:00"`
}

func (c quarantineCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	request := client.QuarantineRequest{Collectors: strings.Split(c.Collectors, ","), Reason: c.Reason}
	result, err := cluster.Quarantine(ctx, request)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.BlindLines > 0 {
		if !c.Yes {
			if err := confirm(ctx, fmt.Sprintf("This blinds %d lines: they cannot alert until collectors are released. Go ahead?", refusal.BlindLines)); err != nil {
				return err
			}
		}
		request.AcceptBlindLines = refusal.BlindLines
		result, err = cluster.Quarantine(ctx, request)
	}
	if err == nil {
		fmt.Printf("In quarantine: %d. Lines blinded by this: %d.\n", result.Quarantined, result.BlindLines)
	}
	return err
}

type releaseCommand struct {
	Collectors string       `arg:"" help:"Collectors' names, with commas between them."`
	Cluster    clusterFlags `embed:""`
}

func (releaseCommand) Help() string {
	return `Example:

	quorvet release edge-7,edge-9 fleet`
}

func (c releaseCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	result, err := cluster.Release(ctx, strings.Split(c.Collectors, ",")...)
	if err == nil {
		fmt.Printf("Still in quarantine: %d.\n", result.Quarantined)
	}
	return err
}
