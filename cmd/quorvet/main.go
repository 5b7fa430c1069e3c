// Command quorvet runs and reads a Quorvet cluster.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is the whole command line. A command's Run method may ask for a
// context.Context, which ends on SIGINT or SIGTERM, and a *slog.Logger.
type commands struct {
	Common commonFlags    `embed:""`
	Try    tryCommands    `embed:"" group:"Try it, with no cluster"`
	Setup  runCommands    `embed:"" group:"Set up and run"`
	SignOn signOnCommands `embed:"" group:"Single sign-on"`
	Read   readCommands   `embed:""`
	Admin  adminCommands  `embed:""`
	Sim    simCommands    `embed:"" group:"Test a cluster with a simulated fleet"`
	About  aboutCommands  `embed:"" group:"This program"`
}

type tryCommands struct {
	Demo     demoCommand     `cmd:"" help:"Start a local cluster on synthetic lines, with liars, and score it."`
	Decide   decideCommand   `cmd:"" help:"Decide one window offline, from a CSV file of p-values."`
	Detect   detectCommand   `cmd:"" help:"Run the collector's test over a CSV of samples."`
	Profiles profilesCommand `cmd:"" help:"Print the built-in profiles, which say what well-known metrics mean."`
	Backtest backtestCommand `cmd:"" help:"Show the incidents and pages that recorded metrics would have raised."`
}

type runCommands struct {
	Plan       planCommand       `cmd:"" help:"Size a fleet: how many collectors must test each line."`
	Init       initCommand       `cmd:"" help:"Create a cluster's folders and credentials."`
	Aggregator aggregatorCommand `cmd:"" help:"Run one aggregator."`
	Collect    collectCommands   `embed:""`
	Relay      relayCommand      `cmd:"" help:"Run one relay, which feeds the collectors from one poll of each device."`
}

type collectCommands struct {
	Collector collectorCommand `cmd:"" help:"Run one collector."`
}

type simCommands struct {
	Fleet fleetCommand `cmd:"" help:"Host simulated collectors, honest and lying, for a running cluster."`
	Score scoreCommand `cmd:"" help:"Check a running cluster's answers against a simulated fleet's truth."`
}

type commonFlags struct {
	LogLevel slog.Level `default:"info" env:"QUORVET_LOG_LEVEL" placeholder:"LEVEL" help:"Least level to log: debug, info, warn or error."`
}

// collectorOnly is the part of the command line that a collector needs. A parser for all of it would cost that process 2 MiB.
type collectorOnly struct {
	Common  commonFlags     `embed:""`
	Collect collectCommands `embed:""`
}

func main() {
	grammar, common := grammarFor(os.Args[1:])
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	var level slog.LevelVar
	parser := newParser(ctx, grammar, slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: &level})))
	parsed, err := parser.Parse(withHelpFlag(os.Args[1:]))
	parser.FatalIfErrorf(err)
	level.Set(common.LogLevel)
	parser.FatalIfErrorf(parsed.Run())
}

func grammarFor(args []string) (any, *commonFlags) {
	if len(args) > 0 && args[0] == "collector" {
		saveMemory() // Before the parser is built, which would leave garbage on every core.
		few := &collectorOnly{}
		return few, &few.Common
	}
	all := &commands{}
	return all, &all.Common
}

func newParser(ctx context.Context, grammar any, logger *slog.Logger) *kong.Kong {
	return kong.Must(grammar,
		kong.Name("quorvet"),
		kong.Description("One replicated alert set a window, from collectors that may lie."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(logger),
		kong.WithBeforeApply(refuseEmpty),
		readWith(parseDuration),
		readWith(parseTime),
		readWith(parseNumber),
		kong.KindMapper(reflect.Int, kong.MapperFunc(readWhole)),
		kong.KindMapper(reflect.Uint64, kong.MapperFunc(readWhole)),
	)
}

// withHelpFlag turns the other ways of asking for help into --help.
func withHelpFlag(args []string) []string {
	switch {
	case len(args) == 0 || slices.Equal(args, []string{"admin"}) || slices.Equal(args, []string{"inventory"}):
		return append(args, "--help")
	case args[0] == "help":
		return append(args[1:], "--help")
	}
	return args
}
