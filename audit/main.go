// Audit tests Quorvet's promises from outside, and is no part of the product.
// audit/README.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/quorvet/quorvet/audit/chaos"
	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/recorder"
	"github.com/quorvet/quorvet/audit/simulate"
)

type commands struct {
	All         allCommand         `cmd:"" help:"The whole audit: at least 500 faults, the scenarios and the mutants."`
	Chaos       chaosCommand       `cmd:"" help:"Fail local clusters under load and attack, and check their records."`
	Scenarios   scenariosCommand   `cmd:"" help:"Do the same amid JSON reports, operators' changes, restores, an upgrade and a long outage."`
	Mutants     mutantsCommand     `cmd:"" help:"Show that the checker catches broken builds."`
	Simulate    simulateCommand    `cmd:"" help:"Fail whole clusters in simulated time, and check their records."`
	SimulateOne simulateOneCommand `cmd:"" hidden:""`
	Record      recordCommand      `cmd:"" help:"Be a running cluster's collectors and readers, and write down all that they send and read."`
	Check       checkCommand       `cmd:"" help:"Hold a record against the promises."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands{},
		kong.Name("audit"), kong.Description("Test Quorvet's promises from outside."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{
			"acts": strings.Join(chaos.Acts(), ","), "scenarios": strings.Join(chaos.Scenarios(), ","),
			"simulated_acts": strings.Join(simulate.Acts(), ","), "works": strings.Join(simulate.Works(), ","),
			"features": strings.Join(simulate.Features(), ","),
		},
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	parsed.FatalIfErrorf(parsed.Run())
}

type recordCommand struct{ recorder.Config }

func (c recordCommand) Run(ctx context.Context) error {
	return recorder.Run(ctx, c.Config, func() { fmt.Println("recording") })
}

type checkCommand struct {
	Dir   string        `arg:"" type:"existingdir" help:"Holds, at any depth, each recorder's file and faults.txt."`
	Slack time.Duration `default:"250ms" help:"How far apart the clocks of the recorders, the faults and the cluster may be."`
	Show  int           `default:"5" help:"How many violations of each rule to print."`
}

func (c checkCommand) Run() error {
	recorded, err := record.Load(c.Dir)
	if err != nil {
		return err
	}
	return verdict(os.Stdout, check.Check(recorded, c.Slack), c.Show, nil)
}

// verdict prints a result. unfinished is why the audit did not run to its end, if it did not.
func verdict(w io.Writer, result check.Result, show int, unfinished error) error {
	result.Print(w, show)
	switch {
	case len(result.Violations) > 0:
		return errors.Join(errors.New("a promise was broken"), unfinished)
	case unfinished != nil:
		return fmt.Errorf("the audit did not finish, so it has no verdict: %w", unfinished)
	}
	fmt.Fprintln(w, "no promise was broken")
	return nil
}
