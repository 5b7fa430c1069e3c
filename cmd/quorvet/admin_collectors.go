package main

import (
	"context"
	"log/slog"

	"github.com/quorvet/quorvet/client"
)

// vantageFlags say where a new collector stands.
type vantageFlags struct {
	Region  string   `placeholder:"REGION" help:"Where it stands. By default, a successor has its predecessor's region and reaches, and any other reaches every line."`
	Reaches []string `placeholder:"REGION" sep:";" help:"The further regions whose lines it can measure, separated by semicolons."`
}

type enrolCommand struct {
	Name    string       `arg:"" help:"The new collector's name. A name is never used twice."`
	Host    string       `placeholder:"HOST" help:"Its machine, if that runs other collectors too."`
	Vantage vantageFlags `embed:""`
	Change  changeFlags  `embed:""`
}

func (enrolCommand) Help() string {
	return `Example:

	quorvet admin enrol edge-30 fleet --host rack-3 --region north --reaches 'east;west'`
}

func (c enrolCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return c.Change.submit(ctx, logger, client.ChangeRequest{Enrol: []client.Enrolment{{Name: c.Name, Host: c.Host, Region: c.Vantage.Region, Reaches: c.Vantage.Reaches}}})
}

type replaceCommand struct {
	Old     string       `arg:"" help:"The collector that leaves. It counts until the new one is warm."`
	New     string       `arg:"" help:"The new collector's name. A name is never used twice."`
	Host    string       `placeholder:"HOST" help:"The new one's machine, if that runs other collectors too."`
	Vantage vantageFlags `embed:""`
	Change  changeFlags  `embed:""`
}

func (replaceCommand) Help() string {
	return `Example:

	quorvet admin replace edge-7 edge-7b fleet --host rack-3`
}

func (c replaceCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return c.Change.submit(ctx, logger, client.ChangeRequest{Enrol: []client.Enrolment{{Name: c.New, Host: c.Host, Region: c.Vantage.Region, Reaches: c.Vantage.Reaches, Replaces: c.Old}}})
}

type removeCommand struct {
	Name   string      `arg:"" help:"The collector. If another is to follow it, use replace."`
	Change changeFlags `embed:""`
}

func (removeCommand) Help() string {
	return `Example:

	quorvet admin remove edge-4 fleet --dry-run`
}

func (c removeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return c.Change.submit(ctx, logger, client.ChangeRequest{Remove: []string{c.Name}})
}
