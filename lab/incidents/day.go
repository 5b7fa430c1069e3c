package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

type dayCommand struct {
	Windows int         `default:"8640" help:"Windows of 10 s."`
	Rho     []float64   `default:"0,0.5,0.9,1" help:"Correlations between a line's honest collectors."`
	Noise   world.Noise `default:"line" help:"'port' makes the lines of a port err together too."`
	Causes  int         `default:"100" help:"New true incidents a day."`
	Compare bool        `help:"Score the policies that lost too."`
	Polling polling     `embed:""`
}

func (c *dayCommand) Run(f *fleet) error {
	if c.Windows <= 2*calm || slices.Min(c.Polling.Poll) < 1 || f.Lines < offWindows {
		return fmt.Errorf("a day needs over %d windows, polls of 1 or more, and %d lines", 2*calm, offWindows)
	}
	for n, rho := range c.Rho {
		seed := f.Seed*100 + uint64(n)
		config := world.Default(seed, f.Lines)
		config.Noise, config.Rho = c.Noise, rho
		w, err := world.New(config)
		if err != nil {
			return err
		}
		d := day{fleet: f, world: w, story: newStory(seed, f.Lines, c.Windows, c.Causes), polling: c.Polling}
		fmt.Printf("\nrho %g, noise %s, seed %d: %d windows, %d causes, %d lines always broken\n",
			rho, c.Noise, seed, c.Windows, len(d.story.causes), len(d.story.broken))
		if err := d.run(c.Windows, newJudges(d.story, f.epoch, c.Compare, c.Polling.lag())); err != nil {
			return err
		}
	}
	return nil
}

type day struct {
	*fleet
	world   *world.World
	story   *story
	polling polling
}

func (d *day) run(windows int, judges judges) error {
	batch := make([]*wire.Record, 4*runtime.GOMAXPROCS(0))
	for first := 0; first < windows; first += len(batch) {
		batch = batch[:min(len(batch), windows-first)]
		var deciding sync.WaitGroup
		for i := range batch {
			deciding.Go(func() { batch[i] = d.decide(int64(first + i)) })
		}
		deciding.Wait()
		if err := judges.see(batch); err != nil {
			return err
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	judges.print(table)
	return table.Flush()
}

// decide runs one window through the rule. The liars do both of the things
// that hurt: they back every normal line, and hide every fault.
func (d *day) decide(window int64) *wire.Record {
	polls := polls{day: d, window: window, truths: map[int64]*world.Window{}}
	gang := liar.Gang{Attack: liar.Invert}
	var candidates []fdr.Candidate
	reports := make([]*fdr.Report, d.PerLine)
	for n, lines := range polls.hotLines() {
		view, lie := polls.of(n, lines), (*fdr.Report)(nil)
		for seat, id := range d.epoch.Committees[n].Members {
			if !d.liars.Has(id) {
				reports[seat] = view.honest(id)
				continue
			}
			if lie == nil {
				lie = gang.Play(view.at(window), id).Report
			}
			reports[seat] = lie
		}
		for _, c := range d.rule.Merge(len(lines), reports).Candidates {
			candidates = append(candidates, fdr.Candidate{Line: lines[c.Line], E: c.E})
		}
	}
	// A minority cannot give sight to a line without samples.
	record := &wire.Record{Summary: wire.Summary{Window: window, Status: wire.Published}, Blind: d.story.dark(window)}
	candidates = slices.DeleteFunc(candidates, func(c fdr.Candidate) bool {
		_, dark := slices.BinarySearch(record.Blind, c.Line)
		return dark
	})
	for _, c := range d.rule.Rank(candidates) {
		record.Alerts = append(record.Alerts, wire.Alert{Line: c.Line, E: wire.StrengthOf(c.E.Float())})
	}
	return record
}
