package main

import (
	"context"
	"log/slog"
	"os"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type incidentsCommand struct {
	Cluster  clusterFlags `embed:""`
	State    []string     `default:"live" enum:"live,open,recovering,resolved,merged,all" help:"Which to list: ${enum}."`
	Kind     string       `default:"" enum:",fault,blind,power,degraded,outage" placeholder:"KIND" help:"Only fault, blind, power, degraded or outage incidents."`
	Cause    string       `default:"" enum:",power,signal,hangup" placeholder:"CAUSE" help:"Only those whose lines have lost their power or their signal, or have hung up."`
	Severity string       `default:"" enum:",warning,critical" placeholder:"SEVERITY" help:"Only warning or critical ones."`
	Search   string       `placeholder:"TEXT" help:"An id, or part of a title, metric, note or operator's name, or of the name, place, address or labels of a line."`
	Line     string       `placeholder:"NAME" help:"Only those that have ever affected this line."`
	Period   periodFlags  `embed:""`
	Worst    bool         `help:"List the worst first, and not the newest."`
	Stale    bool         `help:"Accept the answer of an aggregator that cannot reach a majority."`
	Output   formatFlags  `embed:""`
}

func (incidentsCommand) Help() string {
	return `Examples:

	quorvet incidents fleet --severity critical
	quorvet incidents fleet --state all --line line-17 --since 24h --csv`
}

func (c incidentsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	query := client.IncidentQuery{Kind: c.Kind, Cause: c.Cause, Severity: c.Severity, Search: c.Search, Line: c.Line, Period: c.Period.period(), WorstFirst: c.Worst, Stale: c.Stale}
	if !slices.Contains(c.State, "all") {
		query.States = c.State
	}
	return display.Incidents.Print(os.Stdout, c.Output.format(), cluster.Incidents(ctx, query))
}

type incidentCommand struct {
	ID       uint64       `arg:"" help:"The incident's id."`
	Cluster  clusterFlags `embed:""`
	Lines    bool         `xor:"part" help:"List the lines that it has affected."`
	Affected bool         `xor:"part" help:"List only the lines that it affects now."`
	By       string       `xor:"part" placeholder:"LEVEL" help:"Count its lines by region, node or port, with each one's onset."`
	Events   bool         `xor:"part" help:"List its history."`
	Evidence bool         `xor:"part" help:"List what the collectors said as it opened. Only an operator's token shows their names."`
	Output   formatFlags  `embed:""`
}

func (incidentCommand) Help() string {
	return `Examples:

	quorvet incident 42 fleet
	quorvet incident 42 fleet --by node
	quorvet incident 42 fleet --evidence`
}

func (c incidentCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(c.Cluster.highestRole(), logger)
	if err != nil {
		return err
	}
	switch format := c.Output.format(); {
	case c.Lines:
		return display.IncidentLines.Print(os.Stdout, format, cluster.IncidentLines(ctx, c.ID))
	case c.Affected:
		return display.IncidentLines.Print(os.Stdout, format, cluster.AffectedLines(ctx, c.ID))
	case c.By != "":
		return display.IncidentPlaces.Print(os.Stdout, format, cluster.IncidentPlaces(ctx, c.ID, c.By))
	case c.Events:
		return display.Events.Print(os.Stdout, format, cluster.IncidentEvents(ctx, c.ID))
	case c.Evidence:
		return display.Evidence(os.Stdout, format, cluster.IncidentEvidence(ctx, c.ID))
	}
	return c.Output.incident(cluster.Incident(ctx, c.ID))
}

func (f formatFlags) incident(i client.Incident, err error) error {
	if err != nil {
		return err
	}
	return display.Incident(os.Stdout, f.format(), i)
}

type acknowledgeCommand struct {
	ID      uint64       `arg:"" help:"The incident's id."`
	Cluster clusterFlags `embed:""`
	Output  formatFlags  `embed:""`
}

func (acknowledgeCommand) Help() string {
	return `Example:

	quorvet ack 42 fleet`
}

func (c acknowledgeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Responder, logger)
	if err != nil {
		return err
	}
	return c.Output.incident(cluster.Acknowledge(ctx, c.ID))
}

type eventsCommand struct {
	Cluster clusterFlags `embed:""`
	After   uint64       `placeholder:"SEQ" help:"Resume after this event. By default, begin with the oldest kept."`
	Follow  bool         `short:"f" help:"Go on printing each event as it happens."`
	Output  formatFlags  `embed:""`
}

func (eventsCommand) Help() string {
	return `Example:

	quorvet events fleet --follow --json`
}

func (c eventsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(c.Cluster.highestRole(), logger)
	if err != nil {
		return err
	}
	if c.Follow {
		return display.Events.Follow(os.Stdout, c.Output.format(), cluster.FollowEvents(ctx, c.After))
	}
	return display.Events.Print(os.Stdout, c.Output.format(), cluster.Events(ctx, c.After))
}

func (f formatFlags) silence(s client.Silence, err error) error {
	if err != nil {
		return err
	}
	if f.JSON {
		return display.Object(os.Stdout, s)
	}
	return display.Silences.Print(os.Stdout, f.format(), display.Each([]client.Silence{s}))
}
