package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// A poller or a stream serves whole devices. So a port's lines are on one committee, and a
// node's on as few as hold them. Lines with neither are loose, and even the loads out.

// slack is how far from its region's mean a committee's load may drift before lines move.
const slack = 0.2

// indivisible reports whether a place is a port. One with more lines than a collector should have is no real port.
func indivisible(v *topology.Inventory, place uint32) bool {
	return v.PlaceAt(place).Port != "" && v.PlaceSize(place) <= comfortable
}

// moveLines houses the lines that have no committee or the wrong one, and evens out
// loads that have drifted. A pinned line stays.
func (s *step) moveLines() {
	takers := s.takers()
	if s.housedBy != nil && maps.EqualFunc(takers, s.housedBy, slices.Equal) {
		return // A rehearsal takes many steps, and in most only seats move.
	}
	h := newHousing(s)
	homeless := h.evict(takers)
	for _, region := range slices.Sorted(maps.Keys(takers)) {
		d := h.newDistrict(takers[region], len(homeless[region]))
		d.house(homeless[region])
		for d.balance() {
		}
	}
	s.housedBy, s.regrouping = takers, false
}

// takers returns, by region, the committees that can be given its lines. One whose members
// do not all reach the region yet gets none, unless it has some or nobody else could.
func (s *step) takers() map[string][]int {
	takers := map[string][]int{}
	for region, open := range s.openByRegion() {
		takers[region] = slices.DeleteFunc(slices.Clone(open), func(c int) bool {
			return !s.regrouping && (s.loads[c] == 0 || s.relabelled[c]) && s.strays(c) > 0
		})
		if len(takers[region]) == 0 {
			takers[region] = open
		}
	}
	return takers
}

// housing knows which lines belong together.
type housing struct {
	*step
	// These are by place.
	node  []topology.GroupID // a port with no node is a node of its own, and loose lines have NoGroup
	rank  []uint32           // an order in which a node's places are adjacent
	whole []bool             // its lines must be on one committee
	home  []uint32           // the committee that has most of its lines
	// nodeHomes has the committees that a node is on.
	nodeHomes map[topology.GroupID][]int
}

func newHousing(s *step) *housing {
	v := s.Inventory
	places := v.PlaceCount()
	h := &housing{
		step: s, node: slices.Repeat([]topology.GroupID{topology.NoGroup}, places), rank: make([]uint32, places), whole: make([]bool, places),
		home: slices.Repeat([]uint32{nowhere}, places), nodeHomes: map[topology.GroupID][]int{},
	}
	if !s.Whole {
		return h
	}
	order := make([]uint32, places)
	for place := range uint32(places) {
		order[place], h.whole[place], h.node[place] = place, indivisible(v, place), groupAt(v, place, topology.Node)
		if h.node[place] == topology.NoGroup && h.whole[place] {
			h.node[place] = topology.GroupID(v.GroupCount(topology.Node)) + groupAt(v, place, topology.Port)
		}
	}
	slices.SortStableFunc(order, func(a, b uint32) int { return cmp.Compare(h.node[a], h.node[b]) })
	for rank, place := range order {
		h.rank[place] = uint32(rank)
	}
	return h
}

func (h *housing) placeOf(line uint32) uint32 { return h.Inventory.PlaceIndex(line) }

// A vote finds the committee that has most of a place's lines, in one pass, by Boyer and Moore's method.
type vote struct {
	home uint32
	lead int
}

func (v *vote) cast(home uint32) {
	if v.home == home || v.lead == 0 {
		v.home = home
		v.lead++
	} else {
		v.lead--
	}
}

// evict takes from their committees the lines that must move, and returns all that have none, by region.
func (h *housing) evict(takers map[string][]int) map[string][]uint32 {
	taking := make([]bool, len(h.Committees))
	for _, committees := range takers {
		for _, c := range committees {
			taking[c] = true
		}
	}
	welcome := func(line, home uint32) bool {
		return home != nowhere && taking[home] && h.Committees[home].Region == h.regionOf(line) && (!h.regrouping || h.Pinned.Has(line))
	}
	votes := slices.Repeat([]vote{{home: nowhere}}, len(h.home))
	for id, home := range h.homes {
		if line, place := uint32(id), h.placeOf(uint32(id)); h.node[place] != topology.NoGroup && welcome(line, home) {
			votes[place].cast(home)
		}
	}
	for place, vote := range votes {
		home := vote.home
		h.home[place] = home
		if homes := h.nodeHomes[h.node[place]]; home != nowhere && !slices.Contains(homes, int(home)) {
			h.nodeHomes[h.node[place]] = append(homes, int(home))
		}
	}
	homeless := map[string][]uint32{}
	for id, home := range h.homes {
		line, place := uint32(id), h.placeOf(uint32(id))
		if !h.Inventory.Active(uint32(id)) || welcome(line, home) && (!h.whole[place] || h.home[place] == home) {
			continue
		}
		if home != nowhere && (h.Pinned.Has(line) && !h.Committees[home].Evacuated || len(takers[h.regionOf(line)]) == 0) {
			continue
		}
		if home != nowhere {
			h.homes[line] = nowhere
			h.loads[home]--
		}
		homeless[h.regionOf(line)] = append(homeless[h.regionOf(line)], line)
	}
	return homeless
}

// byNode cuts lines into those of each node, with a port's together. The largest node comes first,
// since small ones fill the gaps. Loose lines are returned apart.
func (h *housing) byNode(lines []uint32) (nodes [][]uint32, loose []uint32) {
	var keys []uint64
	for _, line := range lines {
		if place := h.placeOf(line); h.node[place] == topology.NoGroup {
			loose = append(loose, line)
		} else {
			keys = append(keys, uint64(h.rank[place])<<32|uint64(line))
		}
	}
	slices.Sort(keys)
	placed := make([]uint32, len(keys))
	for i, key := range keys {
		placed[i] = uint32(key)
	}
	nodes = slices.Collect(runs(placed, func(a, b uint32) bool { return h.node[h.placeOf(a)] == h.node[h.placeOf(b)] }))
	shuffle(h.random, nodes)
	slices.SortStableFunc(nodes, func(a, b []uint32) int { return len(b) - len(a) })
	shuffle(h.random, loose)
	return nodes, loose
}

func (h *housing) samePort(a, b uint32) bool {
	return h.placeOf(a) == h.placeOf(b) && h.whole[h.placeOf(a)]
}

// cut returns the first ports of a node, as near to want lines as can be without passing most. It returns at least one.
func (h *housing) cut(lines []uint32, want, most int) []uint32 {
	n := 0
	for port := range runs(lines, h.samePort) {
		if n > 0 && (n+divideUp(len(port), 2) > want || n+len(port) > most) {
			break
		}
		n += len(port)
	}
	return lines[:n]
}

// A district is the committees that take one region's lines.
type district struct {
	*housing
	committees []int // the lightest first
	// share is their mean load rounded down. They should have from floor to ceiling.
	share, floor, ceiling int
}

func (h *housing) newDistrict(committees []int, coming int) *district {
	d := &district{housing: h, committees: slices.Clone(committees)}
	d.share, d.floor, d.ceiling = loadBounds(coming+sum(committees, func(c int) int { return h.loads[c] }), len(committees))
	slices.SortFunc(d.committees, d.lighter)
	return d
}

func loadBounds(lines, committees int) (share, floor, ceiling int) {
	mean := float64(lines) / float64(committees)
	return int(mean), max(1, int((1-slack)*mean)), int((1+slack)*mean + 1)
}

func (d *district) lighter(a, b int) int { return cmp.Or(d.loads[a]-d.loads[b], a-b) }

// add changes a committee's load, and keeps the order.
func (d *district) add(c, lines int) {
	at, _ := slices.BinarySearchFunc(d.committees, c, d.lighter)
	d.committees = slices.Delete(d.committees, at, at+1)
	d.loads[c] += lines
	at, _ = slices.BinarySearchFunc(d.committees, c, d.lighter)
	d.committees = slices.Insert(d.committees, at, c)
}

// give moves some lines, which are all on one committee or on none.
func (d *district) give(lines []uint32, c int) {
	if from := d.homes[lines[0]]; from != nowhere {
		d.add(int(from), -len(lines))
	}
	for _, line := range lines {
		d.homes[line] = uint32(c)
	}
	d.add(c, len(lines))
	d.changed = true
}

// house gives lines to the committees of their ports, or else of their nodes, or else to the lightest.
func (d *district) house(lines []uint32) {
	nodes, loose := d.byNode(lines)
	for _, node := range nodes {
		var rest []uint32
		for port := range runs(node, d.samePort) {
			if place := d.placeOf(port[0]); d.whole[place] && d.home[place] != nowhere {
				d.give(port, int(d.home[place]))
			} else {
				rest = append(rest, port...)
			}
		}
		for homes := d.nodeHomes[d.node[d.placeOf(node[0])]]; len(rest) > 0; {
			c, part := d.committees[0], rest
			if len(homes) > 0 && d.loads[slices.MinFunc(homes, d.lighter)]+len(rest) <= d.ceiling {
				c = slices.MinFunc(homes, d.lighter)
			} else if d.loads[c]+len(rest) > d.ceiling {
				room := max(1, d.ceiling-d.loads[c]) // Equal parts, as few as would fit if the next have as much room.
				part = d.cut(rest, divideUp(len(rest), divideUp(len(rest), room)), room)
			}
			d.give(part, c)
			rest = rest[len(part):]
		}
	}
	for len(loose) > 0 {
		part := loose[:min(len(loose), max(1, d.share-d.loads[d.committees[0]]))]
		d.give(part, d.committees[0])
		loose = loose[len(part):]
	}
}

// A stock is the lines that a committee could give away.
type stock struct {
	nodes [][]uint32
	loose []uint32
}

// balance moves lines from the heaviest committees to the lightest if a load has drifted, and reports whether any moved.
// Each move narrows the gap between two committees, so it comes to an end.
func (d *district) balance() (moved bool) {
	if d.loads[d.committees[0]] >= d.floor && d.loads[d.committees[len(d.committees)-1]] <= d.ceiling {
		return false
	}
	stocks := d.stocks()
	for at := len(d.committees) - 1; at > 0; at-- {
		heavy, light := d.committees[at], d.committees[0]
		if lines := d.spare(stocks[heavy], heavy, light); len(lines) > 0 {
			d.give(lines, light)
			moved, at = true, len(d.committees)
		}
	}
	return moved
}

// stocks returns each committee's lines, without the ports that have a pinned one.
func (d *district) stocks() map[int]*stock {
	lines := make(map[int][]uint32, len(d.committees))
	inDistrict, held := make([]bool, len(d.Committees)), map[uint32]bool{}
	for _, c := range d.committees {
		inDistrict[c] = true
	}
	for id, home := range d.homes {
		if line := uint32(id); home == nowhere || !inDistrict[home] {
			continue
		} else if !d.Pinned.Has(line) {
			lines[int(home)] = append(lines[int(home)], line)
		} else if d.whole[d.placeOf(line)] {
			held[d.placeOf(line)] = true
		}
	}
	stocks := map[int]*stock{}
	for _, c := range d.committees {
		stocks[c] = new(stock)
		stocks[c].nodes, stocks[c].loose = d.byNode(slices.DeleteFunc(lines[c], func(line uint32) bool { return held[d.placeOf(line)] }))
	}
	return stocks
}

// spare takes from a heavy committee's stock what a light one should get: loose lines, or else a whole
// node. It splits a node only if the one is overloaded or the other has nothing.
func (d *district) spare(s *stock, heavy, light int) (lines []uint32) {
	gap := d.loads[heavy] - d.loads[light]
	if gap > 1 && len(s.loose) > 0 {
		lines = s.loose[:max(1, min(len(s.loose), d.loads[heavy]-d.share-1, d.share-d.loads[light]))]
		s.loose = s.loose[len(lines):]
		return lines
	}
	if d.loads[heavy] <= d.ceiling && d.loads[light] >= d.floor {
		return nil
	}
	// A node that is most of the gap would move many lines to gain little.
	if at := slices.IndexFunc(s.nodes, func(node []uint32) bool { return 3*len(node) <= 2*gap }); at >= 0 {
		lines = s.nodes[at]
		s.nodes = slices.Delete(s.nodes, at, at+1)
		return lines
	}
	if len(s.nodes) == 0 || d.loads[heavy] <= d.ceiling && d.loads[light] > 0 {
		return nil
	}
	for at, node := range s.nodes {
		if lines = d.cut(node, gap/2, gap-1); len(lines) < gap {
			if s.nodes[at] = node[len(lines):]; len(s.nodes[at]) == 0 {
				s.nodes = slices.Delete(s.nodes, at, at+1)
			}
			return lines
		}
	}
	return nil
}

// groupAt returns a place's group, or topology.NoGroup.
func groupAt(v *topology.Inventory, place uint32, level topology.Level) topology.GroupID {
	group, _ := v.GroupAt(place, level)
	return group
}
