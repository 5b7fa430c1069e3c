package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A layout says how many committees serve each region, and how many of their seats each
// group of collectors fills. It follows three wishes, in this order:
//
//  1. Every region has a committee.
//  2. A committee's seats are spread evenly over the regions whose collectors reach it, so
//     that its lines are still judged if one of those goes dark.
//  3. Collectors have as few lines as possible: the most loaded region gets the next committee.
//
// A large region beside small ones cannot have both 2 and 3. Its spread gives way, one seat
// at a time, for as long as its collectors would have more lines than is tolerable.
//
// Seats are a flow: from a region, through its share for each region that reaches it, to a
// group of hosts there. The arcs' capacities are the spread, one seat a host, and the group's size.
type layout struct {
	*network
	fleet   Fleet
	perLine int
	regions []*service
	supply  []int // by group, its arc to the sink
}

// A Quota is what a layout gives one region.
type Quota struct {
	Region     string `json:"region,omitempty"`
	Committees int    `json:"committees"`
	// Spread is the most seats of one of them that go to the collectors of one region. Collectors with no region are exempt.
	Spread int `json:"spread"`
}

// A service is a region's part of the network.
type service struct {
	Quota
	demand
	node   int
	shares []share
}

// A share is the seats that the collectors of one region hold in a service's committees.
type share struct {
	origin string
	arc    int
	links  []link
}

// A link is the part of a share that one group fills.
type link struct{ group, arc int }

const (
	// comfortable is a number of lines that any collector tests with ease.
	comfortable = 5000
	// overload is how many times the fleet's mean load is tolerable, if that is more than comfortable.
	overload = 2
)

// layOut plans committees of k. present has the committees that each region has now: they
// keep an advantage, so that a small drift of the loads moves none.
func (f Fleet) layOut(k int, present map[string]int) (*layout, error) {
	l := f.firstCommittees(k)
	if err := l.shortage(); err != nil {
		return nil, err
	}
	l.tighten()

	load := func(r *service) float64 {
		if r.Committees < present[r.region] {
			return (1 + slack) * float64(r.lines) / float64(r.Committees)
		}
		return float64(r.lines) / float64(r.Committees)
	}
	tolerable := float64(cmp.Or(f.Tolerable, max(comfortable, overload*f.Lines()*k/f.Collectors())))
	for growing := slices.Clone(l.regions); len(growing) > 0; {
		r := slices.MaxFunc(growing, func(a, b *service) int { return cmp.Compare(load(a), load(b)) })
		widest := r.Spread
		if load(r) > tolerable {
			widest = k
		}
		grown := false
		for spread := r.Spread; spread <= widest && r.Committees < r.parts && !grown; spread++ {
			grown = l.try(r, r.Committees+1, spread)
		}
		if !grown {
			growing = slices.DeleteFunc(growing, func(other *service) bool { return other == r })
		}
	}
	l.tighten()
	return l, nil
}

// firstCommittees gives each region one committee, filled as far as the fleet allows.
func (f Fleet) firstCommittees(k int) *layout {
	l := newLayout(f, k)
	for _, r := range l.regions {
		l.resize(r, 1, k)
		l.fill(r)
	}
	return l
}

func newLayout(f Fleet, k int) *layout {
	l := &layout{network: newNetwork(), fleet: f, perLine: k}
	nodes := make([]int, len(f.groups))
	for i, g := range f.groups {
		nodes[i] = l.addNode()
		l.supply = append(l.supply, l.addArc(nodes[i], sink, g.size*g.count))
	}
	for _, d := range f.demands {
		r := &service{Quota: Quota{Region: d.region}, demand: d, node: l.addNode()}
		for i, g := range f.groups {
			if !g.Covers(d.region) {
				continue
			}
			if len(r.shares) == 0 || r.shares[len(r.shares)-1].origin != g.Region {
				r.shares = append(r.shares, share{origin: g.Region, arc: l.addArc(r.node, l.addNode(), 0)})
			}
			s := &r.shares[len(r.shares)-1]
			s.links = append(s.links, link{group: i, arc: l.addArc(l.arcs[s.arc].to, nodes[i], 0)})
		}
		l.regions = append(l.regions, r)
	}
	return l
}

// resize sets the capacities of a service, and gives up the seats that exceed its spread.
func (l *layout) resize(r *service, committees, spread int) {
	r.Committees, r.Spread = committees, spread
	for _, s := range r.shares {
		if l.arcs[s.arc].capacity = committees * spread; s.origin == "" {
			l.arcs[s.arc].capacity = committees * l.perLine
		}
		for _, link := range s.links {
			l.arcs[link.arc].capacity = committees * l.fleet.groups[link.group].count
			for l.arcs[s.arc].flow > l.arcs[s.arc].capacity && l.arcs[link.arc].flow > 0 {
				l.carry(s.arc^1, link.arc^1, l.supply[link.group]^1)
			}
		}
	}
}

// vacant counts the seats of a service that nobody fills.
func (l *layout) vacant(r *service) int {
	return r.Committees*l.perLine - sum(r.shares, func(s share) int { return l.arcs[s.arc].flow })
}

// fill fills as many of a service's seats as it can, and reports whether that was all.
func (l *layout) fill(r *service) bool {
	for range l.vacant(r) {
		if !l.seatIdle(r) && !l.push(r.node) {
			return false
		}
	}
	return true
}

// seatIdle seats a collector that nobody else needs. It takes the smallest share, and in that the
// group of which least is used, so that no size of host is likelier to sit than sizing assumes.
func (l *layout) seatIdle(r *service) bool {
	var path []int
	var fewest int
	var least float64
	for _, s := range r.shares {
		for _, link := range s.links {
			supply := l.supply[link.group]
			if !l.free(s.arc) || !l.free(link.arc) || !l.free(supply) {
				continue
			}
			seats, used := l.arcs[s.arc].flow, float64(l.arcs[supply].flow)/float64(l.arcs[supply].capacity)
			if path == nil || seats < fewest || seats == fewest && used < least {
				path, fewest, least = append(path[:0], s.arc, link.arc, supply), seats, used
			}
		}
	}
	l.carry(path...)
	return path != nil
}

// try resizes a service if all its seats can then be filled.
func (l *layout) try(r *service, committees, spread int) bool {
	was := r.Quota
	l.keep()
	if l.resize(r, committees, spread); l.fill(r) {
		return true
	}
	l.undo()
	l.resize(r, was.Committees, was.Spread)
	return false
}

// tighten makes the spreads as even as the fleet allows, the worst first.
func (l *layout) tighten() {
	for spread := l.perLine; spread > 1; spread-- {
		for _, r := range l.regions {
			if r.Spread == spread && (spread-1)*len(r.shares) >= l.perLine {
				l.try(r, r.Committees, spread-1)
			}
		}
	}
}

// shortage names the regions that cannot have even one committee, and the cure.
func (l *layout) shortage() error {
	var complaints []string
	for _, r := range l.regions {
		if l.vacant(r) > 0 {
			complaints = append(complaints, l.complaint(r))
		}
	}
	const shown = 5
	switch more := len(complaints) - shown; {
	case len(complaints) == 0:
		return nil
	case !l.fleet.Regional():
		return l.fleet.tooFewHosts(l.perLine)
	case more > 0:
		complaints = append(complaints[:shown], fmt.Sprintf("%d more regions are short too", more))
	}
	return errors.New(strings.Join(complaints, "; "))
}

func (l *layout) complaint(r *service) string {
	missing := l.vacant(r)
	if r.region == "" {
		return fmt.Sprintf("%d lines have no region, and only collectors with none can test them: give those lines a region, or enrol %d more such collectors", r.lines, missing)
	}
	var rivals []string
	reached := l.search(r.node)
	for _, other := range l.regions {
		if reached[other.node] != unreached && other != r {
			rivals = append(rivals, strconv.Quote(other.region))
		}
	}
	left := fmt.Sprintf("there are %d", l.perLine-missing)
	if len(rivals) > 0 {
		left = fmt.Sprintf("%d are left once those of %s have theirs", l.perLine-missing, strings.Join(rivals[:min(len(rivals), 5)], ", "))
	}
	return fmt.Sprintf("region %q needs %d collectors that reach it, on different hosts, and %s: enrol %d more there, or add it to the reaches of as many elsewhere",
		r.region, l.perLine, left, missing)
}

// quotas returns what each region gets, by name.
func (l *layout) quotas() (quotas []Quota) {
	for _, r := range l.regions {
		quotas = append(quotas, r.Quota)
	}
	return quotas
}

// mixes returns where the members of each of a service's committees stand. Seats are dealt round the committees, one share after another.
func (l *layout) mixes(r *service) []mix {
	mixes, next := make([]mix, r.Committees), 0
	for _, s := range r.shares {
		for range l.arcs[s.arc].flow {
			mixes[next%r.Committees].add(s.origin)
			next++
		}
	}
	return mixes
}
