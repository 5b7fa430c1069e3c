package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/identity"
)

// periodFlags choose a stretch of time.
type periodFlags struct {
	Since time.Duration `xor:"start" placeholder:"DURATION" help:"Only the last so long, such as 12h or 7d."`
	From  time.Time     `xor:"start" placeholder:"TIME" help:"Only from this time, such as 2027-01-05T12:00:00Z."`
	To    time.Time     `placeholder:"TIME" help:"Only up to this time."`
}

func (f periodFlags) period() client.Period {
	if f.Since != 0 {
		f.From = time.Now().Add(-f.Since.Abs())
	}
	return client.Period{From: f.From, To: f.To}
}

// periodOr gives a period that has no start the usual length.
func (f periodFlags) periodOr(usual time.Duration) client.Period {
	period := f.period()
	switch {
	case !period.From.IsZero():
	case period.To.IsZero():
		period.From = time.Now().Add(-usual)
	default:
		period.From = period.To.Add(-usual)
	}
	return period
}

type windowsCommand struct {
	Cluster clusterFlags `embed:""`
	Period  periodFlags  `embed:""`
	Output  formatFlags  `embed:""`
}

func (c windowsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(identity.Reader, logger)
	if err != nil {
		return err
	}
	return display.Summaries.Print(os.Stdout, c.Output.format(), cluster.Summaries(ctx, c.Period.periodOr(5*time.Minute)))
}

type historyCommand struct {
	Line    string       `arg:"" help:"The line's name."`
	Cluster clusterFlags `embed:""`
	Period  periodFlags  `embed:""`
	Output  formatFlags  `embed:""`
}

func (c historyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(identity.Reader, logger)
	if err != nil {
		return err
	}
	return display.Spells.Print(os.Stdout, c.Output.format(), cluster.Spells(ctx, c.Line, c.Period.periodOr(24*time.Hour)))
}

type evidenceCommand struct {
	Line    string       `arg:"" help:"The line's name."`
	Cluster clusterFlags `embed:""`
	Window  int64        `default:"-1" placeholder:"NUMBER" help:"A recent window, or one that opened an incident. By default, the latest."`
	Output  formatFlags  `embed:""`
}

func (c evidenceCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(c.Cluster.highestRole(), logger)
	if err != nil {
		return err
	}
	evidence, err := cluster.Evidence(ctx, c.Line, c.Window)
	if err != nil {
		return err
	}
	return display.Evidence(os.Stdout, c.Output.format(), display.Each([]client.Evidence{evidence}))
}

type suspectsCommand struct {
	Cluster     clusterFlags `embed:""`
	Quarantined bool         `help:"List the collectors in quarantine instead."`
	Output      formatFlags  `embed:""`
}

func (c suspectsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(identity.Operator, logger)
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
	Yes        bool         `help:"Go ahead without asking, even if that blinds lines."`
}

func (quarantineCommand) Help() string {
	return `It asks first if any line would be left with too few collectors to alert.

Example:

	quorvet quarantine collector-7,collector-90 fleet --reason "flooding since 12:00"`
}

func (c quarantineCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(identity.Operator, logger)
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

func (c releaseCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(identity.Operator, logger)
	if err != nil {
		return err
	}
	result, err := cluster.Release(ctx, strings.Split(c.Collectors, ",")...)
	if err == nil {
		fmt.Printf("Still in quarantine: %d.\n", result.Quarantined)
	}
	return err
}
