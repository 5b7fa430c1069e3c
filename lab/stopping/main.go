// Command stopping compares ways of deciding when a window has waited long
// enough: the aggregators' own rule, which waits until the reports stop coming, a
// multiple of the time that 80% took, and a fixed wait. Time is simulated, and the
// merges take none of it.
//
//	go run ./lab/stopping
package main

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/sim/score"
)

type options struct {
	Lines      int           `default:"2000000" help:"Lines in the inventory."`
	Collectors int           `default:"12000" help:"Collectors, of which a tenth lie."`
	PerLine    int           `default:"21" help:"Collectors that test each line."`
	Windows    int           `default:"200" help:"Windows in each cell."`
	Seed       uint64        `default:"1" help:"Seed of everything."`
	Stragglers []float64     `default:"0.001,0.01,0.05,0.1" help:"Shares of honest reports that are over 0.8 s late."`
	Trip       time.Duration `default:"0" help:"How long a report takes to reach its owner."`
	Rush       time.Duration `default:"0" help:"Each takes up to so much longer, as when an owner reads a rush, or reports take turns in a storm."`
	Dead       []float64     `default:"0,0.3" help:"Shares of collectors that are dead."`
}

func main() {
	var o options
	parsed := kong.Parse(&o, kong.Name("stopping"), kong.Description("Compares rules for when to stop waiting for reports."))
	results, err := compare(o)
	parsed.FatalIfErrorf(err)
	parsed.FatalIfErrorf(tabulate(os.Stdout, results))
}

// A result is how one rule did in one cell.
type result struct {
	stragglers, dead float64
	liars, rule      string
	waits            []float64 // seconds
	// found is what waiting for the cutoff finds, and kept the part of it that the rule finds.
	found, kept haul
}

// A haul counts faults.
type haul struct{ clear, weak int }

func (h haul) plus(other haul) haul { return haul{h.clear + other.clear, h.weak + other.weak} }

// compare plays the same windows in every cell, under every rule.
func compare(o options) ([]result, error) {
	l, err := newLab(o)
	if err != nil {
		return nil, err
	}
	byWindow := make([][]result, o.Windows)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for window := range byWindow {
		group.Go(func() error {
			byWindow[window] = l.play(int64(window))
			return nil
		})
	}
	err = group.Wait()
	totals := byWindow[0]
	for _, results := range byWindow[1:] {
		for i, r := range results {
			total := &totals[i]
			total.waits, total.found, total.kept = append(total.waits, r.waits...), total.found.plus(r.found), total.kept.plus(r.kept)
		}
	}
	return totals, err
}

func tabulate(out io.Writer, results []result) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "stragglers\tdead\tliars\trule\tp50 s\tp99 s\tover 1 s\tclear late\tof\tweak kept")
	for _, r := range results {
		slices.Sort(r.waits)
		prompt, _ := slices.BinarySearch(r.waits, (time.Second + 1).Seconds())
		fmt.Fprintf(table, "%g%%\t%g%%\t%s\t%s\t%.3f\t%.3f\t%.1f%%\t%d\t%d\t%.1f%%\n", 100*r.stragglers, 100*r.dead, r.liars, r.rule,
			score.Percentile(r.waits, 0.5), score.Percentile(r.waits, 0.99), 100*float64(len(r.waits)-prompt)/float64(len(r.waits)),
			r.found.clear-r.kept.clear, r.found.clear, 100*float64(r.kept.weak)/float64(max(1, r.found.weak)))
	}
	return table.Flush()
}
