package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// carryOut makes a change as an aggregator does: it is rehearsed first, and its steps keep its quotas.
func carryOut(e *Epoch, edit func(*Draft) error) ([]*Epoch, error) {
	d := NewDraft(e, nil)
	if err := edit(d); err != nil {
		return nil, err
	}
	next, err := d.Step(Constraints{})
	if err == nil {
		_, _, err = next.Finish(nil)
	}
	history := []*Epoch{e, next}
	for err == nil && next.Change.Unfinished && len(history) < 100 {
		next, err = CarryOn(next, nil).Step(Constraints{})
		history = append(history, next)
	}
	return history, err
}

// tightFleet has barely enough collectors for one committee a region. Some share hosts.
func tightFleet(random *rand.Rand, regions, k int) (collectors []Collector) {
	for region := range regions {
		reaches := []string{fmt.Sprint("r", random.IntN(regions)), fmt.Sprint("r", random.IntN(regions))}
		v, perHost := must.Get(NewVantage(fmt.Sprint("r", region), reaches)), 1+random.IntN(4)/3
		for i := range k/2 + random.IntN(k+1) {
			collectors = append(collectors, Collector{Name: fmt.Sprint("c", region, "-", i), Host: fmt.Sprint("h", region, "-", i/perHost), Vantage: v})
		}
	}
	return collectors
}

func TestATightFleetIsWidenedWheneverThePlanFindsRoom(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	tried := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		regions, k := 2+random.IntN(4), 3+2*random.IntN(6)
		wider := k + 2 + 2*random.IntN(2)
		v, collectors := carrier(nil, slices.Repeat([]int{40}, regions)...), tightFleet(random, regions, wider)
		if _, err := FleetOf(collectors, v).Size(wider, DefaultCompromised); err != nil {
			continue
		}
		tried++
		history, err := carryOut(must.Get(dealt(v, collectors, k, Key{})), func(d *Draft) error { return d.Widen(wider) })
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
			continue
		}
		for _, e := range history {
			err = errors.Join(err, checkRules(e))
		}
		if err = errors.Join(err, checkPace(history)); err != nil || last(history).Rule.PerLine != wider || last(history).Change.Unfinished {
			t.Errorf("seed %d: committees of %d after %d steps: %v", seed, last(history).Rule.PerLine, len(history), err)
		}
	}
	if tried < 100 {
		t.Errorf("only %d fleets had room", tried)
	}
}

func TestEnrollingWhatARefusalAsksForGivesASafeSize(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	asks := regexp.MustCompile(`region "(\w+)" needs [^;]*enrol (\d+) more there`)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		regions := 2 + random.IntN(4)
		v, collectors := carrier(nil, slices.Repeat([]int{40}, regions)...), tightFleet(random, regions, 5)
		_, refusal := FleetOf(collectors, v).SafeSize(DefaultCompromised)
		for _, ask := range asks.FindAllStringSubmatch(fmt.Sprint(refusal), -1) {
			for range must.Get(strconv.Atoi(ask[2])) {
				collectors = append(collectors, Collector{Name: fmt.Sprint("new-", len(collectors)), Vantage: Vantage{Region: ask[1]}})
			}
		}
		if _, err := FleetOf(collectors, v).SafeSize(DefaultCompromised); err != nil {
			t.Errorf("seed %d: after %q comes %q", seed, refusal, err)
		}
	}
}

// addRegion gives lines to r1, and enrols collectors there.
func addRegion(e *Epoch, collectors []Collector, trust bool) error {
	history, err := carryOut(e, func(d *Draft) error {
		err := errors.Join(d.SetInventory(carrier(e.Inventory, 40, 40)), editRoster(func(r []Collector) []Collector { return append(r, collectors...) })(d))
		if trust {
			d.Trust()
		}
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(checkRules(last(history)), checkPace(history))
}

func TestANewRegionOfDoubtfulCollectorsIsRefusedWithItsCure(t *testing.T) {
	e := must.Get(dealt(carrier(nil, 40), ring(0, 7), 5, Key{}))
	member := e.Collectors[e.Committees[0].Members[0]].Name
	e = last(must.Get(carryOut(e, remove(func(c Collector) bool { return c.Name == member }))))
	wantError(t, addRegion(e, ring(0, 0, 20), false), `"r1"`, "--trust")
	must.Do(addRegion(e, ring(0, 0, 5), true))
}

// A committee is closed to find members for the new region. None of them suits it, and they must not just form it again.
func TestANewRegionThatCannotBeFilledEndsItsRehearsal(t *testing.T) {
	e := must.Get(dealt(carrier(nil, 200), ring(0, 13), 3, Key{}))
	member := e.Collectors[e.Committees[0].Members[0]].Name
	e = last(must.Get(carryOut(e, remove(func(c Collector) bool { return c.Name == member }))))
	wantError(t, addRegion(e, ring(0, 0, 3), false), `"r1"`, "--trust")
	must.Do(addRegion(e, ring(0, 0, 3), true))
}

// The new committee needs more members of the old one than one step may move.
func TestANewRegionIsFoundedInStepsIfItsSparesShareHosts(t *testing.T) {
	for _, k := range []int{5, 9, 21} {
		for key := range byte(5) {
			all := ring(1, k, k)
			for i := range all[k:] {
				all[k+i].Host = fmt.Sprint("shared-", i/2)
			}
			if err := addRegion(must.Get(dealt(carrier(nil, 40), all[:k], k, Key{key})), all[k:], true); err != nil {
				t.Errorf("with committees of %d: %v", k, err)
			}
		}
	}
}

func TestATightFleetTakesANewRegionWheneverAFirstDealFindsRoom(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	tried := 0
	for seed := range uint64(1000) {
		k := []int{5, 9, 15}[seed%3]
		all := tightFleet(rand.New(rand.NewPCG(seed, 2)), 2, k)
		e, err := dealt(carrier(nil, 40), all, k, Key{})
		if _, noRoom := dealt(carrier(nil, 40, 40), all, k, Key{}); err != nil || noRoom != nil {
			continue
		}
		if tried++; addRegion(e, nil, false) != nil {
			t.Errorf("seed %d: %v", seed, addRegion(e, nil, false))
		}
	}
	if tried < 100 {
		t.Errorf("only %d fleets had room", tried)
	}
}

func TestAChangeEndsAsEvenlySpreadAsItsRehearsal(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	uneven := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		regions, k := 2+random.IntN(4), 3+2*random.IntN(6)
		v, collectors := carrier(nil, slices.Repeat([]int{40}, regions)...), tightFleet(random, regions, k+2)
		first, err := dealt(v, collectors, k, Key{})
		if err != nil {
			continue
		}
		history, err := carryOut(first, func(d *Draft) error { return d.Widen(k + 2) })
		if err != nil {
			continue
		}
		rehearsed, _, _ := history[1].Finish(nil)
		for _, q := range history[1].Quotas {
			most := mostFromOneRegion(last(history), q.Region)
			if told := rehearsed.Spreads()[q.Region]; most != told {
				t.Errorf("seed %d: one region has %d seats of a committee of %s, and the plan said %d", seed, most, q.Region, told)
			}
			if most > q.Spread {
				uneven++
			}
		}
	}
	if uneven == 0 {
		t.Error("no change ended less evenly than a first deal, so none needed its rehearsal")
	}
}

func mostFromOneRegion(e *Epoch, served string) (most int) {
	for _, c := range e.Committees {
		seats := map[string]int{}
		for _, id := range c.Members {
			if origin := e.Collectors[id].Region; c.Region == served && !c.Closed {
				seats[origin]++
				most = max(most, seats[origin])
			}
		}
	}
	return most
}
