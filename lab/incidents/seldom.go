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
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

type seldomCommand struct {
	Poll       []int64     `default:"3,12,30,90" help:"Moments between polls."`
	Lasts      []int64     `default:"1,6,20,120" help:"Moments for which a single fault lasts."`
	Moments    int64       `default:"1" help:"Moments in a window. With more than one, a fault can be shorter than a window."`
	Polls      int64       `default:"40" help:"Polls for which each case runs, at least."`
	Attack     liar.Attack `default:"mixed"`
	Committees int         `default:"50"`
}

// onset is the moment at which a single fault begins. The liars have lied from the start.
const onset = 2 * suspects.Span

// trouble is the truth at each moment.
type trouble struct {
	name   string
	faults func(moment int64) world.Faults
}

// Run plays each kind of trouble at each polling interval.
func (c *seldomCommand) Run(f *fleet) error {
	config := world.Default(f.Seed, f.Lines)
	config.Off = offShare
	w, err := world.New(config)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "poll\ttrouble\tliars named\thiders named\thonest\tas flooding\tas hiding")
	for _, every := range c.Poll {
		for _, t := range c.troubles(w, chance.Key(f.Seed)) {
			n := c.play(f, w, t, every)
			fmt.Fprintf(table, "%d\t%s\t%d/%d\t%d/%d\t%d\t%d\t%d\n", every, t.name,
				n.caught, n.liars, n.caughtHiders, n.hiders, n.honest, n.framed[suspects.Flooding], n.framed[suspects.Hiding])
		}
	}
	return table.Flush()
}

func (c *seldomCommand) troubles(w *world.World, key chance.Key) (all []trouble) {
	scatter := func(draw int64, share, shift float64) world.Faults {
		faults := w.Scatter(draw, int(share*float64(w.Config().Lines)), shift)
		return slices.DeleteFunc(faults, func(f world.Fault) bool { return w.Off(f.Line) })
	}
	during := func(name string, faults world.Faults, present func(moment int64) bool) {
		all = append(all, trouble{name, func(moment int64) world.Faults {
			if present(moment) {
				return faults
			}
			return nil
		}})
	}
	for _, fault := range []struct{ share, shift float64 }{{0.001, world.ClearShift}, {0.05, world.ClearShift}, {0.9, world.ClearShift}, {0.05, 5.3}} {
		for _, lasts := range c.Lasts {
			during(fmt.Sprintf("%g%% at %g sigmas for %d", 100*fault.share, fault.shift, lasts), scatter(0, fault.share, fault.shift),
				func(moment int64) bool { return moment >= onset && moment < onset+lasts })
		}
	}
	for _, duty := range []float64{0.2, 0.5, 0.8} {
		during(fmt.Sprintf("0.3%% flap, %g%% of the time", 100*duty), scatter(0, 0.003, world.ClearShift),
			func(moment int64) bool { return key.Named("flap").At(uint64(moment)).Uniform() < duty })
	}
	broken := scatter(1, 0.003, world.ClearShift)
	return append(all, trouble{"uneven, half for one moment", w.Faults}, trouble{"0.3% always broken", func(int64) world.Faults { return broken }})
}

type namings struct {
	liars, caught, hiders, caughtHiders, honest int
	framed                                      map[suspects.Behaviour]int
}

func (c *seldomCommand) play(f *fleet, w *world.World, t trouble, every int64) namings {
	gang := liar.Gang{Attack: c.Attack, Seed: f.Seed}
	var committees []*pollers
	for _, committee := range f.epoch.Committees[:min(c.Committees, len(f.epoch.Committees))] {
		committees = append(committees, c.newPollers(f, committee, every))
	}
	for moment := range max(c.Polls*every, onset+slices.Max(c.Lasts)+2*suspects.Span*c.Moments) {
		truth := w.WindowWith(moment, f.rule.Cut(), t.faults(moment))
		var polling sync.WaitGroup
		for _, p := range committees {
			polling.Go(func() {
				view := truth.Committee(p.Lines)
				if p.poll(view); (moment+1)%c.Moments == 0 {
					p.report(moment/c.Moments, view, gang)
				}
			})
		}
		polling.Wait()
	}
	n := namings{framed: map[suspects.Behaviour]int{}}
	for _, p := range committees {
		for _, id := range p.Members {
			n.count(f.liars.Has(id), gang.Role(id), p.named[strconv.Itoa(int(id))])
		}
	}
	return n
}

func (n *namings) count(lies bool, role liar.Attack, named suspects.Behaviour) {
	if !lies {
		n.honest++
		n.framed[named]++
		return
	}
	caught := min(1, len(named))
	if n.liars, n.caught = n.liars+1, n.caught+caught; role == liar.Hide {
		n.hiders, n.caughtHiders = n.hiders+1, n.caughtHiders+caught
	}
}

// pollers is a committee whose honest collectors each poll all their lines at a moment of their own.
type pollers struct {
	*fleet
	placement.Committee
	every            int64
	last, says, next []*fdr.Report // by seat: the last poll, the coming report, and those after it
	scorer           scorer
	named            map[string]suspects.Behaviour // what each collector was ever named for
}

func (c *seldomCommand) newPollers(f *fleet, committee placement.Committee, every int64) *pollers {
	empty := func() []*fdr.Report { return slices.Repeat([]*fdr.Report{{}}, len(committee.Members)) }
	return &pollers{
		fleet: f, Committee: committee, every: every, last: empty(), says: empty(), next: empty(),
		scorer: f.Rival.scorer(f.liars, committee, int((every+c.Moments-1)/c.Moments)), named: map[string]suspects.Behaviour{},
	}
}

func (p *pollers) poll(view *world.Committee) {
	for seat, id := range p.Members {
		if phase := chance.Key(p.Seed).Named("phase").At(uint64(id)).Below(int(p.every)); view.Window.Number%p.every == int64(phase) {
			p.says[seat] = view.Honest(id)
			p.next[seat], p.last[seat] = repeat(p.says[seat], p.last[seat], p.rule.Cut()), p.says[seat]
		}
	}
}

func (p *pollers) report(window int64, view *world.Committee, gang liar.Gang) {
	for seat, id := range p.Members {
		if p.liars.Has(id) {
			p.says[seat] = gang.Play(view, id).Report
		}
	}
	p.scorer.Observe(window, len(p.Lines), p.says, p.rule)
	for _, finding := range p.scorer.Opinion().Findings {
		p.named[finding.Collector] = finding.Behaviour
	}
	copy(p.says, p.next)
}
