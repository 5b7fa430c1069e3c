package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type rotateCommand struct {
	Batch  int         `placeholder:"N" help:"How many committees each step touches. The default is a sixteenth, and at least 4."`
	Change changeFlags `embed:""`
}

func (rotateCommand) Help() string {
	return `Rotate only after the committees have leaked: each rotation draws the risk of capture anew.
Collectors' lines change, so their feeds must follow their assignments.

Example:

	quorvet admin rotate fleet --dry-run`
}

func (c rotateCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return c.Change.submit(ctx, logger, client.ChangeRequest{Rotate: true, Batch: c.Batch})
}

type evacuateCommand struct {
	Committee int         `arg:"" help:"The committee's number, as suspects and admin committees show it."`
	Change    changeFlags `embed:""`
}

func (evacuateCommand) Help() string {
	return `Its members are quarantined at once, so its lines read as blind until their new committees
have learnt them. One that was alerting stays blind, and in its incident, until it improves or is accepted.

Example:

	quorvet admin evacuate 17 fleet --wait`
}

func (c evacuateCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return c.Change.submit(ctx, logger, client.ChangeRequest{Evacuate: []int{c.Committee}})
}

type committeesCommand struct {
	Cluster clusterFlags `embed:""`
	Output  formatFlags  `embed:""`
}

func (committeesCommand) Help() string {
	return `Example:

	quorvet admin committees fleet --csv`
}

func (c committeesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	return display.Committees.Print(os.Stdout, c.Output.format(), cluster.Committees(ctx))
}
