package main

import (
	"fmt"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
)

const (
	labRegions = 25
	labPerLine = 21
)

// regions compares how far a large region's spread of seats may give way to its load, and checks the plan against real deals.
func (l *lab) regions() error {
	inventory, collectors, err := placement.SyntheticRegions(l.lines, l.collectors, labRegions)
	if err != nil {
		return err
	}
	alone := slices.Clone(collectors)
	for id := range alone {
		alone[id].Reaches = ""
	}
	fmt.Fprintln(l.out, "rule\tcommittees\tspares\tmost lines a collector\tmost seats from one region\tmost lines blind if a region is lost\tliars for even odds, by choice")
	for _, rule := range []struct {
		name       string
		collectors []placement.Collector
		tolerable  int
	}{
		{"always even", collectors, math.MaxInt}, {"up to twice the mean load (shipped)", collectors, 0},
		{"up to 1.2 times the mean load", collectors, 12 * l.lines * labPerLine / l.collectors / 10}, {"every collector sits", collectors, 1},
		{"no region reaches another", alone, 0},
	} {
		fleet := placement.FleetOf(rule.collectors, inventory)
		fleet.Tolerable = rule.tolerable
		if err := l.describeRule(rule.name, fleet); err != nil {
			return err
		}
	}
	return l.realDeals(inventory, collectors)
}

func (l *lab) describeRule(name string, fleet placement.Fleet) error {
	size, err := fleet.Size(labPerLine, placement.DefaultCompromised)
	if err != nil {
		return err
	}
	exposure, err := fleet.Exposure(labPerLine, placement.DefaultCompromised)
	spread, blind := 0, 0
	for _, region := range exposure.Regions {
		lost := 0
		for _, lines := range region.BlindIfLost {
			lost += lines
		}
		spread, blind = max(spread, region.Spread), max(blind, lost)
	}
	fmt.Fprintf(l.out, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", name, size.Committees, size.Spares, size.Load, spread, blind, exposure.ByChoice)
	return err
}

// realDeals takes a tenth of each region at random, and then also the whole of one, against a few real deals.
func (l *lab) realDeals(inventory *topology.Inventory, collectors []placement.Collector) error {
	const deals, whole = 10, "region-12"
	fleet, byRegion := placement.FleetOf(collectors, inventory), map[string][]int{}
	for id, c := range collectors {
		byRegion[c.Region] = append(byRegion[c.Region], id)
	}
	fmt.Fprintf(l.out, "\nper line\ttakeovers\tany committee captured\tplanned\twith all of %s\tplanned\n", whole)
	for _, k := range []int{11, 15, labPerLine} {
		var captured [2]int
		for range deals {
			epoch, err := l.deal(placement.NewEpoch, inventory, collectors, k)
			if err != nil {
				return err
			}
			for range 20 * l.draws {
				lies := make([]bool, len(collectors))
				for region := range labRegions {
					ids := byRegion[fmt.Sprint("region-", region)]
					for _, at := range l.random.Perm(len(ids))[:(len(ids)+9)/10] {
						lies[ids[at]] = true
					}
				}
				captured[0] += anyCaptured(epoch, lies)
				for _, id := range byRegion[whole] {
					lies[id] = true
				}
				captured[1] += anyCaptured(epoch, lies)
			}
		}
		size, _ := fleet.Size(k, placement.DefaultCompromised) // It has just been dealt.
		exposure, _ := fleet.Exposure(k, placement.DefaultCompromised)
		planned := exposure.Regions[slices.IndexFunc(exposure.Regions, func(r placement.RegionPlan) bool { return r.Region == whole })]
		all := float64(deals * 20 * l.draws)
		fmt.Fprintf(l.out, "%d\t%.0f\t%.3g%%\t%.3g%%\t%.3g%%\t%.3g%%\n", k, all, 100*float64(captured[0])/all, 100*size.Capture, 100*float64(captured[1])/all, 100*planned.CaptureIfLying)
	}
	return nil
}

func anyCaptured(epoch *placement.Epoch, lies []bool) int {
	for _, committee := range epoch.Committees {
		if liarsAmong(committee.Members, lies) >= placement.Majority(epoch.Rule.PerLine) {
			return 1
		}
	}
	return 0
}

type dealer func(*topology.Inventory, []placement.Collector, fdr.Params, placement.Key) (*placement.Epoch, error)

func (l *lab) deal(with dealer, inventory *topology.Inventory, collectors []placement.Collector, k int) (*placement.Epoch, error) {
	rule, err := fdr.DefaultParams(inventory.Count(), k, placement.DefaultAlpha)
	if err != nil {
		return nil, err
	}
	return with(inventory, collectors, rule, l.key())
}

// nodes sets what whole nodes gain beside what one captured or lost committee then costs.
func (l *lab) nodes() error {
	inventory := topology.SyntheticInventory(l.lines)
	fmt.Fprintln(l.out, "lines are dealt\tpollers a node\tat most\tlightest committee\theaviest\tnodes that it has lines of\tnodes that it has whole")
	for _, way := range []struct {
		name string
		with dealer
	}{{"one by one", placement.NewScatteredEpoch}, {"by node and port", placement.NewEpoch}} {
		epoch, err := l.deal(way.with, inventory, placement.SyntheticCollectors(l.collectors), labPerLine)
		if err != nil {
			return err
		}
		byLoad := func(a, b placement.Committee) int { return len(a.Lines) - len(b.Lines) }
		heaviest, held, whole := slices.MaxFunc(epoch.Committees, byLoad), map[topology.GroupID]int{}, 0
		for _, line := range heaviest.Lines {
			node, _ := inventory.Group(line, topology.Node)
			if held[node]++; held[node] == inventory.GroupSize(topology.Node, node) {
				whole++
			}
		}
		median, most := epoch.Pollers()
		fmt.Fprintf(l.out, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", way.name, median, most, len(slices.MinFunc(epoch.Committees, byLoad).Lines), len(heaviest.Lines), len(held), whole)
	}
	return nil
}
