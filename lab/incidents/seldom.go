package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/suspect"
)

type seldomCommand struct {
	Poll       []int64 `default:"6,12,30" help:"Windows between polls."`
	Lasts      int64   `default:"90" help:"Windows for which the fault lasts."`
	Committees int     `default:"50"`
}

// onset is the window in which the fault begins. The liars have lied since window 0.
const onset = 2 * suspect.Span

// Run plays one large fault for each case, among liars of every kind.
func (c *seldomCommand) Run(f *fleet) error {
	config := world.Default(f.Seed, f.Lines)
	config.Off = offShare
	w, err := world.New(config)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "poll\tfaulty\tsigmas\tliars named\thonest\tas flooding\tas hiding")
	for _, fault := range []struct{ share, shift float64 }{{0.001, world.ClearShift}, {0.05, world.ClearShift}, {0.9, world.ClearShift}, {0.05, 5.3}} {
		truths, faults := make([]*world.Window, onset+c.Lasts+2*suspect.Span), w.Scatter(0, int(fault.share*float64(f.Lines)), fault.shift)
		faults = slices.DeleteFunc(faults, func(f world.Fault) bool { return w.Off(f.Line) })
		for window := range int64(len(truths)) {
			var present world.Faults
			if window >= onset && window < onset+c.Lasts {
				present = faults
			}
			truths[window] = w.WindowWith(window, f.rule.Cut(), present)
		}
		for _, every := range c.Poll {
			n := c.count(f, truths, every)
			fmt.Fprintf(table, "%d\t%g%%\t%g\t%d/%d\t%d\t%d\t%d\n", every, 100*fault.share, fault.shift,
				n.caught, n.liars, n.honest, n.framed[suspect.Flooding], n.framed[suspect.Hiding])
		}
	}
	return table.Flush()
}

type namings struct {
	liars, caught, honest int
	framed                map[suspect.Behaviour]int
}

func (c *seldomCommand) count(f *fleet, truths []*world.Window, every int64) namings {
	n := namings{framed: map[suspect.Behaviour]int{}}
	for _, committee := range f.epoch.Committees[:min(c.Committees, len(f.epoch.Committees))] {
		named := pollSeldom(f, committee, truths, every)
		for _, id := range committee.Members {
			behaviour, is := named[strconv.Itoa(int(id))]
			if !f.liars.Has(id) {
				n.honest++
				n.framed[behaviour]++
			} else if n.liars++; is {
				n.caught++
			}
		}
	}
	return n
}

// pollSeldom returns what each collector of a committee was ever named for.
func pollSeldom(f *fleet, committee placement.Committee, truths []*world.Window, every int64) map[string]suspect.Behaviour {
	scorer, named := newScorer(0, committee), map[string]suspect.Behaviour{}
	last := slices.Repeat([]*evidence.Report{{}}, len(committee.Members))
	standing := slices.Clone(last)
	for _, truth := range truths {
		view, reports := truth.Committee(committee.Lines), slices.Clone(standing)
		for seat, id := range committee.Members {
			phase := chance.Key(f.Seed).Named("phase").At(uint64(id)).Below(int(every))
			if f.liars.Has(id) {
				reports[seat] = liar.Gang{Attack: liar.Mixed, Seed: f.Seed}.Play(view, id).Report
			} else if truth.Number%every == int64(phase) {
				reports[seat] = view.Honest(id)
				standing[seat], last[seat] = repeat(reports[seat], last[seat], f.rule.Cut()), reports[seat]
			}
		}
		scorer.Observe(truth.Number, len(committee.Lines), reports, f.rule)
		for _, finding := range scorer.Opinion().Findings {
			named[finding.Collector] = finding.Behaviour
		}
	}
	return named
}
