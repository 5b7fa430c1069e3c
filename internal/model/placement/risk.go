package placement

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/gonum/stat/combin"
)

// Majority is the fewest liars among k that break the guarantee.
func Majority(k int) int { return (k + 1) / 2 }

// A mix counts a committee's members by the region in which they stand. Seats that it leaves out count as liars'.
type mix []seats

type seats struct {
	origin string
	count  int
}

func (m *mix) add(origin string) {
	if at := slices.IndexFunc(*m, func(s seats) bool { return s.origin == origin }); at >= 0 {
		(*m)[at].count++
	} else {
		*m = append(*m, seats{origin, 1})
	}
}

func (m mix) of(origin string) int {
	for _, s := range m {
		if s.origin == origin {
			return s.count
		}
	}
	return 0
}

// A seating is what the risks depend on: the fleet, and the mix of each committee.
type seating struct {
	fleet   Fleet
	perLine int
	kinds   []kind
	indexOf map[string]int // of kinds
	drawing map[string]int // by origin, the committees that have members from it
	// mostSeats is, by origin, the most that it holds in one committee.
	mostSeats map[string]int
}

// A kind is the committees of one region that have one mix.
type kind struct {
	region string
	mix    mix
	count  int
	lines  float64 // in all
	// need is the fewest liars in the mix that capture one.
	need int
}

func newSeating(f Fleet, k int) *seating {
	return &seating{fleet: f, perLine: k, indexOf: map[string]int{}, drawing: map[string]int{}, mostSeats: map[string]int{}}
}

func (t *seating) add(region string, m mix, lines float64) {
	key := fmt.Sprintf("%q %v", region, m)
	at, known := t.indexOf[key]
	if !known {
		need := Majority(t.perLine) - t.perLine + sum(m, func(s seats) int { return s.count })
		at, t.indexOf[key], t.kinds = len(t.kinds), len(t.kinds), append(t.kinds, kind{region: region, mix: m, need: need})
	}
	t.kinds[at].count++
	t.kinds[at].lines += lines
	for _, s := range m {
		t.drawing[s.origin]++
		t.mostSeats[s.origin] = max(t.mostSeats[s.origin], s.count)
	}
}

// A takeover says, by origin, how many of the collectors that can sit are liars.
type takeover map[string]urn

type urn struct{ size, liars int }

// A threat is the takeovers that an attacker may choose from.
type threat struct {
	collectors, hosts takeover
	hostsTaken        map[string]int
}

// threat takes a share of each region.
func (t *seating) threat(share float64) threat {
	th := threat{takeover{}, takeover{}, map[string]int{}}
	for origin, hosts := range t.fleet.hostsBy() {
		committees, taken := t.drawing[origin], hosts[:shareOf(len(hosts), share)]
		size := seatable(hosts, committees)
		th.collectors[origin] = urn{size, seatableLiars(hosts, shareOf(seatable(hosts, math.MaxInt), share), committees)}
		th.hosts[origin], th.hostsTaken[origin] = urn{size, seatable(taken, committees)}, len(taken)
	}
	return th
}

// An attack lists the takeovers that may be used against a kind of committee.
type attack interface{ against(kind) []takeover }

func (t takeover) against(kind) []takeover { return []takeover{t} }

func (th threat) against(k kind) []takeover {
	if sum(k.mix, func(s seats) int { return th.hostsTaken[s.origin] }) < k.need { // A host has one seat at most.
		return []takeover{th.collectors}
	}
	return []takeover{th.collectors, th.hosts}
}

// captureOfOne is the chance that one committee of a kind is captured.
func (th threat) captureOfOne(k kind) (chance float64) {
	for _, taken := range th.against(k) {
		chance = max(chance, taken.captureOfOne(k))
	}
	return chance
}

// captureOfOne draws each part of the mix from its own urn.
func (t takeover) captureOfOne(k kind) (chance float64) {
	liars := []float64{1} // the chance of each number
	for _, s := range k.mix {
		u := t[s.origin]
		if u.liars == 0 {
			continue
		}
		next := make([]float64, len(liars)+s.count)
		for drawn := range s.count + 1 {
			p := exactly(max(u.size, s.count), u.liars, s.count, drawn)
			for before, q := range liars {
				next[before+drawn] += p * q
			}
		}
		liars = next
	}
	for _, p := range liars[min(max(k.need, 0), len(liars)):] {
		chance += p
	}
	return min(chance, 1)
}

// capture bounds from above the chance that any committee is captured, over all regions.
//
// That chance is the sum, over the committees, of the chance that one is captured and none before it is. A captured
// committee leaves the others at least the liars that it has no seats for. They share those, so they all escape
// no more often than independent committees would. In a large fleet the bound is within about a point.
func (t *seating) capture(a attack) (bound float64) {
	for _, k := range t.kinds {
		later := bound
		for _, taken := range a.against(k) {
			first, beside := taken.captureOfOne(k), t.besideACapture(taken, k).captureOfOne(k)
			reached := float64(k.count) // the sum, over this kind, of the chance that all before one escape
			if beside > 0 {
				reached = anyOf(k.count, beside) / beside
			}
			bound = max(bound, first*reached+(1-anyOf(k.count, beside))*later)
		}
	}
	return min(bound, 1)
}

// besideACapture returns the least that is left of a takeover for a kind, once another committee has only liars.
func (t *seating) besideACapture(taken takeover, k kind) takeover {
	left := takeover{}
	for _, s := range k.mix {
		u := taken[s.origin]
		gone := min(u.liars, t.mostSeats[s.origin])
		left[s.origin] = urn{u.size - gone, u.liars - gone}
	}
	return left
}

// seatable counts the collectors that can sit, one of a host to a committee.
func seatable(hosts []int, committees int) int {
	return sum(hosts, func(size int) int { return min(size, committees) })
}

// seatableLiars is how many of so many liars can expect to sit. The attacker
// starts with the smallest hosts, since most of a very large one's collectors are spares.
func seatableLiars(hosts []int, liars, committees int) (total int) {
	for _, size := range slices.Backward(hosts) {
		taken := min(size, liars)
		total += divideUp(taken*min(size, committees), size)
		liars -= taken
	}
	return total
}

// Capture is the chance that liars hold half or more of a committee that has
// lines. It counts as lies every vacant seat, and as many doubtful members as
// have ever departed.
func (e *Epoch) Capture() float64 {
	e.captureOnce.Do(func() { // It visits the whole fleet, and every status has it.
		t := e.seating(e.Departed)
		e.capture = t.capture(t.threat(e.Compromised))
	})
	return e.capture
}

// seating describes the committees that have lines, with up to so many doubtful members as liars.
func (e *Epoch) seating(returned int) *seating {
	t := newSeating(Fleet{groups: groupsOf(e.Collectors, func(id uint32) bool { return !e.Collectors[id].Retired })}, e.Rule.PerLine)
	for _, committee := range e.Committees {
		if len(committee.Lines) == 0 {
			continue
		}
		var m mix
		for _, id := range committee.Members {
			if member := e.Collectors[id]; member.Doubtful && returned > 0 {
				returned--
			} else if !member.Retired {
				m.add(member.Region)
			}
		}
		slices.SortFunc(m, func(a, b seats) int { return strings.Compare(a.origin, b.origin) })
		t.add(committee.Region, m, float64(len(committee.Lines)))
	}
	return t
}

// shareOf rounds up, but not for the error in a product such as 0.1 * 30.
func shareOf(n int, share float64) int { return int(math.Ceil(float64(n)*share - 1e-9)) }

// anyOf is the chance of at least one of count independent events.
func anyOf(count int, each float64) float64 {
	return math.Abs(math.Expm1(float64(count) * math.Log1p(-each)))
}

// Tail is the chance that a draw without replacement from a population holds
// at least need of its liars: the hypergeometric upper tail.
func Tail(population, liars, draws, need int) (chance float64) {
	for drawn := max(need, 0); drawn <= draws; drawn++ {
		chance += exactly(population, liars, draws, drawn)
	}
	return min(chance, 1)
}

// exactly is the chance that such a draw holds just so many liars.
func exactly(population, liars, draws, drawn int) float64 {
	honest := population - liars
	if drawn > liars || draws-drawn > honest {
		return 0
	}
	choose := func(n, k int) float64 { return combin.LogGeneralizedBinomial(float64(n), float64(k)) }
	return math.Exp(choose(liars, drawn) + choose(honest, draws-drawn) - choose(population, draws))
}
