package incident_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// playPolled plays some windows in which each of some lines is polled every so many, and shows what its last poll found.
// The lines are down in the spells, which count from now.
func (s *scene) playPolled(windows, poll int, lines []uint32, blind bool, spells ...[2]int) {
	for window := range windows {
		down := slices.DeleteFunc(slices.Clone(lines), func(line uint32) bool {
			polled := window - (window+int(line))%poll
			return !slices.ContainsFunc(spells, func(spell [2]int) bool { return spell[0] <= polled && polled < spell[1] })
		})
		if blind {
			s.play(1, seen{blind: down})
		} else {
			s.play(1, seen{clear: down})
		}
	}
}

func TestAPlaceThatFailsAgainPagesOnSlowPollsAsOnQuickOnes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, lines := range []int{20, port, node, smallRegion} {
		for _, poll := range []int{1, 6, 12, 30} {
			for _, well := range []int{24, 33, 45} {
				for _, blind := range []bool{false, true} {
					s := newSmallCarrier(t)
					s.play(30, seen{})
					s.playPolled(90, poll, span(0, lines), blind, [2]int{0, 90})
					before := s.pages()
					if s.playPolled(100, poll, span(0, lines), blind, [2]int{-30, 0}, [2]int{well, 100}); s.pages() == before {
						t.Errorf("%d lines, polled every %d, well for %d, blind %v: %q", lines, poll, well, blind, s.titles())
					}
				}
			}
		}
	}
}

func TestAPlaceThatKeepsFlappingOnSlowPollsPagesForEachOutage(t *testing.T) {
	t.Parallel()
	s := newSmallCarrier(t)
	var spells [][2]int
	for flap := range 10 {
		spells = append(spells, [2]int{70 * flap, 70*flap + 40})
	}
	if s.playPolled(700, 30, span(0, port), false, spells...); s.pages() != len(spells) {
		t.Errorf("%d pages: %q", s.pages(), s.titles())
	}
}

func TestAFaultThatOnlyLateListsShowPages(t *testing.T) {
	t.Parallel()
	for _, age := range []int{6, 12, 50} {
		s, lines := newScene(t, 10*node), span(0, port)
		s.play(age, seen{undecided: lines})
		for range 60 {
			s.play(1, seen{undecided: lines})
			s.late(s.window-int64(age), lines)
		}
		if s.expect("fault open critical port region-0/node-0/port-0 48"); s.pages() != 1 || s.saved[0].Faulty() != port {
			t.Errorf("%d windows late: %d pages for %q", age, s.pages(), s.titles())
		}
		s.play(20, seen{})
		s.expect("fault resolved critical port region-0/node-0/port-0 0")
	}
}

func TestADeadCommitteePagesOnce(t *testing.T) {
	t.Parallel()
	for scope, nodes := range map[string][]int{"node region-0/node-1": {1}, "region region-0": {1, 3}, "network": {1, 3, 7, 11, 12}} {
		s := newSmallCarrier(t)
		committee := &s.epoch.Committees[0]
		committee.Lines = nil
		for _, n := range nodes {
			committee.Lines = append(committee.Lines, span(n*node, node)...)
		}
		s.play(60, seen{blind: append(every(997, 5, 10), committee.Lines...)})
		if got := s.holder(node); s.pages() != 1 || got.Scope.String() != scope {
			t.Errorf("the nodes %v: %q", nodes, s.titles())
		}
		if s.play(30, seen{}); s.saved[0].Paging() {
			t.Errorf("once it is back: %q", s.titles())
		}
	}
}

func TestAPortIsNoPartOfARelapseOnTheOtherSideOfASilence(t *testing.T) {
	t.Parallel()
	ports := make([]incident.Silence, 7)
	for n := range ports {
		ports[n].Place = incident.Place{Node: "olt-0", Port: fmt.Sprint("p", n+1)}
	}
	for name, silences := range map[string][]incident.Silence{"it is silenced": silenceOf(incident.Place{Port: "p0"}), "the rest is": ports} {
		s := newTown(t)
		s.play(40, seen{clear: span(0, 128)})
		s.play(8, seen{})
		s.silences = silences
		s.play(3, seen{clear: span(16, 112)})
		s.play(40, seen{clear: span(0, 128)})
		if s.silences = nil; !s.holder(0).Paging() || s.holder(0).Lines != 16 {
			t.Errorf("%s: the port is in %q", name, s.holder(0).Title())
		}
	}
}

func TestAFewLinesOfOnePortKeepNoWiderPageOpen(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, down := range []int{port, 3 * port, node, smallRegion} {
		for _, left := range []int{3, 9} {
			s := newSmallCarrier(t)
			s.play(40, seen{clear: span(0, down)})
			s.play(60, seen{clear: span(min(port, down-port), left)})
			if holder := s.holder(uint32(min(port, down-port))); s.saved[0].State.Live() || s.pages() != 1 || holder.Paging() || holder.Lines != left {
				t.Errorf("%d of %d lines are left: %q", left, down, s.titles())
			}
		}
	}
}

func TestASmallPortThatGoesBlindPagesThoughSomeOfItHasWarnings(t *testing.T) {
	t.Parallel()
	s := newTown(t)
	for lines := range 7 { // Too far apart to be one fault.
		s.play(40, seen{clear: span(0, lines+1)})
	}
	if s.play(10, seen{blind: span(0, 16)}); s.pages() != 1 {
		t.Errorf("%d pages: %q", s.pages(), s.titles())
	}
}

func TestAWeakPortDoesNotPageAgainForAPollInWhichSomeLinesAreClear(t *testing.T) {
	t.Parallel()
	s, dead := newScene(t, 10*node), span(0, 14)
	for _, clear := range []int{0, 12, 12} {
		s.play(1, seen{clear: append(span(14, clear), dead...), weak: span(14, port-14)})
		s.play(29, seen{clear: dead})
	}
	if s.pages() != 1 {
		t.Errorf("%d pages: %q", s.pages(), s.titles())
	}
}

func TestAPortThatGoesDarkJustAfterAGapPagesAtOnce(t *testing.T) {
	s, dark := newScene(t, 10*node), seen{blind: span(0, port)}
	s.play(1, dark)
	s.play(1, seen{})
	s.play(2, dark)
	s.expect("blind open critical port region-0/node-0/port-0 48")
}

func TestANodeThatGoesDarkJustAfterASmallFaultHasItsOwnPage(t *testing.T) {
	s, few := newScene(t, 10*node), append(span(0, 6), span(port, 6)...)
	s.play(8, seen{clear: few})
	s.play(2, seen{blind: span(0, node)})
	s.expect("fault open critical node region-0/node-0 12", "blind open critical node region-0/node-0 948")
}

func TestOneLinesBlipHidesNoReturn(t *testing.T) {
	s, left := newScene(t, 10*node), span(0, 2*node)
	s.play(40, seen{clear: span(0, 5*node)})
	s.play(14, seen{clear: left})
	s.play(3, seen{clear: span(0, 2*node+1)})
	s.play(17, seen{clear: left})
	if s.play(1, seen{clear: span(0, 5*node)}); s.pages() != 2 {
		t.Errorf("%d pages: %q", s.pages(), s.titles())
	}
}

func TestRepairsOfACutThatAlsoLeftAFewLinesBlindPageNobody(t *testing.T) {
	t.Parallel()
	for _, faulty := range []int{14, 30} {
		for blind := 1; blind < 10; blind += 2 {
			for left := 1; left < 10; left += 2 {
				s, dark := newScene(t, 2*node), span(faulty, blind)
				s.play(40, seen{clear: span(0, faulty), blind: dark})
				if s.play(80, seen{clear: span(0, left), blind: dark}); s.pages() != 1 {
					t.Errorf("%d pages with %d of %d lines left, and %d blind: %q", s.pages(), left, faulty, blind, s.titles())
				}
			}
		}
	}
}

func TestAFewFaultyAndAFewBlindLinesThatFailAgainTogetherAreAnotherOutage(t *testing.T) {
	t.Parallel()
	cut := func(faulty int) seen { return seen{clear: span(0, faulty), blind: span(faulty, 16-faulty)} }
	for _, faultyAtFirst := range []int{0, 8, 16} {
		s := newTown(t)
		s.play(3, cut(faultyAtFirst))
		acknowledged := s.window
		s.play(40, cut(faultyAtFirst))
		if s.play(8, seen{}); s.saved[0].Struck > acknowledged {
			t.Errorf("with %d faulty at first, one outage counts as two", faultyAtFirst)
		}
		if s.play(3, cut(8)); s.saved[0].Struck <= acknowledged {
			t.Errorf("with %d faulty at first, the second outage is not seen: %q", faultyAtFirst, s.titles())
		}
	}
}
