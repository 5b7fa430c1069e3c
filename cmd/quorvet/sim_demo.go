package main

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/demo"
	"github.com/quorvet/quorvet/internal/sim/scenario"
)

type demoCommand struct {
	Lines       int           `default:"20000" help:"Lines to watch."`
	Collectors  *int          `placeholder:"N" help:"Collectors in the fleet (default: 30, or 30 for each region)."`
	Aggregators *int          `placeholder:"N" help:"Aggregators that have the log (default: as many as vote, or 5)."`
	Voters      int           `placeholder:"N" help:"How many of them vote (default: up to 5)."`
	Mergers     *int          `placeholder:"N" help:"Further aggregators that only merge (default: none, or as many as the limit on open files calls for)."`
	Sites       int           `placeholder:"N" help:"Deal the aggregators to so many sites."`
	PerLine     int           `placeholder:"K" help:"Collectors that test each line (default: the smallest safe number)."`
	Window      time.Duration `default:"1s" help:"Length of a window."`
	Dir         string        `placeholder:"DIR" help:"Make the cluster there and keep it, with its logs (default: a temporary folder)."`

	Scoring  scoringFlags      `embed:""`
	Scenario scenario.Scenario `embed:"" group:"Scenario"`
	Fleet    fleetFlags        `embed:"" group:"Load and failures"`

	AddressChanges  int       `group:"Load and failures" placeholder:"N" help:"Give so many lines a new address each second."`
	NewLines        int       `group:"Load and failures" placeholder:"N" help:"Add so many healthy lines, in one edit near the start."`
	Kill            demo.Kill `group:"Load and failures" default:"none" enum:"none,leader,two,site,merger" help:"Kill the leader, two aggregators, the leader's site or a merger, between a window's close and its commit; then restart them. While a site is down the next leader restarts too, if enough voters are left."`
	Hang            bool      `group:"Load and failures" help:"Freeze them instead, so that their connections stay open and silent, as after a power cut."`
	KillEvery       int       `group:"Load and failures" default:"5" help:"Windows from one kill to the next."`
	AggregatorCores int       `group:"Load and failures" placeholder:"N" help:"Limit each aggregator to N cores (GOMAXPROCS)."`
	Pin             bool      `group:"Load and failures" help:"Also give each aggregator CPUs of its own (Linux, with taskset)."`
}

func (demoCommand) Help() string {
	return `Runs real aggregator processes and a fleet of collectors on this machine, plants
faults that only the scorer knows, and prints what readers got for each window.

Examples:
  quorvet demo
  quorvet demo --windows 200 --window 200ms --source p-values --attack flood --json
  quorvet demo --real --lines 7000 --collectors 42 --per-line 21 --window 10s
  quorvet demo --regions 5 --lose-region
  quorvet demo --kill leader --windows 0
  quorvet demo --sites 3 --voters 9 --kill site --address-changes 25
  quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values
  quorvet demo --lines 20000000 --collectors 120000 --regions 100 --sites 3 --voters 9 --window 10s --source p-values`
}

func (c *demoCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	result, err := demo.Run(ctx, demo.Config{
		Scenario: c.Scenario, Lines: c.Lines, Collectors: *cmp.Or(c.Collectors, new(30*max(1, c.Scenario.Regions))), PerLine: c.PerLine,
		Aggregators: *cmp.Or(c.Aggregators, new(cmp.Or(c.Voters, folder.DefaultVoters))), Voters: c.Voters, Mergers: c.Mergers, Sites: c.Sites,
		Window: c.Window, Windows: c.Scoring.Windows, Readers: c.Scoring.Readers, RecordReaders: c.Scoring.RecordReaders, Form: c.Scoring.Form,
		Kill: c.Kill, Hang: c.Hang, KillEvery: c.KillEvery, ReconnectEvery: c.Fleet.ReconnectEvery, Live: c.Fleet.Live,
		Real: c.Fleet.Real, Polls: c.Fleet.Polls,
		AddressChanges: c.AddressChanges, NewLines: c.NewLines,
		Binary: binary, Dir: c.Dir, LogDir: c.Fleet.LogSent,
		AggregatorCores: c.AggregatorCores, Pin: c.Pin, PerProcess: c.Fleet.PerProcess,
		Progress: c.Scoring.narration(), OnWindow: c.Scoring.table(),
	})
	if err != nil {
		return err
	}
	return c.Scoring.conclude(result, result.Conflicts)
}
