package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
)

type alertsCommand struct {
	Cluster   clusterFlags `embed:""`
	Window    *int64       `placeholder:"NUMBER" help:"The window to print, or to follow from. By default, the latest."`
	Follow    bool         `short:"f" xor:"mode" help:"Go on printing each window as it is decided, through failovers and outages."`
	Late      bool         `xor:"list" help:"Print only late alerts: faults that late reports showed, and all those of a window that an outage deferred."`
	Blind     bool         `xor:"mode,list" help:"List the window's blind lines instead."`
	Off       bool         `xor:"mode,list" help:"List the lines that were switched off, or had lost power."`
	Places    bool         `xor:"mode,list" help:"List the ports and nodes that are dead, or whose lines are all slightly worse."`
	Undecided bool         `xor:"mode,list" help:"List the lines that were left undecided for want of reports."`
	Output    formatFlags  `embed:""`
}

func (alertsCommand) Help() string {
	return `Examples:

	quorvet alerts fleet
	quorvet alerts fleet --follow --json
	quorvet alerts fleet --follow --late --json
	quorvet alerts --aggregators a:7400,b:7400 --ca ca.pem --token-file reader.token --csv`
}

func (c alertsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	number := client.FromLatest
	if c.Window != nil {
		if number = *c.Window; number < 0 {
			return errors.New("--window cannot be negative")
		}
	}
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	r := alertReader{cluster, display.NewWindowPrinter(os.Stdout, os.Stderr, c.Output.format()), logger}
	switch {
	case c.Follow && c.Late:
		return printEach(r, cluster.FollowLateAlerts(ctx, number), r.printer.PrintLate)
	case c.Follow:
		return r.follow(ctx, number)
	case !c.wantsList():
		return r.printWindow(ctx, number)
	case number == client.FromLatest:
		latest, err := cluster.Latest(ctx)
		if err != nil {
			return err
		}
		number = latest.Number
	}
	return c.printList(ctx, r, number)
}

func (c alertsCommand) wantsList() bool {
	return slices.Contains([]bool{c.Late, c.Blind, c.Off, c.Places, c.Undecided}, true)
}

func (c alertsCommand) printPlaces(ctx context.Context, r alertReader, number int64) error {
	list, err := r.cluster.Places(ctx, number)
	if err != nil {
		return err
	}
	if c.Output.JSON {
		return display.Object(os.Stdout, list)
	}
	return display.PlaceAlerts.Print(os.Stdout, c.Output.format(), display.Each(list.Places))
}

func (c alertsCommand) printList(ctx context.Context, r alertReader, number int64) error {
	if c.Places {
		return c.printPlaces(ctx, r, number)
	}
	if c.Late {
		late, err := r.cluster.LateOrKept(ctx, number, wire.Deadline)
		if errors.Is(err, client.ErrNotFound) { // It still fails, so that no script takes a part for the whole.
			return cmp.Or(r.showSoFar(ctx, number, r.printer.PrintLate), err)
		} else if err != nil {
			return err
		}
		return r.withAddendum(ctx, late, r.printer.PrintLate)
	}
	read := r.cluster.Blind
	switch {
	case c.Undecided:
		read = r.cluster.Undecided
	case c.Off:
		read = r.cluster.Off
	}
	list, err := read(ctx, number)
	if err != nil {
		return err
	}
	if c.Output.JSON {
		return display.Object(os.Stdout, list)
	}
	return display.Lines.Print(os.Stdout, c.Output.format(), display.Each(list.Lines))
}

type alertReader struct {
	cluster *client.Client
	printer *display.WindowPrinter
	logger  *slog.Logger
}

func (r alertReader) printWindow(ctx context.Context, number int64) error {
	window, err := r.cluster.Window(ctx, number)
	if err != nil {
		return err
	}
	if err := r.printer.Print(window); err != nil || window.BlindLines == 0 {
		return err
	}
	late, err := r.cluster.LateOrKept(ctx, window.Number, 0)
	if err == nil {
		return r.withAddendum(ctx, late, r.printer.MentionLate)
	}
	if errors.Is(err, client.ErrNotFound) {
		r.printer.Notice(fmt.Sprintf("%v; --late waits for them", err))
		err = r.showSoFar(ctx, window.Number, r.printer.MentionLate)
	}
	if err != nil {
		r.printer.Notice(fmt.Sprintf("its late alerts are not known: %v", err))
	}
	return nil
}

// showSoFar shows any alerts that an open list has. After an outage it can stay open for minutes.
func (r alertReader) showSoFar(ctx context.Context, number int64, show func(*client.Late) error) error {
	alerts, _, err := r.cluster.LateSoFar(ctx, number, 0, 0)
	if len(alerts) == 0 {
		return err
	}
	window, err := r.cluster.Summary(ctx, number, wire.Deadline)
	if err != nil {
		return err
	}
	return show(&client.Late{Number: number, Start: window.Start, End: window.End, Status: client.Deferred, Open: true, AlertCount: len(alerts), Alerts: alerts})
}

// withAddendum shows a list, and then the alerts that have come since it ended.
func (r alertReader) withAddendum(ctx context.Context, list *client.Late, show func(*client.Late) error) error {
	if err := show(list); err != nil || list.Complete {
		return err
	}
	alerts, _, err := r.cluster.Addendum(ctx, list.Number, 0, 0)
	switch {
	case errors.Is(err, client.ErrNotFound): // Aggregators of 0.5.0 have no addenda.
		return nil
	case errors.Is(err, client.ErrUnavailable): // The list is final, and needs no majority. An open addendum does.
		r.printer.Notice(fmt.Sprintf("its addendum is not known: %v", err))
		return nil
	case len(alerts) == 0:
		return err
	}
	return show(client.AddendumOf(list, alerts))
}

// follow prints each window, and each late list that has news.
func (r alertReader) follow(ctx context.Context, from int64) error {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		first := true
		return printEach(r, r.cluster.FollowLabelled(ctx, from), func(window *client.Window) error {
			err := r.printer.Print(window)
			if first {
				first = false
				both.Go(func() error {
					return printEach(r, r.cluster.FollowLateAlerts(ctx, window.Number), r.printer.MentionLate)
				})
			}
			return err
		})
	})
	return both.Wait()
}

func printEach[T any](r alertReader, all iter.Seq2[T, error], show func(T) error) error {
	for item, err := range all {
		if errors.Is(err, client.ErrGone) {
			r.logger.Warn("skipping to the next window that exists", "reason", err)
			continue
		}
		if err == nil {
			err = show(item)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
