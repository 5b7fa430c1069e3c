package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// edit begins an epoch with those lines of an inventory that keep returns true for. It may move them.
func (s *scene) edit(from *topology.Inventory, keep func(line uint32, at *topology.Place) bool) {
	builder := topology.NewBuilder(s.epoch.Inventory)
	for line := range uint32(from.Len()) {
		if at := from.Place(line); keep(line, &at) {
			must.Get(builder.Add(from.Name(line), at))
		}
	}
	s.epoch = epochOf(s.t, builder.Build())
}

func TestLinesThatReturnToTheInventoryWarmUpLikeNewOnes(t *testing.T) {
	t.Parallel()
	for lines, warmUp := range map[int]int{16: 100, 128: 100, 320: 30} {
		for _, away := range []int{1, 50} {
			s := newTown(t)
			whole := s.epoch.Inventory
			s.play(40, seen{})
			s.edit(whole, func(line uint32, _ *topology.Place) bool { return int(line) >= lines })
			s.play(away, seen{})
			s.edit(whole, func(uint32, *topology.Place) bool { return true })
			if s.play(warmUp, seen{blind: span(0, lines)}); len(s.saved) > 0 {
				t.Errorf("%d lines, away for %d windows: %q", lines, away, s.titles())
			}
		}
	}
}

func TestALineThatIsMovedAwayDoesNotWidenItsIncident(t *testing.T) {
	t.Parallel()
	for kind, down := range ways {
		s := newTown(t)
		s.play(40, down(span(0, 16)))
		s.edit(s.epoch.Inventory, func(line uint32, at *topology.Place) bool {
			if line == 0 {
				*at = s.epoch.Inventory.Place(600)
			}
			return true
		})
		s.play(40, down(span(0, 16)))
		if cut := s.holder(1); cut.ID != 1 || cut.Scope.String() != "port north/olt-0/p0" || cut.Lines != 15 || s.pages() != 1 {
			t.Errorf("%s: %q", kind, s.titles())
		}
		if kind == incident.Fault && s.holder(0).Scope.Region != "south" {
			t.Errorf("the line is in %q", s.holder(0).Title())
		}
	}
}

// Every window has an epoch, in which lines come, go and move. A line is blind for its first 20 windows.
func TestACutAndSilencedWorkPageOnceThroughADayOfEdits(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(3) {
		s, random := newTown(t), rand.New(rand.NewPCG(seed, 4))
		town, names := s.epoch.Inventory, topology.SyntheticInventory(900)
		places, arrived := map[uint32]topology.Place{}, map[uint32]int64{}
		for line := range uint32(town.Len()) {
			places[line] = town.Place(line)
		}
		s.silences = silenceOf(incident.Place{Node: "olt-1"})
		for next := uint32(town.Len()); next < 900; next++ {
			somewhere := func() topology.Place { return town.Place(256 + random.Uint32N(384)) }
			places[next], arrived[next] = somewhere(), s.window
			line := random.Uint32N(next)
			if _, present := places[line]; !present {
				places[line], arrived[line] = somewhere(), s.window
			} else if places[line] = somewhere(); random.IntN(2) == 0 {
				delete(places, line)
			}
			s.edit(names, func(line uint32, at *topology.Place) (present bool) {
				*at, present = places[line]
				return present
			})
			var now seen
			for line := range places {
				if id, _ := s.epoch.Inventory.Lookup(names.Name(line)); s.window-arrived[line] < 20 {
					now.blind = append(now.blind, id)
				} else if id < 256 {
					now.clear = append(now.clear, id)
				}
			}
			s.play(1, now)
		}
		var got []string
		for _, i := range s.saved {
			if i.pages > 0 {
				work := []incident.Silence{{ID: 1, Place: s.silences[0].Place}}
				got = append(got, fmt.Sprint(i.Scope, " ", i.pages, " ", incident.IndexSilences(work).Cover(incident.LinesOf(i.cohorts), s.epoch.Inventory, nil).By))
			}
		}
		if want := []string{"node north/olt-0 1 0", "node north/olt-1 1 1"}; !slices.Equal(got, want) {
			t.Errorf("seed %d: the places, their pages and their silences are %q", seed, got)
		}
	}
}

func TestASilenceCoversTheLinesThatComeIntoItsPlaceAndNotThoseThatLeave(t *testing.T) {
	t.Parallel()
	s := newTown(t)
	town := s.epoch.Inventory
	s.silences = silenceOf(incident.Place{Node: "olt-0", Port: "p0"})
	s.play(1, seen{})
	s.edit(topology.SyntheticInventory(642), func(line uint32, at *topology.Place) bool {
		switch line {
		case 0:
			*at = town.Place(16)
		case 16, 17, 640, 641:
			*at = town.Place(0)
		default:
			*at = town.Place(line)
		}
		return true
	})
	s.play(1, seen{clear: append(span(0, 32), 640, 641)})
	s.expect("fault open critical port north/olt-0/p1 15", "fault open critical port north/olt-0/p0 19")
}

func TestAnIncidentThatAnEditHasWidenedSwallowsNoOtherOutage(t *testing.T) {
	t.Parallel()
	for kind, down := range ways {
		for _, to := range []uint32{node, smallRegion} {
			s, cut, other := newSmallCarrier(t), span(0, port), span(3*node, node)
			s.play(3, down(cut))
			s.edit(s.epoch.Inventory, func(line uint32, at *topology.Place) bool {
				if line < port/2 {
					*at = s.epoch.Inventory.Place(to)
				}
				return true
			})
			if s.play(3, down(cut)); s.pages() != 1 || s.saved[0].Scope.Node != "" || s.saved[0].Lines != port {
				t.Errorf("%s: after the edit, %d pages: %q", kind, s.pages(), s.titles())
			}
			if s.play(2, down(slices.Concat(cut, other))); s.pages() != 2 {
				t.Errorf("%s: after a node has died too, %d pages: %q", kind, s.pages(), s.titles())
			}
		}
	}
}

func TestADeadNodeThatIsRenamedPiecemealPagesOnce(t *testing.T) {
	t.Parallel()
	for kind, down := range ways {
		for _, step := range []int{1, 2, 16, 50} {
			s, dead, order := newTown(t), span(0, 128), shuffled(span(0, 128), 3)
			s.play(40, down(dead))
			for some := range slices.Chunk(order, step) {
				s.edit(s.epoch.Inventory, func(line uint32, at *topology.Place) bool {
					if slices.Contains(some, line) {
						at.Node = "renamed"
					}
					return true
				})
				s.play(1, down(dead))
			}
			s.expect(string(kind) + " open critical node north/renamed 128")
			if s.play(2, down(span(0, 144))); s.saved[0].pages != 1 || s.pages() != 2 {
				t.Errorf("%s, %d at a time: it and the next node's port gave %d pages", kind, step, s.pages())
			}
		}
	}
}

// idsOf returns the ids that some lines of an earlier inventory have now.
func (s *scene) idsOf(earlier *topology.Inventory, lines []uint32) (ids []uint32) {
	for _, line := range lines {
		if id, found := s.epoch.Inventory.Lookup(earlier.Name(line)); found && s.epoch.Inventory.Active(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestADeadNodeThatIsRetiredAndAddedAgainPagesOnce(t *testing.T) {
	t.Parallel()
	for _, step := range []int{2, 16, 128} {
		for _, name := range []string{"olt-0", "renamed"} {
			s, dead := newTown(t), span(0, 128)
			town := s.epoch.Inventory
			s.play(40, seen{clear: dead})
			for some := range slices.Chunk(dead, step) {
				for _, back := range []bool{false, true} {
					s.edit(town, func(line uint32, at *topology.Place) bool {
						if line <= some[len(some)-1] {
							at.Node = name
						}
						return back || !slices.Contains(some, line)
					})
					s.play(2, seen{clear: s.idsOf(town, dead), blind: s.idsOf(town, some)})
				}
				if changes := s.step(s.record(seen{clear: s.idsOf(town, dead)})); changes[0].Unseen != 0 {
					t.Fatal("its own lines would end an acknowledgement")
				}
			}
			if s.expect("fault open critical node north/" + name + " 128"); s.pages() != 1 {
				t.Errorf("%d at a time: %d pages", step, s.pages())
			}
		}
	}
}

func TestANodeThatIsAddedAgainPagesIfItsPageHasEndedOrItHasBeenWell(t *testing.T) {
	t.Parallel()
	for away, well := range map[int]int{20: 0, 1: 3} {
		s := newTown(t)
		town := s.epoch.Inventory
		s.play(40, seen{clear: span(0, 128)})
		s.edit(town, func(line uint32, _ *topology.Place) bool { return line >= 128 })
		s.play(away, seen{})
		s.edit(town, func(uint32, *topology.Place) bool { return true })
		s.play(well, seen{})
		if s.play(1, seen{clear: span(town.Len(), 128)}); s.pages() != 2 {
			t.Errorf("away for %d windows and well for %d: %d pages", away, well, s.pages())
		}
	}
}

func TestANewRegionPagesOnlyIfHalfOfItIsNotEvenWarmingUp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		polled func(line uint32) bool
		pages  int
	}{
		"all":           {func(uint32) bool { return true }, 0},
		"four in five":  {func(line uint32) bool { return line%5 > 0 }, 0},
		"every other":   {func(line uint32) bool { return line%2 > 0 }, 1},
		"the last half": {func(line uint32) bool { return line >= 800 }, 1},
		"none":          {func(uint32) bool { return false }, 1},
	} {
		s := newTown(t)
		whole := s.epoch.Inventory
		s.edit(whole, func(_ uint32, at *topology.Place) bool { return at.Region == "north" })
		s.play(40, seen{})
		s.edit(whole, func(uint32, *topology.Place) bool { return true })
		s.warming = func(lines lineset.Set) lineset.Set { return lines.Where(test.polled) }
		for _, windows := range []int{40, 80} {
			if s.play(windows, seen{blind: span(640, 320)}); s.pages() != test.pages {
				t.Errorf("%s polled: %q", name, s.titles())
			}
		}
		s.warming = nil
		if s.play(8, seen{blind: span(640, 320)}); s.pages() != 1 {
			t.Errorf("%s polled, and then none: %q", name, s.titles())
		}
	}
}

// moveAway begins an epoch in which the first lines of a town are on a new port of its other region.
func (s *scene) moveAway(lines uint32) {
	s.edit(s.epoch.Inventory, func(line uint32, at *topology.Place) bool {
		if line < lines {
			*at = topology.Place{Region: "south", Node: "olt-4", Port: "spare"}
		}
		return true
	})
}

func TestLinesThatWereMovedOutOfAnOutageFailInTheirNewPlace(t *testing.T) {
	t.Parallel()
	for kind, down := range ways {
		for _, calm := range []int{10, 60} {
			for _, moved := range []uint32{4, 16} {
				s := newTown(t)
				s.play(4, down(span(0, 128)))
				s.play(8, down(span(16, 112)))
				s.moveAway(moved)
				s.play(calm, down(span(16, 112)))
				s.play(4, down(append(span(0, int(moved)), span(16, 112)...)))
				if got := s.holder(0); got.Scope.String() != "port south/olt-4/spare" || got.Paging() != (moved >= 10) {
					t.Errorf("%s, %d lines, after %d windows: %q", kind, moved, calm, s.titles())
				}
			}
		}
	}
}

func TestAnIncidentThatComesBackAfterAMoveNamesTheNewPlace(t *testing.T) {
	t.Parallel()
	for _, lines := range []int{1, 16} {
		for _, calm := range []int{8, 30} { // It is recovering, or resolved.
			s := newTown(t)
			s.play(4, seen{clear: span(0, lines)})
			s.play(calm, seen{})
			s.moveAway(uint32(lines))
			s.play(2, seen{})
			if s.play(1, seen{clear: span(0, 1)}); s.holder(0).Scope.Node != "olt-4" {
				t.Errorf("%d lines, after %d windows: it is in %s", lines, calm, s.holder(0).Scope.Place)
			}
		}
	}
}
