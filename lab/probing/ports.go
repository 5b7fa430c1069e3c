package main

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
	"github.com/quorvet/quorvet/internal/collector/places"
)

// portWorld is a made-up access network that has ports and nodes.
type portWorld struct {
	Ports    int           `default:"3"`
	PerPort  int           `default:"48" help:"Lines on a port."`
	PerNode  int           `default:"1" help:"Ports on a node."`
	Seats    int           `default:"21"`
	Seed     uint64        `default:"1"`
	Shared   float64       `help:"The share of time that every port spends in bursts of loss. By default each has its own, up to 3%."`
	Partial  bool          `help:"Those bursts drop only some pings."`
	OffEvery time.Duration `default:"12h" help:"How often a household switches off, for an hour on average."`
	BadLines int           `help:"So many lines of every port lose 30% of their pings."`
}

func (w portWorld) network(seed uint64) []access.Line {
	lines := access.New(w.Ports*w.PerPort, access.Usual, seed)
	access.Wire(lines, w.PerPort, access.Habits{Shared: w.Shared, Partial: w.Partial, OffEvery: w.OffEvery}, seed)
	for i := range lines {
		if i%w.PerPort < w.BadLines {
			lines[i].Fault = access.Fault{Until: math.MaxInt64, Loss: 0.3}
		}
	}
	return lines
}

func (w portWorld) topology() committee.Topology {
	return committee.Topology{PerPort: w.PerPort, PerNode: w.PerNode}
}

const afterRepair = 2 * time.Minute

type ports struct {
	portWorld
	Loss      []float64     `default:"1,0.3,0.1,0.05,0.02" help:"What the first port loses, in each series of runs. With 0, all are healthy."`
	Runs      int           `default:"40"`
	Inventory int           `default:"2000000" help:"How many lines the rule allows for."`
	Warm      time.Duration `default:"3m"`
	Trains    bool          `help:"The members measure each modem first, which needs a warm-up of 15m."`
	Stated    bool          `help:"The inventory gives each modem's limit, so a port may be followed at full pace."`
	Lasts     time.Duration `default:"12m"`
	Liars     []string      `enum:"hide,frame,tip,timed" help:"What the largest minority does."`
	OwnPath   float64       `help:"What one honest member's own path loses, from the onset on."`
	Lines     bool          `help:"Test the lines too, which takes far longer."`
}

func (p *ports) Run() error {
	for _, loss := range p.Loss {
		tails := new(placeTails)
		outcomes := inParallel(p.Runs, func(i int) committee.PortOutcome {
			story := p.story(p.Seed+uint64(i), loss, tails)
			story.Through = (float64(i) + 0.5) / float64(p.Runs)
			return story.Run()
		})
		if p.print(loss, outcomes); loss == 0 {
			tails.print(p.Ports)
		}
	}
	return nil
}

func (p *ports) story(seed uint64, loss float64, tails *placeTails) committee.PortStory {
	config := committee.Config{
		Lines: p.network(seed), Seats: p.Seats, Inventory: p.Inventory, Seed: seed, Topology: p.topology(), PlacesOnly: !p.Lines, Measured: !p.Trains && !p.Stated,
		StateLimits: p.Stated,
		Liars:       liarsWho(p.Liars, p.Warm), OwnPath: committee.OwnPath{Members: 1, Loss: p.OwnPath, From: p.Warm}, OnFindings: tails.add,
	}
	return committee.PortStory{Config: config, Warm: p.Warm, Lasts: p.Lasts, After: afterRepair, Loss: loss}
}

func (p *ports) print(loss float64, outcomes []committee.PortOutcome) {
	var found, overhang []float64
	var sum committee.PortOutcome
	for _, o := range outcomes {
		found, overhang = append(found, o.Found), append(overhang, o.Overhang)
		sum.Lapses, sum.FalseAlerts, sum.Load = sum.Lapses+o.Lapses, sum.FalseAlerts+o.FalseAlerts, sum.Load+o.Load
		sum.FalsePages, sum.FalseTickets = sum.FalsePages+o.FalsePages, sum.FalseTickets+o.FalseTickets
	}
	if loss > 0 {
		fmt.Printf("%3.0f%% loss: found after %s, with %d lapses; ends %s after the repair; ", 100*loss, spreadOf(found, "s"), sum.Lapses, spreadOf(overhang, "s"))
	} else {
		fmt.Printf("%.0f port-hours: ", float64(p.Runs*p.Ports)*(p.Lasts+afterRepair).Hours())
	}
	fmt.Printf("false: %d pages, %d tickets, %d alerts; %.2f pings a second on a healthy line\n", sum.FalsePages, sum.FalseTickets, sum.FalseAlerts, sum.Load/float64(len(outcomes)))
}

// spreadOf sorts some values, and gives their median, p90 and most.
func spreadOf(values []float64, unit string) string {
	slices.Sort(values)
	n := len(values)
	return fmt.Sprintf("%.1f %s (p90 %.1f, most %.1f)", (values[(n-1)/2]+values[n/2])/2, unit, values[n*9/10], values[n-1])
}

// placeTails counts honest members' p-values, by decade.
type placeTails struct {
	sync.Mutex
	reports        int
	scatter, still [13]int
}

func (t *placeTails) add(findings []places.Finding) {
	t.Lock()
	defer t.Unlock()
	t.reports++
	for _, f := range findings {
		counts := &t.scatter
		if f.Dead {
			counts = &t.still
		}
		for decade := range counts {
			if f.P <= math.Pow10(-decade) {
				counts[decade]++
			}
		}
	}
}

func (t *placeTails) print(ports int) {
	fmt.Printf("of %d p-values, those at most 1e-4, 1e-5 ... 1e-12: loss %v, dead %v\n", t.reports*ports, t.scatter[4:], t.still[4:])
}

// inParallel returns the results of so many runs.
func inParallel[T any](runs int, run func(i int) T) []T {
	results := make([]T, runs)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range results {
		group.Go(func() error {
			results[i] = run(i)
			return nil
		})
	}
	_ = group.Wait() // None fails.
	return results
}
