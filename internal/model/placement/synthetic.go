package placement

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// DefaultAlpha is the false discovery rate that a cluster promises by default.
const DefaultAlpha = 0.05

// SyntheticCollectors returns collector-0, collector-1 and so on, each on a
// machine of its own.
func SyntheticCollectors(count int) []Collector {
	collectors := make([]Collector, count)
	for id := range collectors {
		collectors[id].Name = "collector-" + strconv.Itoa(id)
	}
	return collectors
}

// Synthetic returns epoch 1 of a synthetic fleet under the default rule. Its lines are scattered.
func Synthetic(lines, collectors, perLine int, key Key) (*Epoch, error) {
	rule, err := fdr.DefaultParams(lines, perLine, DefaultAlpha)
	if err != nil {
		return nil, err
	}
	return NewScatteredEpoch(topology.SyntheticInventory(lines), SyntheticCollectors(collectors), rule, key)
}

// SyntheticRegions returns the lines of [SyntheticInventory] and the collectors of [SyntheticCollectors] in very uneven
// regions: the nth has 1/n as many of each as the first. They form a ring, and a collector reaches both neighbours.
// A region is a stretch of whole nodes, or of whole ports if nodes are too few. With 0 regions, collectors have none.
func SyntheticRegions(lines, collectors, regions int) (*topology.Inventory, []Collector, error) {
	ports, fleet := divideUp(lines, topology.LinesPerPort), SyntheticCollectors(collectors)
	if regions == 0 {
		return topology.SyntheticInventory(lines), fleet, nil
	}
	if most := min(ports, collectors); regions < 0 || regions > most {
		return nil, nil, fmt.Errorf("%d lines and %d collectors allow from 0 to %d regions", lines, collectors, most)
	}
	name := func(region int) string { return "region-" + strconv.Itoa((region+regions)%regions) }
	unit := topology.PortsPerNode
	if ports < regions*topology.PortsPerNode {
		unit = 1
	}
	of := unevenRegions(divideUp(ports, unit), regions)
	v := topology.SyntheticInRegions(lines, func(port int) int { return of[port/unit] })
	for id, region := range unevenRegions(collectors, regions) {
		fleet[id].Vantage, _ = NewVantage(name(region), []string{name(region - 1), name(region + 1)}) // The names are sound.
	}
	return v, fleet, nil
}

// unevenRegions returns the region of each of so many things. Each region has at least one.
func unevenRegions(count, regions int) (of []int) {
	var all, passed float64
	for region := range regions {
		all += 1 / float64(region+1)
	}
	for region := range regions {
		passed += 1 / float64(region+1)
		end := region + 1 + int(math.Round(float64(count-regions)*passed/all))
		of = append(of, slices.Repeat([]int{region}, end-len(of))...)
	}
	return of
}
