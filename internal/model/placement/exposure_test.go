package placement

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// takeShares makes liars of the first of each region's collectors. Those of one region may all lie.
func takeShares(collectors []Collector, share float64, whole string) (lies []bool) {
	size, taken := map[string]int{}, map[string]int{}
	for _, c := range collectors {
		size[c.Region]++
	}
	for _, c := range collectors {
		taken[c.Region]++
		lies = append(lies, c.Region == whole || taken[c.Region] <= shareOf(size[c.Region], share))
	}
	return lies
}

// capturedShare is the share of some deals in which liars hold half of a committee.
func capturedShare(deals []*Epoch, lies func() []bool) float64 {
	return float64(sum(deals, func(e *Epoch) int {
		lies := lies()
		for _, committee := range e.Committees {
			if sum(committee.Members, func(id uint32) int { return map[bool]int{true: 1}[lies[id]] }) >= Majority(e.Rule.PerLine) {
				return 1
			}
		}
		return 0
	})) / float64(len(deals))
}

func TestThePlansFiguresHoldForRealDeals(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const k, share, draws = 9, 0.15, 1500
	v, collectors := carrier(nil, 400, 200, 160, 80, 40, 40), ring(1, 100, 60, 40, 40, 20, 20)
	var deals []*Epoch
	for draw := range draws {
		deals = append(deals, must.Get(dealt(v, collectors, k, Key{byte(draw), byte(draw >> 8)})))
	}
	// The plan gives a bound, so it may be 6% too high, but never too low.
	check := func(what string, planned float64, lies func() []bool) {
		noise := 4 * math.Sqrt(planned*(1-planned)/draws)
		if got := capturedShare(deals, lies); got > planned+noise || got < 0.94*planned-noise {
			t.Errorf("%s: %.3f of deals had a capture, and the plan says %.3f", what, got, planned)
		}
	}
	fleet := FleetOf(collectors, v)
	x := must.Get(fleet.Exposure(k, share))
	check("a share of each region", must.Get(fleet.Size(k, share)).Capture, func() []bool { return takeShares(collectors, share, "none") })
	for _, region := range x.Regions {
		check("all of "+region.Region, region.CaptureIfLying, func() []bool { return takeShares(collectors, share, region.Region) })
	}
	random := rand.New(rand.NewPCG(1, 2))
	check("even odds at random", 0.5, func() []bool {
		lies := make([]bool, len(collectors))
		for _, id := range random.Perm(len(lies))[:x.AtRandom] {
			lies[id] = true
		}
		return lies
	})
	if x.ByChoice >= x.AtRandom/2 {
		t.Errorf("an attacker who picks needs %d, and one who does not %d", x.ByChoice, x.AtRandom)
	}
}

func TestAnAttackerWhoPicksNeedsAMajorityOfARegionThatStandsAlone(t *testing.T) {
	if x := must.Get(FleetOf(ring(0, 210, 21, 210), carrier(nil, 800, 80, 800)).Exposure(21, 0.1)); x.ByChoice != 11 || x.Regions[1].CaptureIfLying != 1 {
		t.Errorf("got %+v", x)
	}
}

func TestThePlanNamesTheLinesThatALostRegionBlinds(t *testing.T) {
	v, collectors := carrier(nil, 320, 320, 320, 64, 96), append(ring(1, 18, 18, 18), ring(0, 0, 0, 0, 9)...)
	collectors = append(collectors, ring(0, 0, 0, 0, 9)...)
	for i := range 18 {
		collectors[54+i].Name, collectors[54+i].Reaches = collectors[54+i].Name+string(rune('a'+i)), "r4"
	}
	e := must.Get(dealt(v, collectors, 9, Key{}))
	for _, region := range must.Get(FleetOf(collectors, v).Exposure(9, 0.1)).Regions {
		blind := map[string]int{}
		for _, committee := range e.Committees {
			if sum(committee.Members, func(id uint32) int { return map[bool]int{true: 1}[e.Collectors[id].Region != region.Region] }) < 5 {
				blind[committee.Region] += len(committee.Lines)
			}
		}
		if !reflect.DeepEqual(region.BlindIfLost, blind) || (len(blind) == 2) != (region.Region == "r3") {
			t.Errorf("without %s, %v are blind, and the plan says %v", region.Region, blind, region.BlindIfLost)
		}
	}
	if got := e.Reliances(); !reflect.DeepEqual(got, []Reliance{{"r3", "r3"}, {"r4", "r3"}}) {
		t.Errorf("the epoch relies on %v", got)
	}
}
