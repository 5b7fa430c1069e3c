package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/support/must"
)

// nightCommand plays days with no fault, from 21:00, so every page is false. Then some ports die in one more night.
type nightCommand struct {
	Off     []float64 `default:"0.02,0.1" help:"Share of the median port's modems that are off at night."`
	Spread  []float64 `default:"1,1.5,2,3" help:"Factor by which those odds differ between ports, at one standard deviation. Half of the variance is between nodes."`
	Blind   bool      `help:"A modem that is off has no data, and does not alert."`
	Nights  int64     `default:"1" help:"Nights with no fault."`
	Verbose bool      `help:"List the pages."`
	Keeps   float64   `default:"1" help:"Share of the nights in which such a modem is off."`
}

func (c *nightCommand) Run(f *fleet) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "off\tspread\tpages for ports and nodes, by night\twider\tminutes to page for dying ports\tfor cut ports")
	for _, off := range c.Off {
		for _, spread := range c.Spread {
			n := nights{nightCommand: c, fleet: f, random: rand.New(rand.NewPCG(f.Seed, 0)), tracker: designs[0].start(), pager: pager{}}
			n.draw(off, spread)
			narrow, wide := make([]int, c.Nights), 0
			for night := range c.Nights {
				n.play(night, nil, func(_ int64, page incident.Change) {
					if page.Incident.Scope.Node != "" {
						narrow[night]++
					} else {
						wide++
					}
				})
			}
			waits := n.kill()
			fmt.Fprintf(table, "%g\t%g\t%v\t%d\t%v\t%v\n", off, spread, narrow, wide, waits[:len(waits)/2], waits[len(waits)/2:])
		}
	}
	return table.Flush()
}

type nights struct {
	*nightCommand
	*fleet
	tracker
	random   *rand.Rand
	pager    pager
	sleepers []uint32
}

// spell is when a line is down, in windows from 21:00.
type spell struct {
	line        uint32
	from, until int64
}

func (n *nights) draw(off, spread float64) {
	habit := func() float64 { return math.Pow(spread, n.random.NormFloat64()/math.Sqrt2) }
	var node, odds float64
	for line := range uint32(n.Lines) {
		if line%world.NodeLines == 0 {
			node = habit()
		}
		if line%world.PortLines == 0 {
			odds = off / (1 - off) * node * habit()
		}
		if n.random.Float64() < odds/(1+odds) {
			n.sleepers = append(n.sleepers, line)
		}
	}
}

// kill has ports fail from 02:00: five lose a line every 6 minutes, and five are cut. Of each five, the first three
// are among those with most modems off. It returns the minutes until a page that gained lines of each, or -1.
func (n *nights) kill() []int64 {
	off, ports := map[int]int{}, n.random.Perm(n.Lines/world.PortLines)
	for _, line := range n.sleepers {
		off[int(line)/world.PortLines]++
	}
	slices.SortStableFunc(ports[4:], func(a, b int) int { return off[b] - off[a] })
	ports = []int{ports[4], ports[6], ports[8], ports[0], ports[1], ports[5], ports[7], ports[9], ports[2], ports[3]}
	start := func(i int) int64 { return 5*windowsPerHour + 40*int64(i) }
	var dead []spell
	for i, port := range ports {
		for turn, line := range n.random.Perm(world.PortLines) {
			dead = append(dead, spell{uint32(port*world.PortLines + line), start(i) + int64(36*turn*(1-i/5)), math.MaxInt64})
		}
	}
	waits := slices.Repeat([]int64{-1}, len(ports))
	n.play(n.Nights, dead, func(window int64, page incident.Change) {
		for line := range page.Gained().All() {
			if i := slices.Index(ports, int(line)/world.PortLines); i >= 0 && waits[i] < 0 && window >= start(i) {
				waits[i] = (window - start(i)) * 60 / windowsPerHour
			}
		}
	})
	return waits
}

// play plays a day. Modems go off between 22:00 and 01:00, and on between 06:00 and 08:00.
func (n *nights) play(night int64, spells []spell, paged func(window int64, page incident.Change)) {
	for _, line := range n.sleepers {
		if n.random.Float64() < n.Keeps {
			spells = append(spells, spell{line, windowsPerHour + n.random.Int64N(3*windowsPerHour), 9*windowsPerHour + n.random.Int64N(2*windowsPerHour)})
		}
	}
	for window := range int64(24 * windowsPerHour) {
		down := lineset.NewBitmap(n.Lines)
		for _, s := range spells {
			if s.from <= window && window < s.until {
				down.Add(s.line)
			}
		}
		record := &wire.Record{Summary: wire.Summary{Window: night*24*windowsPerHour + window + 1, Status: wire.Published}}
		for _, line := range down.IDs() {
			if n.Blind {
				record.Blind = append(record.Blind, line)
			} else {
				record.Alerts = append(record.Alerts, wire.Alert{Line: line, E: math.MaxUint8})
			}
		}
		for _, change := range must.Get(n.Step(incident.Window{Record: record}, n.epoch)) {
			if n.pager.pages(change) {
				if n.Verbose {
					fmt.Println("night", night, "window", window, change.Events, change.Incident.Title())
				}
				paged(window, change)
			}
		}
	}
}
