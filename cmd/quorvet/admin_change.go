package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// changeFlags are shared by the commands that stage an epoch. Embed them last.
type changeFlags struct {
	Cluster     clusterFlags  `embed:""`
	DryRun      bool          `help:"Say what would move, and change nothing."`
	Wait        bool          `help:"Return only when the change has taken effect."`
	WarmUp      time.Duration `placeholder:"DURATION" help:"The least time for collectors to learn new lines. The default is 40 windows."`
	AcceptRisks bool          `help:"Go ahead despite the risks that a dry run lists."`
	JSON        bool          `help:"Print the plan as JSON."`
}

// submit sends a change, prints its plan, and makes the folders of its new collectors.
func (f changeFlags) submit(ctx context.Context, logger *slog.Logger, request client.ChangeRequest) error {
	home, homeErr := f.Cluster.home()
	enrols := !f.DryRun && (request.Collectors != nil || request.Enrol != nil)
	if homeErr != nil && enrols {
		return homeErr
	}
	cluster, err := f.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	request.DryRun, request.AcceptRisks, request.WarmUpMS = f.DryRun, f.AcceptRisks, f.WarmUp.Milliseconds()
	request.ListLines = f.Wait && !f.DryRun && request.Lines != nil
	var plan client.ChangePlan
	if enrols {
		plan, err = enrol(ctx, home, cluster, request)
	} else {
		plan, err = cluster.Change(ctx, request)
	}
	if errors.Is(err, client.ErrConflict) {
		return riskRefused(err)
	} else if err != nil {
		return err
	}
	if f.JSON {
		shown := plan
		shown.ChangedLines = nil
		err = display.Object(os.Stdout, shown)
	} else {
		display.ChangePlan(os.Stdout, plan)
	}
	if err != nil || plan.Epoch == 0 {
		return err
	}
	if len(plan.Enrolled) > 0 {
		fmt.Fprintf(os.Stderr, "Start each new collector now, with its feed: %s\n", howToStart(home.Dir, plan.Enrolled[0], home.MakesCollectorKeys()))
	}
	if !f.Wait {
		return nil
	}
	return awaitOwnChange(ctx, cluster, request, plan)
}

// enrol makes the folders of a change's new collectors before it sends the change.
// If the answer were lost, a repeat would find them enrolled, and could not tell them from the old.
func enrol(ctx context.Context, home *folder.Operator, cluster *client.Client, request client.ChangeRequest) (client.ChangePlan, error) {
	ctx, err := cluster.Begin(ctx)
	if err != nil {
		return client.ChangePlan{}, err
	}
	trial := request
	trial.DryRun, trial.ListLines = true, false
	expected, err := cluster.Change(ctx, trial)
	if err != nil {
		return expected, err
	}
	undo, err := home.PrepareCollectors(expected.Enrolled)
	if err != nil {
		return expected, errors.Join(err, undo())
	}
	plan, err := cluster.Change(ctx, request)
	if _, refused := errors.AsType[*client.Error](err); refused && !errors.Is(err, client.ErrUncertain) || errors.Is(err, client.ErrUnavailable) {
		return plan, errors.Join(err, undo())
	} else if err != nil || slices.Equal(plan.Enrolled, expected.Enrolled) {
		return plan, err
	}
	if err := home.WriteCollectors(plan.Enrolled); err != nil { // Another change came in between.
		return plan, fmt.Errorf("the change is staged, but a folder was not made (`quorvet admin renew --collector NAME` makes it): %w", err)
	}
	return plan, nil
}

type applyCommand struct {
	Lines      string      `type:"existingfile" placeholder:"FILE" help:"CSV of every line, with optional region, node, port, address and ping_limit."`
	Collectors string      `type:"existingfile" placeholder:"FILE" help:"CSV of every collector, with optional host, region, reaches and replaces."`
	PerLine    int         `placeholder:"K" help:"Raise the number of collectors that test each line. See quorvet plan."`
	Regroup    bool        `help:"Deal the lines afresh, with each port on one committee and each node on few. Nearly every line moves."`
	Trust      bool        `help:"Declare that no collector is one that left a seat and came back under a new name."`
	Change     changeFlags `embed:""`
}

func (applyCommand) Help() string {
	return `Each file is the whole list: what it leaves out is retired. A new collector takes the seat
of the one named in its replaces column, or else of one that leaves the same host.

Examples:

	quorvet apply fleet --lines lines.csv --dry-run
	quorvet apply fleet --lines lines.csv --collectors collectors.csv --wait
	quorvet apply fleet --collectors many-more.csv --per-line 21`
}

func (c applyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.Lines == "" && c.Collectors == "" && c.PerLine == 0 && !c.Trust && !c.Regroup {
		return errors.New("give --lines, --collectors, --per-line, --regroup or --trust")
	}
	lines, linesErr := readZipped(c.Lines)
	collectors, err := readZipped(c.Collectors)
	if err := errors.Join(linesErr, err); err != nil {
		return err
	}
	warnOfUnused(os.Stderr, c.Lines, bytes.NewReader(lines), topology.LineColumns)
	warnOfUnused(os.Stderr, c.Collectors, bytes.NewReader(collectors), placement.CollectorColumns)
	return c.Change.submit(ctx, logger, client.ChangeRequest{Lines: lines, Collectors: collectors, PerLine: c.PerLine, Regroup: c.Regroup, Trust: c.Trust})
}

// readZipped returns a file's content gzipped once, or nil if path is empty.
func readZipped(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil || bytes.HasPrefix(text, []byte("\x1f\x8b")) {
		return text, err
	}
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, err = io.Copy(zipper, bytes.NewReader(text))
	err = errors.Join(err, zipper.Close())
	return zipped.Bytes(), err
}

type changesCommand struct {
	Cluster clusterFlags `embed:""`
	Wait    bool         `help:"Return only when all have taken effect."`
	Force   bool         `xor:"act" help:"Stop waiting for collectors, and for the anchors of faulty lines. A faulty line without them is then blind until you accept it."`
	Cancel  bool         `xor:"act" help:"Drop the moves that have not yet taken effect."`
	JSON    bool         `help:"Print JSON."`
}

func (changesCommand) Help() string {
	return `Examples:

	quorvet changes fleet --wait
	quorvet changes fleet --cancel`
}

func (c changesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.Force || c.Cancel {
		flags := changeFlags{Cluster: c.Cluster, Wait: c.Wait, JSON: c.JSON}
		return flags.submit(ctx, logger, client.ChangeRequest{Force: c.Force, Cancel: c.Cancel})
	}
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err == nil && c.Wait {
		err = awaitChangesUnderWay(ctx, cluster)
	}
	if err != nil {
		return err
	}
	progress, err := cluster.Progress(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return display.Object(os.Stdout, progress)
	case !c.Wait:
		display.ChangeProgress(os.Stdout, progress)
	}
	return nil
}
