package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/support/must"
)

// nightCommand plays a night with no fault, from 21:00 to 09:00, so every page is false.
type nightCommand struct {
	Off    []float64 `default:"0.02,0.1" help:"Share of the median port's modems that are off at night."`
	Spread []float64 `default:"1,1.5,2,3" help:"Factor by which those odds differ between ports, at one standard deviation. Half of the variance is between nodes."`
	Blind  bool      `help:"A modem that is off has no data, and does not alert."`
}

func (c *nightCommand) Run(f *fleet) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "off\tspread\tpages for ports\tfor nodes\twider")
	for _, off := range c.Off {
		for _, spread := range c.Spread {
			pages := c.play(f, drawNight(f, off, spread))
			fmt.Fprintf(table, "%g\t%g\t%d\t%d\t%d\n", off, spread,
				pages[incident.LevelPort], pages[incident.LevelNode], pages[incident.LevelRegion]+pages[incident.LevelNetwork])
		}
	}
	return table.Flush()
}

// sleeper is a modem that goes off between 22:00 and 01:00, and on between 06:00 and 08:00.
type sleeper struct {
	line        uint32
	from, until int64
}

func drawNight(f *fleet, off, spread float64) (sleepers []sleeper) {
	random := rand.New(rand.NewPCG(f.Seed, 0))
	habit := func() float64 { return math.Pow(spread, random.NormFloat64()/math.Sqrt2) }
	var node, odds float64
	for line := range uint32(f.Lines) {
		if line%world.NodeLines == 0 {
			node = habit()
		}
		if line%world.PortLines == 0 {
			odds = off / (1 - off) * node * habit()
		}
		if random.Float64() < odds/(1+odds) {
			sleepers = append(sleepers, sleeper{line, windowsPerHour + random.Int64N(3*windowsPerHour), 9*windowsPerHour + random.Int64N(2*windowsPerHour)})
		}
	}
	return sleepers
}

func (c *nightCommand) play(f *fleet, sleepers []sleeper) map[incident.Level]int {
	tracker, paging, pages := incident.NewTracker(incident.DefaultPolicy(), schedule), pager{}, map[incident.Level]int{}
	for window := int64(1); window < 12*windowsPerHour; window++ {
		record := &wire.Record{Summary: wire.Summary{Window: window, Status: wire.Published}}
		for _, s := range sleepers {
			switch {
			case window < s.from || window >= s.until:
			case c.Blind:
				record.Blind = append(record.Blind, s.line)
			default:
				record.Alerts = append(record.Alerts, wire.Alert{Line: s.line, E: math.MaxUint8})
			}
		}
		for _, change := range must.Get(tracker.Step(incident.Window{Record: record}, f.epoch)) {
			if paging.pages(change) {
				pages[change.Incident.Scope.Level]++
			}
		}
	}
	return pages
}
