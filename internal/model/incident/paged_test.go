package incident_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAYoungIncidentOutlivesTheWindowsThatARestoreLoses(t *testing.T) {
	for _, age := range []int{1, 10, 25, 70} {
		for _, gap := range []int64{50, 130, 5000} {
			s, dead := newScene(t, 10*node), seen{clear: span(0, port)}
			s.play(40, seen{})
			s.play(age, dead)
			before := s.titles()
			s.window += gap
			if s.play(40, dead); len(before) != 1 || !slices.Equal(s.titles(), before) {
				t.Errorf("%d windows old, %d lost: %q became %q", age, gap, before, s.titles())
			}
		}
	}
}

// flap plays an old outage that recovers and comes back, which must page nobody.
func (s *scene) flap(lines []uint32, poll int) {
	s.t.Helper()
	s.play(150, seen{clear: lines})
	s.play(8, seen{})
	if s.pagesFor(lines, poll, func() seen { return seen{} }) || len(s.saved) != 1 || s.saved[0].Flaps != 1 {
		s.t.Fatalf("polled every %d windows, a flap gave %q", poll, s.titles())
	}
}

func TestAFlapHidesNoNewOutage(t *testing.T) {
	for _, size := range []int{port, node} {
		for _, poll := range []int{1, 6} {
			s, old := newSmallCarrier(t), seen{clear: span(0, 3*size)}
			if size == port {
				old.clear = span(0, node/2)
			}
			s.flap(old.clear, poll)
			s.play(10, old)
			if !s.pagesFor(span(len(old.clear), size), poll, func() seen { return old }) {
				t.Errorf("%d lines, polled every %d windows, paged nobody: %q", size, poll, s.titles())
			}
		}
	}
}

func TestTheLinesOfAFlapStayInTheirIncident(t *testing.T) {
	for _, poll := range []int{1, 6} {
		s, old := newSmallCarrier(t), seen{clear: span(0, 3*node)}
		s.flap(old.clear, poll)
		if s.play(70, old); len(s.saved) != 1 || s.saved[0].Lines != 3*node {
			t.Errorf("polled every %d windows: %q", poll, s.titles())
		}
	}
}

func TestAWideOutageThatRelapsesOnSlowPollsPagesNoMore(t *testing.T) {
	lengthy.Test(t)
	for name, storm := range storms {
		for seed := range uint64(4) {
			s, lines := newSmallCarrier(t), slices.Clone(storm)
			s.play(150, seen{clear: lines})
			s.play(8, seen{})
			before := s.pages()
			if seed > 0 { // The lines are polled in any order.
				rand.New(rand.NewPCG(seed, 1)).Shuffle(len(lines), reflect.Swapper(lines))
			}
			if s.pagesFor(lines, 30, func() seen { return seen{} }) || s.pages() != before || s.saved[0].Lines != len(lines) {
				t.Errorf("%s, seed %d: the incidents are %q", name, seed, s.titles())
			}
		}
	}
}

func TestAResolvedWideOutageThatReturnsOnSlowPollsKeepsItsNumber(t *testing.T) {
	lengthy.Test(t)
	for name, storm := range storms {
		s, lines := newSmallCarrier(t), slices.Clone(storm)
		s.play(150, seen{clear: lines})
		s.play(30, seen{})
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(lines), reflect.Swapper(lines))
		if !s.pagesFor(lines, 30, func() seen { return seen{} }) || s.holder(0).Lines != len(lines) || s.holder(0).ID != 1 {
			t.Errorf("%s: the incidents are %q", name, s.titles())
		}
	}
}

func relapseNodeByNode(t *testing.T) *scene {
	s := newSmallCarrier(t)
	s.play(150, seen{clear: span(0, smallRegion)})
	s.play(8, seen{})
	for nodes := range 5 {
		s.play(6, seen{clear: span(0, (nodes+1)*node)})
	}
	return s
}

func TestAWideRelapseThatIsPolledNodeByNodeKeepsItsNumber(t *testing.T) {
	if s := relapseNodeByNode(t); s.holder(0).ID != 1 || s.holder(0).Lines != smallRegion || s.pages() > 4 { // The first page, two nodes', and the region's again.
		t.Errorf("%d pages, and the incidents are %q", s.pages(), s.titles())
	}
}

// Nodes that return a minute apart give the same alerts as nodes that die for new reasons just after their region's
// repair. Those must page, so these do too, and as often as they would with no outage before them.
func TestLimitAWideRelapseThatComesNodeByNodePagesAsNewOutagesWould(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	fresh := newSmallCarrier(t)
	for nodes := range 5 {
		fresh.play(6, seen{clear: span(0, (nodes+1)*node)})
	}
	if s := relapseNodeByNode(t); s.pages() != 1+fresh.pages() {
		t.Errorf("%d pages, and %d for new outages: %q", s.pages(), fresh.pages(), s.titles())
	}
}

func TestTenSlowlyPolledLinesPageWithinAnOldOutage(t *testing.T) {
	for _, size := range []int{10, 11, 12} {
		for _, lines := range []int{node / 2, 3 * node} {
			s, now := newSmallCarrier(t), seen{clear: span(0, lines)}
			s.play(150, now)
			for window := range 30 {
				now.clear = span(0, lines+1+window*(size-1)/29)
				s.play(1, now)
			}
			if holder := s.holder(uint32(lines)); holder.ID == 1 || !holder.Paging() {
				t.Errorf("%d lines beside %d: %q", size, lines, s.titles())
			}
		}
	}
}

func TestAnOutageThatBeginsAsOldLinesComeBackPages(t *testing.T) {
	lengthy.Test(t)
	for _, sizes := range [][2]int{{node / 2, port}, {3 * node, port}, {3 * node, node}, {node, node}} {
		for _, poll := range []int{1, 6, 30} {
			s, old, dead := newSmallCarrier(t), span(0, sizes[0]), span((sizes[0]+port-1)/port*port, sizes[1])
			s.play(150, seen{clear: old})
			s.play(8, seen{})
			polled, window := []uint32(nil), 0
			paged := s.pagesFor(dead, poll, func() seen {
				polled, window = append(polled, every(poll, window%poll, len(old)/poll)...), window+1
				return seen{clear: polled}
			})
			if !paged || s.holder(0).ID != 1 {
				t.Errorf("%d old lines and %d new, polled every %d windows: %q", len(old), len(dead), poll, s.titles())
			}
		}
	}
}

func TestAWeakPortPagesBesideASummary(t *testing.T) {
	lengthy.Test(t)
	for _, poll := range []int{1, 6, 30} {
		for _, c := range [][2]int{{40, 12}, {40, 20}, {40, port}, {400, 12}, {400, port}} {
			age, size := c[0], c[1]
			pages := func(s *scene, w seen) bool {
				s.play(age, w)
				for window := range 3*poll + 4 {
					w.weak = nil
					for n, line := range span(2*port, size) { // A weak verdict stands once the poll before backs it.
						if since := window - n*poll/size; since == 0 || since >= poll {
							w.weak = append(w.weak, line)
						}
					}
					s.play(1, w)
				}
				holder := s.holder(2 * port)
				return holder.Paging() && holder.Scope.Level == "port"
			}
			alone := newScene(t, 2*region)
			s, broken := summarised(t)
			broken.clear = append(broken.clear, every(node, node+7, 10)...) // Single lines crowd the list.
			if !pages(alone, seen{}) || !pages(s, broken) {
				t.Errorf("%d lines polled every %d windows, %d after the summary: %q, and alone %q", size, poll, age, s.titles(), alone.titles())
			}
		}
	}
}

func TestANewOutageNeverMergesIntoAFlapWithoutAPage(t *testing.T) {
	for _, stragglers := range []int{1, port} {
		s, old, dead := newSmallCarrier(t), span(0, node/2), span(node-port, port)
		s.play(150, seen{clear: old})
		s.play(8, seen{})
		s.play(3, seen{clear: old[stragglers:]})
		s.play(2, seen{clear: slices.Concat(old[stragglers:], dead)})
		s.play(5, seen{clear: slices.Concat(old, dead)})
		if holder := s.holder(dead[0]); holder.ID == 1 && holder.pages < 2 || !holder.Paging() {
			t.Errorf("%d lines came late, and the incidents are %q", stragglers, s.titles())
		}
	}
}

func TestAnOutageAmongTheBlindLinesOfAFaultPages(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		for _, well := range []int{0, 3} {
			for _, poll := range []int{1, 6, 30} {
				s, cut := newSmallCarrier(t), seen{clear: span(0, port)}
				s.play(3, cut)
				cut.blind = span(port, node-port)
				s.play(70, cut)
				if cut.blind = nil; repaired {
					cut.clear = nil
				}
				s.play(well, cut)
				dead, window := span(3*port, port), 0
				if !s.pagesFor(dead, poll, func() seen { // A line is blind until it is polled.
					window++
					cut.blind = slices.DeleteFunc(slices.Clone(dead), func(line uint32) bool { return int(line-dead[0])%poll < window })
					return cut
				}) {
					t.Errorf("repaired %v, well for %d windows, polled every %d: %q", repaired, well, poll, s.titles())
				}
			}
		}
	}
}

func TestAnOutageWithBlindLinesPagesNoMoreAfterAGapInItsSamples(t *testing.T) {
	for _, late := range []int{0, 10} { // So many windows after the first, more of its lines show their fault.
		s, cut := newSmallCarrier(t), seen{clear: span(0, port), blind: span(port, node-port)}
		s.play(3+late, cut)
		cut = seen{clear: span(0, 5*port), blind: span(5*port, node-5*port)}
		s.play(100, cut)
		before := s.pages()
		s.play(40, seen{blind: span(0, node)})
		if s.play(10, cut); s.pages() != before {
			t.Errorf("%d windows late: %q", late, s.titles())
		}
	}
}

func TestAFlapHidesNoOutageOfLinesThatWereOnlyBlind(t *testing.T) {
	for _, together := range []bool{false, true} {
		s, old := newSmallCarrier(t), seen{clear: span(0, node/2)}
		s.play(3, old)
		s.play(20, seen{clear: old.clear, blind: span(node/2, port)})
		s.play(150, old)
		if s.play(8, seen{}); !together {
			s.play(5, old)
		}
		if !s.pagesFor(span(node/2, port), 1, func() seen { return old }) {
			t.Errorf("together %v: %q", together, s.titles())
		}
	}
}

func TestPartOfAStormThatFailsAgainPages(t *testing.T) {
	lengthy.Test(t)
	for _, size := range []int{port, node, smallRegion} {
		for _, poll := range []int{1, 6, 15, 30} {
			s := newSmallCarrier(t)
			s.play(40, seen{clear: span(0, smallCarrier)})
			if s.play(8, seen{}); !s.pagesFor(span(0, size), poll, func() seen { return seen{} }) {
				t.Errorf("%d lines, polled every %d windows: %q", size, poll, s.titles())
			}
		}
	}
}

func TestANodeOfSmallPortsThatFailsInARecoveringStormPages(t *testing.T) {
	for _, perPort := range []uint32{1, 8} {
		for _, nodes := range []int{3, 5} {
			for _, poll := range []int{1, 6, 15} {
				s, builder := newScene(t, 10*node), topology.NewBuilder(nil)
				for line := range uint32(10 * node) {
					place := s.epoch.Inventory.Place(line)
					place.Port = fmt.Sprint("port-", line/perPort)
					must.Get(builder.Add(s.epoch.Inventory.Name(line), place))
				}
				s.epoch = epochOf(t, builder.Build())
				s.play(40, seen{clear: span(0, nodes*node)})
				s.play(8, seen{})
				modems := every(node/2, node, 2*nodes-2)
				if !s.pagesFor(span(0, node), poll, func() seen { return seen{clear: modems} }) {
					t.Errorf("%d lines a port, %d nodes, polled every %d windows: %q", perPort, nodes, poll, s.titles())
				}
			}
		}
	}
}

func TestAFewFaultsBringNoResolvedStormBack(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(40, seen{clear: span(0, 3*port)})
	s.play(30, seen{})
	if s.pagesFor(every(port-10, 0, 4), 1, func() seen { return seen{} }) {
		t.Errorf("the incidents are %q", s.titles())
	}
}

func TestTheRestOfAPortPagesWhileHalfOfItIsInARelapse(t *testing.T) {
	s, half := newSmallCarrier(t), seen{clear: every(2, 0, smallRegion/2)}
	s.play(60, half)
	s.play(8, seen{})
	if s.play(13, half); !s.pagesFor(every(2, 5*port+1, port/2), 1, func() seen { return half }) {
		t.Errorf("the incidents are %q", s.titles())
	}
}
