package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

type suspectsCommand struct {
	Watch      int `default:"10000" help:"Windows for which honest collectors are watched."`
	Committees int `default:"20" help:"Committees in each framing trial."`
}

// trial is a gang and the honest collectors around it.
type trial struct {
	*fleet
	name       string
	world      *world.World
	faults     func(window int64) world.Faults
	liars      liar.Set
	attack     liar.Attack // or frame, or sly
	committees int
	windows    int
}

const (
	frame   liar.Attack = "frame"
	sly     liar.Attack = "hide faults only" // and report the chance outliers, as an honest collector would
	lateGap             = 0.1                // of honest reports miss their window
)

func (c *suspectsCommand) Run(f *fleet) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\ntrial\trho\tcommittees\twindows\tliars named within 30\thonest named")
	for _, rho := range []float64{0, 0.9} {
		config := world.Default(f.Seed, f.Lines)
		config.Rho, config.Off = rho, offShare
		w, err := world.New(config)
		if err != nil {
			return err
		}
		for _, t := range c.trials(f, w) {
			named, liars, framed := t.run()
			fmt.Fprintf(table, "%s\t%g\t%d\t%d\t%d/%d\t%d\n", t.name, rho, t.committees, t.windows, named, liars, framed)
		}
	}
	return table.Flush()
}

func (c *suspectsCommand) trials(f *fleet, w *world.World) (trials []trial) {
	all := len(f.epoch.Committees)
	for _, attack := range []liar.Attack{liar.Flood, liar.Hide, sly, liar.Withhold, liar.Invert, liar.Creep, liar.Sleeper} {
		trials = append(trials, trial{f, string(attack), w, w.Faults, f.liars, attack, all, suspects.Span})
	}
	trials = append(trials, trial{f, "mixed", w, w.Faults, f.liars, liar.Mixed, all, c.Watch})

	var members [][]uint32
	for _, committee := range f.epoch.Committees {
		members = append(members, committee.Members)
	}
	minority := liar.Minority(f.Seed, f.Collectors, members)
	// Honest collectors disagree most about faults of about 5 sigmas.
	for _, perCommittee := range []int{3, 12, 100} {
		weak := w.Scatter(0, perCommittee*all, 5.3)
		name := fmt.Sprintf("frame, %d weak faults a committee", perCommittee)
		trials = append(trials, trial{f, name, w, func(int64) world.Faults { return weak }, minority, frame, min(all, c.Committees), c.Watch})
	}
	return trials
}

func (t *trial) run() (named, liars, framed int) {
	scorers := make([]scorer, t.committees)
	for n, committee := range t.epoch.Committees[:t.committees] {
		for _, id := range committee.Members {
			if t.liars.Has(id) {
				liars++
			}
		}
		scorers[n] = t.Rival.scorer(t.liars, committee, 1)
	}
	var first sync.Map // the window in which each collector was first named
	for window := range int64(t.windows) {
		truth := t.world.WindowWith(window, t.rule.Cut(), t.faults(window))
		var scoring sync.WaitGroup
		for n, scorer := range scorers {
			scoring.Go(func() {
				committee := t.epoch.Committees[n]
				scorer.Observe(window, len(committee.Lines), t.play(truth.Committee(committee.Lines), committee.Members), t.rule)
				for _, finding := range scorer.Opinion().Findings {
					first.LoadOrStore(finding.Collector, window)
				}
			})
		}
		scoring.Wait()
	}
	for name, window := range first.Range {
		if id, _ := strconv.Atoi(name.(string)); !t.liars.Has(uint32(id)) {
			framed++
		} else if window.(int64) < suspects.Span {
			named++
		}
	}
	return named, liars, framed
}

func (t *trial) play(view *world.Committee, members []uint32) []*fdr.Report {
	reports := make([]*fdr.Report, len(members))
	var honest []*fdr.Report
	for seat, id := range members {
		if !t.liars.Has(id) {
			honest = append(honest, view.Honest(id))
			late := chance.Key(t.Seed).At(uint64(view.Window.Number)).At(uint64(id)).Uniform() < lateGap
			if !late || t.attack == frame { // Framing needs every honest report, to have a majority.
				reports[seat] = honest[len(honest)-1]
			}
		}
	}
	var framing *fdr.Report
	if t.attack == frame {
		framing = frameFirst(honest)
	}
	for seat, id := range members {
		switch {
		case !t.liars.Has(id):
		case t.attack == frame:
			reports[seat] = framing
		case t.attack == sly:
			reports[seat] = hideFaults(view, id)
		default:
			reports[seat] = liar.Gang{Attack: t.attack, Seed: t.Seed}.Play(view, id).Report
		}
	}
	return reports
}

func hideFaults(view *world.Committee, collector uint32) *fdr.Report {
	truth := view.Honest(collector)
	lie := &fdr.Report{NoData: truth.NoData}
	for i, line := range truth.Lines {
		if _, faulty := slices.BinarySearch(view.Faulty, line); !faulty {
			lie.Lines, lie.P = append(lie.Lines, line), append(lie.P, truth.P[i])
		}
	}
	return lie
}

// frameFirst is the report of liars who see all honest ones, and contradict the
// first wherever another does: they back every line that it passed and a peer
// listed, and pass all that it listed.
func frameFirst(honest []*fdr.Report) *fdr.Report {
	lie := &fdr.Report{}
	for _, peer := range honest[1:] {
		lie.Lines = append(lie.Lines, peer.Lines...)
	}
	slices.Sort(lie.Lines)
	lie.Lines = slices.DeleteFunc(slices.Compact(lie.Lines), func(line uint32) bool {
		_, listed := slices.BinarySearch(honest[0].Lines, line)
		return listed
	})
	lie.P = slices.Repeat([]fdr.P{^fdr.P(0)}, len(lie.Lines))
	return lie
}
