package placement

import (
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func dealt(v *topology.Inventory, collectors []Collector, k int, key Key) (*Epoch, error) {
	return NewEpoch(v, collectors, must.Get(fdr.DefaultParams(v.Count(), k, DefaultAlpha)), key)
}

// carrier lists so many lines for each of the regions r0, r1..., on ports of 8 and nodes of 32.
func carrier(previous *topology.Inventory, lines ...int) *topology.Inventory {
	text := []byte("line,region,node,port\n")
	for region, count := range lines {
		for i := range count {
			text = fmt.Appendf(text, "L%d-%d,r%d,n%d,p%d\n", region, i, region, i/32, i/8)
		}
	}
	return must.Get(topology.ReadInventory(strings.NewReader(string(text)), previous))
}

// ring returns so many collectors for each of those regions, which reach as many neighbours on each side.
func ring(neighbours int, counts ...int) (collectors []Collector) {
	for region, count := range counts {
		var reaches []string
		for step := -neighbours; step <= neighbours; step++ {
			reaches = append(reaches, fmt.Sprint("r", (region+step+neighbours*len(counts))%len(counts)))
		}
		for i := range count {
			collectors = append(collectors, Collector{Name: fmt.Sprintf("c%d-%d", region, i), Vantage: must.Get(NewVantage(fmt.Sprint("r", region), reaches))})
		}
	}
	return collectors
}

// checkRules holds a table to what a deal promises: every member reaches every line, and a port is on one committee.
func checkRules(e *Epoch) error {
	homes, regional := map[topology.Place]int{}, e.Regional()
	for c, committee := range e.Committees {
		for _, line := range committee.Lines {
			place := e.Inventory.Place(line)
			if home, seen := homes[place]; seen && home != c && e.Whole {
				return fmt.Errorf("epoch %d: port %v is on committees %d and %d", e.Number, place, home, c)
			}
			if homes[place] = c; regional && committee.Region != place.Region {
				return fmt.Errorf("epoch %d: committee %d of %q has a line of %q", e.Number, c, committee.Region, place.Region)
			}
			for _, id := range committee.Members {
				if member := e.Collectors[id]; member.Retired || !member.Covers(place.Region) {
					return fmt.Errorf("epoch %d: %+v tests a line of %q", e.Number, member, place.Region)
				}
			}
		}
	}
	return e.check()
}

// spreads returns, by region, the most seats that one region's collectors hold in one of its committees.
func spreads(e *Epoch) map[string]int {
	most := map[string]int{}
	for _, k := range e.seating(0).kinds {
		for _, s := range k.mix {
			most[k.region] = max(most[k.region], s.count)
		}
	}
	return most
}

// checkPace fails if a step changes more of a working committee's seats than it may.
func checkPace(history []*Epoch) error {
	for i, e := range history[1:] {
		for c, before := range history[i].Committees {
			if n := bits.OnesCount64(e.Committees[c].Newcomers); len(before.Lines) > 0 && n > max(SeatsPerStep(e.Rule.PerLine), e.Rule.PerLine-len(before.Members)) {
				return fmt.Errorf("epoch %d changes %d seats of committee %d", e.Number, n, c)
			}
		}
	}
	return nil
}

func TestSeatsAreSpreadEvenlyOverTheRegionsThatReachACommittee(t *testing.T) {
	for _, c := range []struct{ neighbours, k, want int }{{0, 7, 7}, {1, 21, 7}, {1, 7, 3}, {2, 5, 1}, {2, 21, 5}} {
		e := must.Get(dealt(carrier(nil, 320, 320, 320, 320, 320), ring(c.neighbours, 42, 42, 42, 42, 42), c.k, Key{}))
		must.Do(checkRules(e))
		for region, most := range spreads(e) {
			if most != c.want {
				t.Errorf("%+v: one region has %d seats of a committee of %s", c, most, region)
			}
		}
		if len(e.Committees) != 210/c.k {
			t.Errorf("%+v: %d committees", c, len(e.Committees))
		}
	}
}

func TestASmallRegionBorrowsFromItsNeighbours(t *testing.T) {
	e := must.Get(dealt(carrier(nil, 900, 16, 900, 8), ring(1, 60, 1, 60, 0), 9, Key{}))
	must.Do(checkRules(e))
	if most := spreads(e); len(most) != 4 || most["r1"] > 5 || most["r3"] != 5 {
		t.Errorf("the spreads are %v", most)
	}
}

func TestALargeRegionGivesUpSpreadOnlyForATolerableLoad(t *testing.T) {
	fleet := FleetOf(ring(1, 600, 60, 60, 60), carrier(nil, 6000, 600, 600, 600))
	strict := must.Get(fleet.Exposure(9, 0.1)).Regions[0]
	if strict.Spread != 3 || strict.Load < 300 {
		t.Errorf("with a load that is comfortable anyway: %+v", strict)
	}
	spread := strict.Spread
	for _, fleet.Tolerable = range []int{300, 150} {
		got := must.Get(fleet.Exposure(9, 0.1)).Regions[0]
		if got.Spread <= spread || got.Spread == 9 || got.Load > fleet.Tolerable {
			t.Errorf("with %d tolerable: %+v", fleet.Tolerable, got)
		}
		spread = got.Spread
	}
}

func TestARegionThatCannotBeServedIsRefusedWithItsCure(t *testing.T) {
	v := carrier(nil, 100, 100, 100)
	_, err := dealt(v, ring(0, 30, 4, 30), 7, Key{})
	wantError(t, err, `region "r1" needs 7`, "there are 4", "enrol 3 more")
	must.Get(dealt(v, ring(0, 30, 7, 30), 7, Key{}))

	_, err = dealt(v, ring(1, 6, 6, 6), 7, Key{})
	wantError(t, err, `region "r2"`, `4 are left once those of "r0", "r1"`, "enrol 3 more")

	_, err = FleetOf(ring(0, 200, 4, 200), v).SafeSize(0.1)
	wantError(t, err, "at least 15 seats", `region "r1"`, "enrol 11 more")
	must.Get(FleetOf(ring(0, 200, 15, 200), v).SafeSize(0.1))

	_, err = dealt(must.Get(topology.ReadInventory(strings.NewReader("line,region\na,r0\nb,\n"), nil)), ring(0, 9), 3, Key{})
	wantError(t, err, "1 lines have no region")
	_, err = dealt(v, append(ring(1, 9, 9, 9), Collector{Name: "x", Vantage: Vantage{Region: "R1"}}), 3, Key{})
	wantError(t, err, `"x"`, "differs only in case")
	_, err = dealt(v, append(ring(1, 9, 9, 9), Collector{Name: "x", Host: "h"}, Collector{Name: "y", Host: "h", Vantage: Vantage{Region: "r1"}}), 3, Key{})
	wantError(t, err, "share the host")
}

func TestRegionsAreReadAsTyped(t *testing.T) {
	got := must.Get(ReadCollectors(strings.NewReader("Collector,Region,Reaches\na,north,west; east;north;\nb,NA,N/A\nc,,\n")))
	if want := []Vantage{{"north", "east;west"}, {"NA", ""}, {}}; !slices.EqualFunc(got, want, func(c Collector, v Vantage) bool { return c.Vantage == v }) {
		t.Errorf("got %+v", got)
	}
	if unknown := UnknownRegions(got, must.Get(topology.ReadInventory(strings.NewReader("line,region\na,east\n"), nil))); !slices.Equal(unknown, []string{"NA", "north", "west"}) {
		t.Errorf("%q are unknown", unknown)
	}
	_, err := ReadCollectors(strings.NewReader("collector,reaches\na,\nb,north\n"))
	wantError(t, err, "row 3", "has no region")
}

// anyFleet draws regions of any size, which reach any others, on hosts of any size.
func anyFleet(t *rapid.T, prefix string, regions, most int) (collectors []Collector) {
	for pool := range rapid.IntRange(1, regions+2).Draw(t, "pools") {
		var v Vantage
		if pool < regions || rapid.Bool().Draw(t, "regional") {
			var reaches []string
			for _, region := range rapid.SliceOfN(rapid.IntRange(0, regions-1), 0, regions).Draw(t, "reaches") {
				reaches = append(reaches, fmt.Sprint("r", region))
			}
			v = must.Get(NewVantage(fmt.Sprint("r", pool%regions), reaches))
		}
		perHost := rapid.IntRange(1, 3).Draw(t, "per host")
		for i := range rapid.IntRange(most/5, most).Draw(t, "collectors") {
			collectors = append(collectors, Collector{Name: fmt.Sprint(prefix, pool, "-", i), Host: fmt.Sprint(prefix, pool, "-", i/perHost), Vantage: v})
		}
	}
	return collectors
}

func anyLines(t *rapid.T, regions int, previous *topology.Inventory) *topology.Inventory {
	lines := rapid.SliceOfN(rapid.IntRange(0, 300), regions, regions).Draw(t, "lines")
	lines[0]++
	return carrier(previous, lines...)
}

func TestAnyDealKeepsTheRulesAndIsWhatWasPlanned(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		regions, k := rapid.IntRange(1, 5).Draw(t, "regions"), rapid.IntRange(1, 9).Draw(t, "k")
		v, collectors := anyLines(t, regions, nil), anyFleet(t, "c", regions, 40)
		e, err := dealt(v, collectors, k, Key{rapid.Byte().Draw(t, "key")})
		size, refusal := FleetOf(collectors, v).Size(k, DefaultCompromised)
		if (err == nil) != (refusal == nil) {
			t.Fatalf("the deal says %v, and the plan %v", err, refusal)
		} else if err != nil {
			return
		}
		if err := checkRules(e); err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(e.Committees, func(c Committee) bool { return len(c.Lines) == 0 }) || len(e.Committees) != size.Committees || !near(e.Capture(), size.Capture, 1e-9) {
			t.Fatalf("planned %+v, and dealt %d committees with a chance of %g", size, len(e.Committees), e.Capture())
		}
		if next := must.Get(NewDraft(e, nil).Step(Constraints{})); !Compare(e, next).Empty() || next.Change.Unfinished {
			t.Fatalf("a change that asks for nothing makes %+v", Compare(e, next))
		}
	})
}

func near(a, b, within float64) bool { return a-b <= within && b-a <= within }

func TestEveryKindOfChangeKeepsTheRulesAtEveryStep(t *testing.T) {
	e := must.Get(dealt(carrier(nil, 1200, 600, 400, 300, 40), ring(1, 70, 60, 50, 45, 45), 9, Key{}))
	moreIn := func(region, count int) func(*Draft) error {
		return editRoster(func(roster []Collector) []Collector {
			for i := range count {
				roster = append(roster, Collector{Name: fmt.Sprint("new", i), Vantage: ring(1, 1, 1, 1, 1, 1)[region].Vantage})
			}
			return roster
		})
	}
	for name, edit := range map[string]func(*Draft) error{
		"replace":                            editRoster(replaceAll),
		"enrol":                              moreIn(1, 60),
		"remove one":                         remove(func(c Collector) bool { return c.Name == "c4-0" }),
		"remove many":                        remove(func(c Collector) bool { return c.Region == "r2" && len(c.Name) > 4 }),
		"rotate":                             func(d *Draft) error { return d.Rotate(Key{1}, 0) },
		"evacuate":                           func(d *Draft) error { return d.Evacuate(0) },
		"evacuate a region's only committee": func(d *Draft) error { return d.Evacuate(len(e.Committees) - 1) },
		"widen":                              widenTo(15),
		"lines":                              func(d *Draft) error { return d.SetInventory(carrier(e.Inventory, 1250, 500, 400, 340, 64)) },
		"lines shift":                        func(d *Draft) error { return d.SetInventory(carrier(e.Inventory, 300, 0, 400, 1300, 640)) },
	} {
		history := must.Get(settle(e, Constraints{}, edit))
		for _, step := range history {
			if err := checkRules(step); err != nil {
				t.Errorf("%s: %v", name, err)
				break
			}
		}
		end := last(history)
		if _, _, err := end.Finish(nil); errors.Join(err, checkPace(history)) != nil || Compare(e, end).Empty() {
			t.Errorf("%s: %v", name, errors.Join(err, checkPace(history)))
		}
		for region, most := range spreads(end) {
			if most != end.Rule.PerLine/3 {
				t.Errorf("%s: one region has %d seats of a committee of %s", name, most, region)
			}
		}
	}
}

func TestARotationRedrawsSmallRegionsToo(t *testing.T) {
	e := must.Get(dealt(carrier(nil, slices.Repeat([]int{64}, 12)...), ring(1, slices.Repeat([]int{21}, 12)...), 21, Key{}))
	end := last(must.Get(settle(e, Constraints{}, func(d *Draft) error { return d.Rotate(Key{1}, 0) })))
	// A member can sit on three committees, so a perfect shuffle would leave a third in place.
	stayed := 0
	for _, committee := range e.Committees {
		stayed += witnesses(e, end, committee.Lines[0])
	}
	if stayed > 12*21/2 {
		t.Errorf("%d of %d members stayed", stayed, 12*21)
	}
}

func TestASuccessorMustReachTheLinesOfItsSeat(t *testing.T) {
	e := must.Get(dealt(carrier(nil, 100, 100), ring(0, 9, 9), 3, Key{}))
	_, err := settle(e, Constraints{}, editRoster(func(r []Collector) []Collector {
		return append(r[1:], Collector{Name: "x", Vantage: Vantage{Region: "r1"}, Succeeds: r[0].Name})
	}))
	wantError(t, err, `"x" would take the seat of "c0-0"`, `"r0"`)
	_, err = settle(e, Constraints{}, remove(func(c Collector) bool { return c.Region == "r1" && c.Name > "c1-1" }))
	wantError(t, err, `region "r1" needs 3`, "enrol 1 more")
}

func TestAClusterIsGivenRegionsInStepsAndKeepsItsFaultyLinesCollectors(t *testing.T) {
	for _, neighbours := range []int{0, 1} {
		v, regional := carrier(nil, 600, 300, 200, 100, 40), ring(neighbours, 45, 36, 27, 27, 27)
		plain := slices.Clone(regional)
		for i := range plain {
			plain[i].Vantage = Vantage{}
		}
		e := must.Get(NewScatteredEpoch(v, plain, must.Get(fdr.DefaultParams(v.Count(), 9, DefaultAlpha)), Key{}))
		faulty := []uint32{7, 700, 1239}
		held := must.Get(settle(e, pinned(e, faulty...), editRoster(func([]Collector) []Collector { return regional })))
		for _, line := range faulty {
			c, _, _ := last(held).Position(line)
			if was, _, _ := e.Position(line); c != was || last(held).Committees[c].Region != v.Place(line).Region && witnesses(e, last(held), line) != 9 {
				t.Errorf("line %d keeps %d of its collectors", line, witnesses(e, last(held), line))
			}
		}
		history := append(held, must.Get(settle(last(held), Constraints{}, func(*Draft) error { return nil }))[1:]...)
		end := last(history)
		if err := errors.Join(checkRules(end), checkPace(history)); err != nil || !end.Whole || end.Change.Unfinished {
			t.Errorf("%d neighbours: %v", neighbours, err)
		}
		if got, want := spreads(end), spreads(must.Get(dealt(v, regional, 9, Key{}))); !reflect.DeepEqual(got, want) {
			t.Errorf("%d neighbours: the spreads are %v, and a first deal's %v", neighbours, got, want)
		}
	}
}

// Any edit is either refused for a reason that an operator can act on, or ends in a table that keeps the rules.
func TestAnyEditsOfARegionalClusterEndByTheRules(t *testing.T) {
	lengthy.Test(t)
	rapid.Check(t, func(t *rapid.T) {
		regions, k := rapid.IntRange(1, 4).Draw(t, "regions"), rapid.SampledFrom([]int{3, 5, 9}).Draw(t, "k")
		e := must.Get(dealt(anyLines(t, regions, nil), SyntheticCollectors(rapid.IntRange(k*regions, 60).Draw(t, "collectors")), k, Key{}))
		for round := range 6 {
			d, n := NewDraft(e, nil), rapid.IntRange(0, 12).Draw(t, "n")
			var err error
			switch rapid.IntRange(0, 7).Draw(t, "edit") {
			case 0:
				err = d.SetInventory(anyLines(t, regions, e.Inventory))
			case 1:
				err = editRoster(func(r []Collector) []Collector {
					return append(r, anyFleet(t, fmt.Sprint("n", round, "-"), regions, 10)...)
				})(d)
			case 2:
				err = editRoster(func(r []Collector) []Collector { return r[min(n, len(r)-1):] })(d)
			case 3:
				err = d.Rotate(Key{byte(n)}, 2)
			case 4:
				err = d.Evacuate(n)
			case 5:
				err = d.Widen(e.Rule.PerLine + 2)
			default:
				err = editRoster(func(r []Collector) []Collector {
					vantages := ring(n%2, slices.Repeat([]int{1}, regions)...)
					for i := range r {
						r[i].Host, r[i].Vantage = "", vantages[(i+n)%regions].Vantage
					}
					return r
				})(d)
			}
			if n%3 != 0 {
				d.Trust()
			}
			var next *Epoch
			if err == nil {
				next, err = d.Step(Constraints{})
			}
			if err == nil {
				_, _, err = next.Finish(nil)
			}
			if err != nil {
				says := func(text string) bool { return strings.Contains(err.Error(), text) }
				// The plan knows nothing of doubts, nor of how the spares happen to share hosts.
				unplanned := slices.ContainsFunc(d.next.Collectors, func(c Collector) bool { return c.Doubtful }) ||
					says("no committee would be left") && d.next.Fleet().Hosts() < d.next.Fleet().Collectors()
				if !slices.ContainsFunc([]string{" needs ", "there is no committee", "one committee"}, says) && (!unplanned && d.next.Regional() || !says("enrol")) {
					t.Fatal(err)
				}
				continue
			}
			history := []*Epoch{d.current, next}
			for last(history).Change.Unfinished && len(history) < 300 {
				history = append(history, must.Get(CarryOn(last(history), nil).Step(Constraints{})))
			}
			if e = must.Get(UnmarshalEpoch(must.Get(last(history).MarshalBinary()))); e.Change.Unfinished {
				t.Fatal("the change never ends")
			}
			if err := errors.Join(checkRules(e), checkPace(history)); err != nil {
				t.Fatal(err)
			}
		}
	})
}
