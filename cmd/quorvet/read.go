package main

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/identity"
)

type readCommands struct {
	Reading readerCommands `embed:"" group:"Read a running cluster"`
	OnCall  onCallCommands `embed:"" group:"On call, with an operator's token"`
}

type readerCommands struct {
	Alerts    alertsCommand    `cmd:"" help:"Print a window's alerts, or follow them."`
	Windows   windowsCommand   `cmd:"" help:"List windows with their counts and latency; by default, five minutes of them."`
	Incidents incidentsCommand `cmd:"" help:"List incidents; by default, the live ones."`
	Incident  incidentCommand  `cmd:"" help:"Show one incident, or its lines, history or evidence."`
	Events    eventsCommand    `cmd:"" help:"Print what happened to incidents and silences, or follow it."`
	Silences  silencesCommand  `cmd:"" help:"List silences."`
	History   historyCommand   `cmd:"" help:"Show when a line was alerting or blind; by default, over a day."`
	Evidence  evidenceCommand  `cmd:"" help:"Show what each of a line's collectors said."`
	Status    statusCommand    `cmd:"" help:"Show the cluster's health."`
	Verify    verifyCommand    `cmd:"" help:"Walk the chain of windows on every replica, and report any difference."`
}

type onCallCommands struct {
	Acknowledge acknowledgeCommand `cmd:"" aliases:"ack" help:"Take an incident."`
	Note        noteCommand        `cmd:"" help:"Add a note to an incident."`
	Silence     silenceCommand     `cmd:"" help:"Keep a place from paging during maintenance."`
	Unsilence   unsilenceCommand   `cmd:"" help:"End a silence early."`
	Accept      acceptCommand      `cmd:"" help:"Make a lasting, harmless change in some lines their new normal."`
	Suspects    suspectsCommand    `cmd:"" help:"Rank the collectors that depart from their committees."`
	Quarantine  quarantineCommand  `cmd:"" help:"Make collectors' reports count as missing."`
	Release     releaseCommand     `cmd:"" help:"End the quarantine of collectors."`
	Vouch       vouchCommand       `cmd:"" help:"Let the surviving aggregators recover without a voter that will never return."`
}

type alertsCommand struct {
	Cluster clusterFlags `embed:""`
	Window  *int64       `placeholder:"NUMBER" help:"The window to print, or to follow from. By default, the latest."`
	Follow  bool         `short:"f" xor:"mode" help:"Go on printing each window as it is decided, through failovers and outages."`
	Blind   bool         `xor:"mode" help:"List the window's blind lines instead."`
	Output  formatFlags  `embed:""`
}

func (alertsCommand) Help() string {
	return `Examples:

	quorvet alerts fleet
	quorvet alerts fleet --follow --json
	quorvet alerts --aggregators a:7400,b:7400 --ca ca.pem --token-file reader.token --csv`
}

func (c alertsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.Window != nil && *c.Window < 0 {
		return errors.New("--window cannot be negative")
	}
	cluster, err := c.Cluster.connect(identity.Reader, logger)
	if err != nil {
		return err
	}
	printer := display.NewWindowPrinter(os.Stdout, os.Stderr, c.Output.format())
	if c.Follow {
		return c.follow(ctx, cluster, printer, logger)
	}
	var window *client.Window
	if c.Window == nil {
		window, err = cluster.Latest(ctx)
	} else {
		window, err = cluster.Window(ctx, *c.Window)
	}
	if err != nil {
		return err
	}
	if !c.Blind {
		return printer.Print(window)
	}
	blind, err := cluster.Blind(ctx, window.Number)
	if err != nil {
		return err
	}
	if c.Output.JSON {
		return display.Object(os.Stdout, blind)
	}
	return display.Lines.Print(os.Stdout, c.Output.format(), display.Each(blind.Lines))
}

func (c alertsCommand) follow(ctx context.Context, cluster *client.Client, printer *display.WindowPrinter, logger *slog.Logger) error {
	from := client.FromLatest
	if c.Window != nil {
		from = *c.Window
	}
	for window, err := range cluster.Follow(ctx, from) {
		if errors.Is(err, client.ErrGone) {
			logger.Warn("skipping to the next window that exists", "reason", err)
			continue
		}
		if err == nil {
			err = printer.Print(window)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
