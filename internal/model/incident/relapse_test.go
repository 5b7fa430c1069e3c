package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// failPolledAtRandom fails some lines beside the old faults. Each is polled at a moment of its own. It returns the live incidents.
func (s *scene) failPolledAtRandom(old, lines []uint32, poll int, seed uint64) []saved {
	draw, phases := rand.New(rand.NewPCG(seed, 3)), make([][]uint32, poll)
	for _, line := range lines {
		phase := draw.IntN(poll)
		phases[phase] = append(phases[phase], line)
	}
	down := slices.Clone(old)
	for _, polled := range phases {
		down = append(down, polled...)
		s.play(1, seen{clear: down})
	}
	s.play(40, seen{clear: down})
	return slices.DeleteFunc(slices.Clone(s.saved), func(i saved) bool { return !i.State.Live() })
}

// splitReturns returns the draws in which a storm that returns on slow polls is not one incident.
func splitReturns(t *testing.T, calm, size, poll int) (split [][]string) {
	for seed := range uint64(20) {
		s, lines := newScene(t, 10*node), every(node/size, 0, size)
		s.play(150, seen{clear: lines})
		s.play(calm, seen{})
		if live := s.failPolledAtRandom(nil, lines, poll, seed); len(live) != 1 {
			split = append(split, s.titles())
		}
	}
	return split
}

const recovering, resolved = 8, 30 // calm windows

func TestASmallStormThatReturnsOnSlowPollsIsOneIncident(t *testing.T) {
	lengthy.Test(t)
	for _, test := range [][3]int{
		{recovering, 128, 15}, {recovering, 128, 30}, {recovering, 240, 15}, {recovering, 240, 30}, {recovering, node, 15}, {recovering, node, 30},
		{resolved, 128, 15}, {resolved, 128, 30}, {resolved, 240, 15}, {resolved, 240, 30}, {resolved, node, 15}, {resolved, node, 30},
	} {
		if split := splitReturns(t, test[0], test[1], test[2]); len(split) > 0 {
			t.Errorf("calm, lines and poll %v: %q", test, split)
		}
	}
}

// scatteredPages returns all the pages once so many scattered lines have failed: alone, and after a storm.
func scatteredPages(t *testing.T, few int) (pages [2]int) {
	for storms := range pages {
		s := newSmallCarrier(t)
		s.play(10, seen{clear: span(0, storms*smallCarrier)})
		s.play(80, seen{})
		s.play(40, seen{clear: every(smallCarrier/few, 0, few)})
		if pages[storms] = s.pages(); !s.holder(0).Paging() {
			t.Errorf("%d faults are in %q", few, s.holder(0).Headline())
		}
	}
	return pages
}

func TestScatteredFaultsPageAfterAResolvedStormAsTheyWouldWithout(t *testing.T) {
	for _, few := range []int{smallCarrier / 40, smallCarrier / 25} {
		if pages := scatteredPages(t, few); pages != [2]int{1, 2} {
			t.Errorf("%d faults page %d times, and %d times after a storm", few, pages[0], pages[1]-1)
		}
	}
}

// portDiesInARecoveringNode has so many of its lines down in each window, and reports whether a new incident pages for it.
func portDiesInARecoveringNode(t *testing.T, down ...int) bool {
	s := newSmallPortsOf(t, 16, 8)
	s.play(150, seen{clear: span(0, 128)})
	s.play(8, seen{})
	for _, count := range down {
		s.play(1, seen{clear: span(16, count)})
	}
	s.play(40, seen{clear: span(16, 16)})
	return slices.ContainsFunc(s.saved[1:], func(i saved) bool { return i.Paging() })
}

func TestAPortThatDiesInARecoveringNodePages(t *testing.T) {
	if !portDiesInARecoveringNode(t, 3, 5, 8, 10, 13, 16) {
		t.Error("it paged nobody")
	}
}

func TestTheFirstThreeLinesOfADeadPortDoNotPassForItsNodesRelapse(t *testing.T) {
	if !portDiesInARecoveringNode(t, 3, 6, 9, 12, 14, 16) {
		t.Error("it is part of the node's incident, and pages nobody")
	}
}

func TestAPortThatDiesOnSlowPollsPagesJustAfterItsNodesBriefOutage(t *testing.T) {
	for _, lasted := range []int{10, 40} {
		for _, poll := range []int{6, 15, 30} {
			s := newSmallPortsOf(t, 12, 20)
			s.play(lasted, seen{clear: span(0, 240)})
			s.play(8, seen{})
			s.failPolledAtRandom(nil, span(0, 12), poll, 1)
			if holder := s.holder(0); holder.ID == 1 || !holder.Paging() {
				t.Errorf("after %d windows, polled every %d: %q", lasted, poll, s.titles())
			}
		}
	}
}

// One line a window looks like a draw from the whole node, and those that are left are too few to page.
func TestASmallPortThatDiesOnSlowPollsDoesNotVanishInItsNodesRelapse(t *testing.T) {
	for _, poll := range []int{6, 15, 30} {
		for seed := range uint64(10) {
			s, scattered := newSmallPortsOf(t, 12, 20), every(5, 13, 45)
			s.play(60, seen{clear: span(0, 240)})
			s.play(8, seen{})
			s.play(1, seen{clear: scattered})
			s.failPolledAtRandom(scattered, span(0, 12), poll, seed)
			if len(s.titles()) != 2 || !s.saved[0].Paging() {
				t.Errorf("polled every %d, seed %d: %q", poll, seed, s.titles())
			}
		}
	}
}

func TestPartOfAPortThatFailsOnSlowPollsDoesNotVanishInItsNodesRelapse(t *testing.T) {
	s, scattered := newSmallPortsOf(t, 20, 12), seen{clear: every(5, 21, 43)}
	s.play(60, seen{clear: span(0, 240)})
	s.play(8, seen{})
	s.play(1, scattered)
	if !s.pagesFor(span(0, 12), 30, func() seen { return scattered }) {
		t.Errorf("the incidents are %q", s.titles())
	}
}

func TestAPortThatIsLeftOfARelapseDoesNotPage(t *testing.T) {
	for _, lasts := range []int{1, 15, 40} {
		s := newSmallPortsOf(t, 12, 20)
		s.play(60, seen{clear: span(0, 240)})
		s.play(8, seen{})
		s.play(1, seen{clear: span(12, 228)})
		s.play(lasts, seen{clear: span(0, 240)})
		if s.play(70, seen{clear: span(0, 12)}); len(s.saved) != 1 {
			t.Errorf("after %d windows: %q", lasts, s.titles())
		}
	}
}

func TestAnOlderStormThatTakesInAnIncidentWhichHasPagedPagesAgain(t *testing.T) {
	s := newSmallPortsOf(t, 20, 40)
	s.play(150, seen{clear: span(0, 800)})
	s.play(8, seen{})
	s.play(2, seen{clear: span(0, 20)})
	s.play(1, seen{clear: span(0, 60)})
	if held := s.holder(0); held.ID != 1 || held.Lines != 60 || held.pages != 2 || s.saved[1].MergedInto != 1 {
		t.Errorf("the incidents are %q", s.titles())
	}
}

func TestAPortThatDiesJustAfterScatteredFaultsIsNoStormsRelapse(t *testing.T) {
	// The more of them there are, the longer they keep a storm's pace.
	for _, test := range []struct {
		scattered   []uint32
		after, poll int
	}{
		{every(31, 21, 25), 1, 1}, {every(13, 21, 59), 3, 1}, {every(5, 21, 155), 7, 1}, {every(5, 21, 155), 1, 6},
	} {
		s := newSmallPortsOf(t, 20, 40)
		s.play(150, seen{clear: span(0, 800)})
		s.play(8, seen{})
		scattered := seen{clear: test.scattered}
		s.play(test.after, scattered)
		if !s.pagesFor(span(0, 20), test.poll, func() seen { return scattered }) {
			t.Errorf("%d windows after %d faults, polled every %d: %q", test.after, len(test.scattered), test.poll, s.titles())
		}
	}
}

// unevenRelapses returns the draws in which a relapse over ports of 1 to 48 lines pages again, on the slowest polls.
func unevenRelapses(t *testing.T, draws int) (again []uint64) {
	const perNode = 255
	builder := topology.NewBuilder(nil)
	for n := range 40 {
		for p, size := range []int{48, 48, 48, 48, 32, 16, 8, 4, 2, 1} {
			for line := range size {
				must.Get(builder.Add(fmt.Sprint(n, "-", p, "-", line), topology.Place{Region: fmt.Sprint("r", n/20), Node: fmt.Sprint("n", n), Port: fmt.Sprint("p", p)}))
			}
		}
	}
	epoch := epochOf(t, builder.Build())
	for seed := range uint64(draws) {
		s, storm := newScene(t, 40*perNode), span(0, 3*perNode)
		s.epoch = epoch
		s.play(60, seen{clear: storm})
		s.play(8, seen{})
		if s.failPolledAtRandom(nil, storm, 30, seed); len(s.titles()) > 1 {
			again = append(again, seed)
		}
	}
	return again
}

func TestARelapseOverUnevenPortsOnTheSlowestPollsPagesNoMore(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if again := unevenRelapses(t, 200); again != nil {
		t.Errorf("the draws %v paged again", again)
	}
}
