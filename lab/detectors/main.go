// Command detectors measures the collector's test, and the candidates that lost to it.
// Each subcommand prints a Markdown table; README.md holds the current ones.
package main

import (
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

type commands struct {
	Calibrate calibrateCommand `cmd:"" help:"Count the small p-values of healthy lines."`
	Tails     tailsCommand     `cmd:"" help:"Estimate the chance of p-values down to 1e-12 by importance sampling."`
	Night     nightCommand     `cmd:"" help:"Run a whole fleet from raw metrics through the test, the merge and the rank."`
	Drills    drillsCommand    `cmd:"" help:"Mark the test on the faults that engineers expect it to hear."`
	Recall    recallCommand    `cmd:"" help:"Measure how many faults of each kind and size become clear, and how soon."`
	Traces    tracesCommand    `cmd:"" help:"Compare the tests on real, labelled traces."`
	Cost      costCommand      `cmd:"" help:"Measure a collector's processor time and memory."`
	Stale     staleCommand     `cmd:"" help:"Count the wrong verdicts after a crash, by the age of the saved baselines."`
}

// A population is one collector's lines, and the test that it runs.
type population struct {
	Test       string   `default:"shipped" enum:"shipped,robust-z,plain-count,pooled-mean" help:"One of ${enum}."`
	Noise      []string `help:"The kinds of noise; all by default."`
	Lines      int      `default:"3500"`
	Windows    int      `default:"1000"`
	Bad        string   `default:"high" enum:"high,both" help:"The metric's bad direction."`
	Intolerant bool     `help:"Give the metric a tolerance of 0."`
	Seed       uint64   `default:"1"`
}

func (p population) kinds() ([]*noise, error) {
	var kinds []*noise
	for i, n := range noises {
		if len(p.Noise) == 0 || slices.Contains(p.Noise, n.name) {
			kinds = append(kinds, &noises[i])
		}
	}
	if len(kinds) < len(p.Noise) {
		return nil, fmt.Errorf("not all of %q are in noise.go", p.Noise)
	}
	return kinds, nil
}

func (p population) start(collector uint64, kinds ...*noise) (*fleet, test) {
	s := setting{lines: p.Lines, length: windowLength, bad: detect.Direction(p.Bad), cumulative: kinds[0].cumulative, intolerant: p.Intolerant}
	return newFleet(p.Seed<<32+collector, p.Lines, kinds...), candidates[p.Test](s)
}

func header(columns ...string) {
	fmt.Printf("| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat(" --- |", len(columns)))
}

// inParallel calls do with each number below count, on all cores.
func inParallel(count int, do func(int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait()
}

func printRows[T any](items []T, row func(T) string) {
	rows := make([]string, len(items))
	inParallel(len(items), func(i int) { rows[i] = row(items[i]) })
	fmt.Println(strings.Join(rows, "\n"))
}

func main() {
	parsed := kong.Parse(&commands{})
	parsed.FatalIfErrorf(parsed.Run())
}
