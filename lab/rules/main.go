// Command rules compares ways to merge and rank p-values from collectors that
// may lie: how far liars can push each one's FDP, and what its safety costs.
// README.md describes the experiments.
package main

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"
)

// The full-size cluster.
const (
	fullLines      = 2_000_000
	fullCollectors = 12_000
	perLine        = 21
	alpha          = 0.05
)

// lab is the command line.
type lab struct {
	Experiments []string `arg:"" optional:"" enum:"attacks,price,frontier,replay" help:"Any of: ${enum}. Default: all."`
	Out         string   `default:"lab/rules/results" help:"The folder for tables and plots."`
	Seed        uint64   `default:"2" help:"Every rule meets the same windows, which follow from this seed."`
	Batches     int      `default:"20" help:"Independent batches of 50 windows in each cell."`
	Replays     int      `default:"200" help:"Windows in each cell of the replay."`
	PValues     string   `name:"p-values" type:"existingdir" help:"A folder of published p-values with expected.json: check BH and BY against it first."`
}

func main() {
	parsed := kong.Parse(&lab{}, kong.Name("rules"), kong.Description("Compare rules for merging and ranking p-values."))
	parsed.FatalIfErrorf(parsed.Run())
}

func (l *lab) Run() error {
	if l.Batches < 2 || l.Replays < 2 {
		return fmt.Errorf("standard errors need at least 2 batches and replays, not %d and %d", l.Batches, l.Replays)
	}
	if l.PValues != "" {
		if err := checkPublished(l.PValues); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(l.Out, 0o755); err != nil {
		return err
	}
	run := map[string]func() error{"attacks": l.attacks, "price": l.price, "frontier": l.frontier, "replay": l.replay}
	if len(l.Experiments) == 0 {
		l.Experiments = slices.Sorted(maps.Keys(run))
	}
	for _, name := range l.Experiments {
		start := time.Now()
		if err := run[name](); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Fprintf(os.Stderr, "%s took %v\n", name, time.Since(start).Round(time.Second))
	}
	return nil
}

// inParallel returns f of each item, using all the cores that it may.
func inParallel[In, Out any](items []In, f func(In) Out) []Out {
	results := make([]Out, len(items))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, item := range items {
		group.Go(func() error {
			results[i] = f(item)
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return results
}
