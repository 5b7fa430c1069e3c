package main

import (
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A layout is a list of groups of collectors, which share the lines evenly.
type layout struct {
	name   string
	groups [][]uint32
	quorum int // the reports that an alert needs
	lines  int
}

// damage is how many lines liars can make alert, and how many they can hide.
type damage struct{ flooded, hidden float64 }

func (y layout) damage(lies []bool) (d damage) {
	each := float64(y.lines) / float64(len(y.groups))
	for _, group := range y.groups {
		liars := liarsAmong(group, lies)
		if liars >= y.quorum {
			d.flooded += each
		}
		if len(group)-liars < y.quorum {
			d.hidden += each
		}
	}
	return d
}

// eachLine draws every line's collectors on its own.
func (l *lab) eachLine(k int) [][]uint32 {
	groups, seats := make([][]uint32, l.lines), make([]uint32, l.lines*k)
	for line := range groups {
		group := seats[line*k : line*k]
		for len(group) < k {
			if id := l.random.Uint32N(uint32(l.collectors)); !slices.Contains(group, id) {
				group = append(group, id)
			}
		}
		groups[line] = group
	}
	return groups
}

// committees deals the fleet as init does, times times over.
func (l *lab) committees(fleet []placement.Collector, k, times int) (groups [][]uint32, err error) {
	lines := topology.NewBuilder(nil) // With no ports, so that few lines fill every committee.
	for _, c := range fleet {
		if _, err := lines.Add(c.Name, topology.Place{}); err != nil {
			return nil, err
		}
	}
	inventory := lines.Build()
	rule, err := fdr.DefaultParams(len(fleet), k, placement.DefaultAlpha)
	for ; err == nil && times > 0; times-- {
		var epoch *placement.Epoch
		if epoch, err = placement.NewEpoch(inventory, fleet, rule, l.key()); err == nil {
			for _, committee := range epoch.Committees {
				groups = append(groups, committee.Members)
			}
		}
	}
	return groups, err
}

func (l *lab) layouts() error {
	layouts := []layout{{"each line on its own, 5", l.eachLine(5), 3, l.lines}, {"each line on its own, 21", l.eachLine(21), 11, l.lines}}
	for _, c := range []struct {
		name             string
		k, times, quorum int
	}{
		{"committees of 13", 13, 1, 7}, {"committees of 13, quorum 9", 13, 1, 9},
		{"committees of 21", 21, 1, 11}, {"4 committees of 21 a collector", 21, 4, 11},
	} {
		groups, err := l.committees(placement.SyntheticCollectors(l.collectors), c.k, c.times)
		if err != nil {
			return err
		}
		layouts = append(layouts, layout{c.name, groups, c.quorum, l.lines})
	}
	fmt.Fprintln(l.out, "layout\ttakeover\tdraws\tany line floodable\tlines floodable\tlines hideable")
	for _, y := range layouts {
		draws := max(l.draws, min(200*l.draws, l.draws*l.lines/len(y.groups)))
		for _, share := range []float64{0.1, 0.2, 0.3} {
			l.row(y, fmt.Sprintf("%.0f%% at random", 100*share), draws, func() []bool { return l.takeOver(l.collectors, share) })
		}
		for _, budget := range []int{11, l.collectors / 10} {
			l.row(y, fmt.Sprintf("%d, knowing the table", budget), 1, func() []bool { return y.target(l.collectors, budget) })
		}
	}
	return l.hosts()
}

func (l *lab) row(y layout, takeover string, draws int, take func() []bool) {
	var sum damage
	broken := 0
	for range draws {
		d := y.damage(take())
		if d.flooded > 0 {
			broken++
		}
		sum.flooded, sum.hidden = sum.flooded+d.flooded, sum.hidden+d.hidden
	}
	n := float64(draws)
	fmt.Fprintf(l.out, "%s\t%s\t%d\t%.3g%%\t%.1f\t%.1f\n", y.name, takeover, draws, 100*float64(broken)/n, sum.flooded/n, sum.hidden/n)
}

// target is greedy: it always completes the group that is cheapest to flood.
func (y layout) target(collectors, budget int) []bool {
	sitsOn := make([][]int32, collectors)
	for g, group := range y.groups {
		for _, id := range group {
			sitsOn[id] = append(sitsOn[id], int32(g))
		}
	}
	lies, held := make([]bool, collectors), make([]int, len(y.groups))
	for ; budget > 0; budget-- {
		best := -1
		for g, count := range held {
			if count < y.quorum && (best < 0 || count > held[best]) {
				best = g
			}
		}
		id := y.groups[best][slices.IndexFunc(y.groups[best], func(id uint32) bool { return !lies[id] })]
		lies[id] = true
		for _, g := range sitsOn[id] {
			held[g]++
		}
	}
	return lies
}

// hosts takes the largest tenth of uneven hosts, against a fresh deal each
// time, and sets what happens beside what sizing predicts.
func (l *lab) hosts() error {
	var fleet []placement.Collector
	var lies []bool
	for host := 0; len(fleet) < l.collectors; host++ {
		size := 11
		if host%10 == 0 {
			size = 21
		}
		for range size {
			fleet = append(fleet, placement.Collector{Name: fmt.Sprint(len(fleet)), Host: fmt.Sprint(host)})
			lies = append(lies, size > 11)
		}
	}
	sizes := placement.FleetFor(fleet, l.lines)
	safe, err := sizes.SafeSize(0.1)
	if err != nil {
		return err
	}
	fmt.Fprintln(l.out, "\nhosts of 11, and a tenth of 21, which are taken\tdraws\tany committee captured\tpredicted")
	for _, k := range []int{21, safe.PerLine} {
		captured, draws := 0, 50*l.draws
		for range draws {
			groups, err := l.committees(fleet, k, 1)
			if err != nil {
				return err
			}
			if (layout{groups: groups, quorum: placement.Majority(k), lines: l.lines}).damage(lies).flooded > 0 {
				captured++
			}
		}
		size, err := sizes.Size(k, 0.1)
		if err != nil {
			return err
		}
		fmt.Fprintf(l.out, "committees of %d\t%d\t%.3g%%\t%.3g%%\n", k, draws, 100*float64(captured)/float64(draws), 100*size.Capture)
	}
	return nil
}
