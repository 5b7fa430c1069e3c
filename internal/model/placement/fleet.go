package placement

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// Fleet is what sizing needs to know. It does not depend on the key.
type Fleet struct {
	// Tolerable is the most lines that a collector gets for the sake of an even spread of seats.
	// Zero means the default. lab/placement compares others.
	Tolerable int

	demands []demand // by name
	groups  []group
}

// A demand is the lines of one region.
type demand struct {
	region string
	lines  int
	// parts is how many committees the lines can be shared among, if ports stay whole.
	parts int
}

// A group is hosts that are alike: they have one vantage, and as many collectors.
type group struct {
	Vantage
	size, count int
	hosts       [][]uint32 // the ids on each host, if the fleet was made from a list
}

// EvenFleet spreads collectors as evenly as possible over hosts. They have no regions.
func EvenFleet(collectors, hosts, lines int) Fleet {
	f := Fleet{demands: []demand{{lines: lines, parts: lines}}}
	for _, g := range []group{{size: collectors/hosts + 1, count: collectors % hosts}, {size: collectors / hosts, count: hosts - collectors%hosts}} {
		if g.size*g.count > 0 {
			f.groups = append(f.groups, g)
		}
	}
	return f
}

// FleetOf describes the collectors that are not retired, and the lines that they are to test.
func FleetOf(collectors []Collector, inventory *topology.Inventory) Fleet {
	f := Fleet{groups: groupsOf(collectors, func(id uint32) bool { return !collectors[id].Retired })}
	f.demands = demands(inventory, f.Regional(), true)
	return f
}

// FleetFor is FleetOf for so many lines that have no region, node or port.
func FleetFor(collectors []Collector, lines int) Fleet {
	return Fleet{
		groups:  groupsOf(collectors, func(id uint32) bool { return !collectors[id].Retired }),
		demands: []demand{{lines: lines, parts: lines}},
	}
}

// Fleet describes the collectors that are to stay, and the lines.
func (e *Epoch) Fleet() Fleet { return e.fleetOf(func(uint32) bool { return true }) }

func (e *Epoch) fleetOf(counts func(id uint32) bool) Fleet {
	stays := func(id uint32) bool { return !e.Collectors[id].Retired && !e.Collectors[id].Leaving && counts(id) }
	return Fleet{groups: groupsOf(e.Collectors, stays), demands: demands(e.Inventory, e.Regional(), e.Whole)}
}

// groupsOf returns the groups of some collectors, by vantage and then the largest hosts first.
func groupsOf(collectors []Collector, counts func(id uint32) bool) (groups []group) {
	var hosts [][]uint32
	indexOf := map[string]int{}
	for id := range uint32(len(collectors)) {
		if !counts(id) {
			continue
		}
		machine := collectors[id].machine()
		h, known := indexOf[machine]
		if !known {
			h, indexOf[machine], hosts = len(hosts), len(hosts), append(hosts, nil)
		}
		hosts[h] = append(hosts[h], id)
	}
	order := func(a, b []uint32) int {
		v, w := &collectors[a[0]], &collectors[b[0]]
		return cmp.Or(cmp.Compare(v.Region, w.Region), cmp.Compare(v.Reaches, w.Reaches), len(b)-len(a))
	}
	slices.SortStableFunc(hosts, order)
	for alike := range runs(hosts, func(a, b []uint32) bool { return order(a, b) == 0 }) {
		groups = append(groups, group{Vantage: collectors[alike[0][0]].Vantage, size: len(alike[0]), count: len(alike), hosts: alike})
	}
	return groups
}

// demands sums the lines by region, or all as one unless regions bind.
func demands(v *topology.Inventory, regional, whole bool) (demands []demand) {
	indexOf := map[string]int{}
	for id := range uint32(v.PlaceCount()) {
		size := v.PlaceSize(id)
		if size == 0 {
			continue
		}
		region := served(v, id, regional)
		at, known := indexOf[region]
		if !known {
			at, indexOf[region], demands = len(demands), len(demands), append(demands, demand{region: region})
		}
		if demands[at].lines += size; whole && indivisible(v, id) {
			size = 1
		}
		demands[at].parts += size
	}
	slices.SortFunc(demands, func(a, b demand) int { return cmp.Compare(a.region, b.region) })
	return demands
}

// served returns the region whose committees test the lines of a place.
func served(v *topology.Inventory, place uint32, regional bool) string {
	if !regional {
		return ""
	}
	return v.PlaceAt(place).Region
}

// Regional reports whether some collector has a region.
func (f Fleet) Regional() bool {
	return slices.ContainsFunc(f.groups, func(g group) bool { return g.Region != "" })
}

// Lines returns the number of lines.
func (f Fleet) Lines() int { return sum(f.demands, func(d demand) int { return d.lines }) }

// Collectors returns the size of the fleet.
func (f Fleet) Collectors() int { return sum(f.groups, func(g group) int { return g.size * g.count }) }

// Hosts returns the number of hosts.
func (f Fleet) Hosts() int { return sum(f.groups, func(g group) int { return g.count }) }

// hostsBy returns the number of collectors on each host of each region, the largest first.
func (f Fleet) hostsBy() map[string][]int {
	hosts := map[string][]int{}
	for _, g := range f.groups {
		hosts[g.Region] = append(hosts[g.Region], slices.Repeat([]int{g.size}, g.count)...)
	}
	for _, sizes := range hosts {
		slices.Sort(sizes)
		slices.Reverse(sizes)
	}
	return hosts
}
