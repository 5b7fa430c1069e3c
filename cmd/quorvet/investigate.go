package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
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

func (windowsCommand) Help() string {
	return `Examples:

	quorvet windows fleet --since 1h
	quorvet windows fleet --from 2027-01-05T12:00:00Z --to 2027-01-05T13:00:00Z --csv`
}

func (c windowsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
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

func (historyCommand) Help() string {
	return `Example:

	quorvet history L7 fleet --since 7d`
}

func (c historyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	return display.Spells.Print(os.Stdout, c.Output.format(), cluster.Spells(ctx, c.Line, c.Period.periodOr(24*time.Hour)))
}

type graphCommand struct {
	Line    string        `arg:"" optional:"" help:"The line's name. Leave it out with --node or --port."`
	Region  string        `placeholder:"NAME" help:"The region of the node or port, if others have one of that name."`
	Node    string        `placeholder:"NAME" help:"Show the mean of this node's lines."`
	Port    string        `placeholder:"NAME" help:"Show the mean of this port's lines."`
	Cluster clusterFlags  `embed:""`
	Metric  string        `placeholder:"TEXT" help:"Only the metrics whose names contain this."`
	Since   time.Duration `placeholder:"DURATION" help:"Only the last so long, such as 1h. A day is kept."`
	Output  formatFlags   `embed:""`
}

func (graphCommand) Help() string {
	return `Examples:

	quorvet graph L7 fleet --since 1h
	quorvet graph L7 fleet --metric rx_power --csv
	quorvet graph fleet --node OLT-1 --port 1/2`
}

func (c graphCommand) fetch(ctx context.Context, logger *slog.Logger) (client.Graph, error) {
	ofPlace := c.Node != "" || c.Port != ""
	switch {
	case !ofPlace && c.Line == "":
		return client.Graph{}, errors.New("name a line, or give --node or --port")
	case ofPlace && c.Line != "": // With no line, the first argument is the folder.
		c.Cluster.Dir = c.Line
	}
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return client.Graph{}, err
	}
	if ofPlace {
		return cluster.PlaceGraph(ctx, client.Place{Region: c.Region, Node: c.Node, Port: c.Port}, c.Metric)
	}
	return cluster.Graph(ctx, c.Line, c.Metric)
}

func (c graphCommand) Run(ctx context.Context, logger *slog.Logger) error {
	graph, err := c.fetch(ctx, logger)
	if err != nil {
		return err
	}
	if graph.More {
		logger.Warn("it has more metrics than are shown: choose some with --metric")
	}
	if c.Since != 0 {
		graph = graph.Last(c.Since.Abs())
	}
	return display.Graph(os.Stdout, c.Output.format(), graph)
}

type evidenceCommand struct {
	Line    string       `arg:"" help:"The line's name."`
	Cluster clusterFlags `embed:""`
	Window  int64        `default:"-1" placeholder:"NUMBER" help:"A recent window, or one that opened an incident. By default, the latest."`
	Output  formatFlags  `embed:""`
}

func (evidenceCommand) Help() string {
	return `Example:

	quorvet evidence L7 fleet`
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
