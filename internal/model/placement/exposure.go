package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// A RegionPlan is how one region is served, and what depends on its collectors.
type RegionPlan struct {
	Region string `json:"region"`
	Lines  int    `json:"lines"`
	// Collectors stand in it, and Committees serve it.
	Collectors int `json:"collectors"`
	Committees int `json:"committees"`
	Load       int `json:"lines_per_collector"`
	// Spread is the most seats that one region's collectors hold in one of those committees.
	Spread int `json:"most_seats_from_one_region"`
	// CaptureIfLying is the chance of any capture if all its collectors lie, besides the usual share elsewhere.
	CaptureIfLying float64 `json:"capture_probability_if_it_lies"`
	// BlindIfLost has, by region, about how many lines go blind if all its collectors are lost.
	BlindIfLost map[string]int `json:"blind_if_lost"`
}

// Exposure is what an attacker or an outage can do with whole regions.
type Exposure struct {
	Regions []RegionPlan `json:"regions"`
	// AtRandom is how many collectors, taken as the same share of each region, give even odds of a capture.
	AtRandom int `json:"liars_for_even_odds"`
	// ByChoice is how many do if the attacker picks the regions. A cleverer one may need fewer.
	ByChoice int `json:"liars_for_even_odds_by_choice"`
}

// Exposure looks at a first deal into committees of k.
func (f Fleet) Exposure(k int, compromised float64) (Exposure, error) {
	t, err := f.table(k, compromised)
	if err != nil {
		return Exposure{}, err
	}
	standing := f.standing(func(group) bool { return true })
	plans := map[string]*RegionPlan{}
	for region, collectors := range standing {
		plans[region] = &RegionPlan{Collectors: collectors}
	}
	for _, d := range f.demands {
		plans[d.region] = &RegionPlan{Collectors: standing[d.region], Lines: d.lines}
	}
	for _, kind := range t.kinds {
		p := plans[kind.region]
		p.Committees += kind.count
		p.Load = divideUp(p.Lines, p.Committees)
		for _, s := range kind.mix {
			p.Spread = max(p.Spread, s.count)
		}
	}
	var x Exposure
	usual := t.threat(compromised)
	for _, region := range slices.Sorted(maps.Keys(plans)) {
		p := plans[region]
		p.Region, p.BlindIfLost, p.CaptureIfLying = region, t.blindIfLost(region), t.closeCapture(usual.with(region))
		x.Regions = append(x.Regions, *p)
	}
	x.AtRandom = t.evenOdds(inProportion(standing))
	x.ByChoice = min(x.AtRandom, t.byChoice(standing))
	return x, nil
}

// standing counts the collectors of some groups by their region.
func (f Fleet) standing(counts func(group) bool) map[string]int {
	collectors := map[string]int{}
	for _, g := range f.groups {
		if counts(g) {
			collectors[g.Region] += g.size * g.count
		}
	}
	return collectors
}

// with returns the threat in which a whole region lies too.
func (th threat) with(origin string) threat {
	th = threat{maps.Clone(th.collectors), maps.Clone(th.hosts), maps.Clone(th.hostsTaken)}
	all := urn{th.collectors[origin].size, th.collectors[origin].size}
	th.collectors[origin], th.hosts[origin], th.hostsTaken[origin] = all, all, MaxPerLine
	return th
}

// blindIfLost returns, by region, the lines whose committees have no majority without the collectors of one.
func (t *seating) blindIfLost(origin string) map[string]int {
	lines, blind := map[string]float64{}, map[string]int{}
	for _, k := range t.kinds {
		if seats := k.mix.of(origin); seats > 0 && seats >= k.need {
			lines[k.region] += k.lines
			blind[k.region] = int(math.Round(lines[k.region]))
		}
	}
	return blind
}

// A Reliance says that some of a region's lines go blind if the collectors of On are lost.
type Reliance struct{ Region, On string }

// Reliances lists those of an epoch's committees, in order.
func (e *Epoch) Reliances() (all []Reliance) {
	t := e.seating(0)
	for _, origin := range slices.Sorted(maps.Keys(t.drawing)) {
		for _, region := range slices.Sorted(maps.Keys(t.blindIfLost(origin))) {
			if origin != "" {
				all = append(all, Reliance{region, origin})
			}
		}
	}
	return all
}

// A strategy says which collectors an attacker takes if it can take so many, and how many it could at most.
type strategy struct {
	limit int
	take  func(liars int) takeover
}

// inProportion takes the same share of each of some pools, as nearly as whole numbers allow.
func inProportion(pools map[string]int) strategy {
	order := slices.Sorted(maps.Keys(pools))
	all := sum(order, func(origin string) int { return pools[origin] })
	return strategy{all, func(liars int) takeover {
		taken, passed := takeover{}, 0
		for _, origin := range order {
			size := pools[origin]
			taken[origin] = urn{size, (passed+size)*liars/all - passed*liars/all}
			passed += size
		}
		return taken
	}}
}

// smallestFirst takes some pools whole, one after another. A small pool holds more seats for each collector.
func smallestFirst(pools map[string]int) strategy {
	order := slices.SortedFunc(maps.Keys(pools), func(a, b string) int { return cmp.Or(pools[a]-pools[b], cmp.Compare(a, b)) })
	return strategy{sum(order, func(origin string) int { return pools[origin] }), func(liars int) takeover {
		taken := takeover{}
		for _, origin := range order {
			taken[origin] = urn{pools[origin], min(liars, pools[origin])}
			liars -= taken[origin].liars
		}
		return taken
	}}
}

// evenOdds returns the fewest liars with which a strategy captures some committee half of the time.
func (t *seating) evenOdds(s strategy) int {
	return sort.Search(s.limit, func(liars int) bool { return t.capture(s.take(liars)) >= 0.5-1e-9 })
}

// targetsTried is how many regions byChoice attacks: those that the fewest collectors reach.
const targetsTried = 8

// byChoice is the fewest liars for even odds, among attacks on the collectors that reach one region.
func (t *seating) byChoice(standing map[string]int) int {
	type target struct {
		region string
		pools  map[string]int
	}
	var targets []target
	for _, d := range t.fleet.demands {
		targets = append(targets, target{d.region, t.fleet.standing(func(g group) bool { return g.Covers(d.region) })})
	}
	slices.SortStableFunc(targets, func(a, b target) int { return inProportion(a.pools).limit - inProportion(b.pools).limit })
	fewest := math.MaxInt
	for _, target := range targets[:min(len(targets), targetsTried)] {
		// A region's liars are all among those that reach the target. They count for other committees only if that is all of it.
		partial := func(s seats) bool { return target.pools[s.origin] > 0 && target.pools[s.origin] < standing[s.origin] }
		attacked := *t
		attacked.kinds = slices.DeleteFunc(slices.Clone(t.kinds), func(k kind) bool { return k.region != target.region && slices.ContainsFunc(k.mix, partial) })
		fewest = min(fewest, attacked.evenOdds(inProportion(target.pools)), attacked.evenOdds(smallestFirst(target.pools)))
	}
	return fewest
}

// Pollers returns how many collectors test the lines of the median node, and of the node with most. Both are 0 if no line has a node.
func (e *Epoch) Pollers() (median, most int) {
	v := e.Inventory
	committees, latest := make([]int, v.GroupCount(topology.Node)), make([]int, v.GroupCount(topology.Node))
	for c, committee := range e.Committees {
		for _, line := range committee.Lines {
			if node, named := v.Group(line, topology.Node); named && latest[node] != c+1 {
				committees[node], latest[node] = committees[node]+1, c+1
			}
		}
	}
	if committees = slices.DeleteFunc(committees, func(count int) bool { return count == 0 }); len(committees) == 0 {
		return 0, 0
	}
	slices.Sort(committees)
	return committees[len(committees)/2] * e.Rule.PerLine, committees[len(committees)-1] * e.Rule.PerLine
}
