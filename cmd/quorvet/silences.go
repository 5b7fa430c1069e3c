package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type silencesCommand struct {
	Cluster clusterFlags `embed:""`
	All     bool         `help:"Include those that have expired or were lifted."`
	Output  formatFlags  `embed:""`
}

func (silencesCommand) Help() string {
	return `Example:

	quorvet silences fleet --all`
}

func (c silencesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	return display.Silences.Print(os.Stdout, c.Output.format(), cluster.Silences(ctx, c.All))
}

type silenceCommand struct {
	Cluster    clusterFlags  `embed:""`
	Region     string        `narrows:"" placeholder:"NAME" help:"The region to silence."`
	Node       string        `narrows:"" placeholder:"NAME" help:"The node; in any region, unless --region is given."`
	Port       string        `narrows:"" placeholder:"NAME" help:"The port; on any node, unless --node is given."`
	Line       string        `narrows:"" placeholder:"NAME" help:"One line."`
	Label      string        `narrows:"" placeholder:"NAME=VALUE" help:"The lines that have this label."`
	Lines      *os.File      `placeholder:"FILE" help:"The lines that a file lists: one name a row, or CSV with a line column."`
	Everything bool          `help:"The whole network."`
	For        time.Duration `required:"" placeholder:"DURATION" help:"How long it lasts, such as 2h."`
	From       time.Time     `placeholder:"TIME" help:"When it starts, such as 2027-01-05T22:00:00Z. By default, now."`
	Every      string        `default:"" enum:",day,week" placeholder:"day|week" help:"Repeat it at the same time, by UTC, until it is lifted."`
	UpTo       time.Duration `placeholder:"DURATION" help:"Cover a line only while it has been down for less than this, such as 10m."`
	Reason     string        `required:"" placeholder:"TEXT" help:"Why."`
	Output     formatFlags   `embed:""`
}

func (silenceCommand) Help() string {
	return `An incident does not page while all its affected lines are in silenced places. It is still recorded, and no alert set changes.

A level that you leave out stands for any. Give - for lines that have none, as in --node - --port p1.

Examples:

	quorvet silence fleet --region north --node n17 --for 2h --reason "line card swap"
	quorvet silence fleet --label model=F660 --for 4h --up-to 10m --reason firmware
	quorvet silence fleet --node n9 --from 2027-01-05T19:00:00Z --for 12h --every day --reason "business park"`
}

func (c silenceCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.For < time.Second || c.For.Seconds() > math.MaxUint32 {
		return fmt.Errorf("--for cannot be %v", c.For)
	}
	place := client.Place{Region: c.Region, Node: c.Node, Port: c.Port, Line: c.Line}
	if c.Everything == (place != client.Place{} || c.Label != "" || c.Lines != nil) {
		return errors.New("give --region, --node, --port, --line, --label or --lines, or else --everything")
	}
	if c.UpTo != 0 && (c.UpTo < time.Second || c.UpTo > incident.LongestWait) {
		return fmt.Errorf("--up-to cannot be %v", c.UpTo)
	}
	listed, err := readLineNames(c.Lines)
	if err != nil {
		return err
	}
	cluster, err := c.Cluster.connect(principal.Responder, logger)
	if err != nil {
		return err
	}
	return c.Output.silence(cluster.AddSilence(ctx, client.SilenceRequest{
		Place: place, Everything: c.Everything, From: c.From, Seconds: uint32(c.For.Seconds()), Reason: c.Reason,
		Label: c.Label, Lines: listed, Every: c.Every, UpToSeconds: uint32(c.UpTo.Seconds()),
	}))
}

type unsilenceCommand struct {
	ID      uint64       `arg:"" help:"The silence's id."`
	Cluster clusterFlags `embed:""`
	Output  formatFlags  `embed:""`
}

func (unsilenceCommand) Help() string {
	return `Example:

	quorvet unsilence 3 fleet`
}

func (c unsilenceCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Responder, logger)
	if err != nil {
		return err
	}
	return c.Output.silence(cluster.LiftSilence(ctx, c.ID))
}
