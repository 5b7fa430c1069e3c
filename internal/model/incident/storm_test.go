package incident_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// holder returns the live incident that has a line now.
func (s *scene) holder(line uint32) *saved {
	s.t.Helper()
	at := slices.IndexFunc(s.saved, func(i saved) bool { return slices.Contains(i.Members, line) })
	if at < 0 {
		s.t.Fatalf("line %d is in no incident", line)
	}
	return new(s.saved[at])
}

// A small carrier has three regions of five nodes, and thirty committees.
const smallRegion, smallCarrier = 5 * node, 15 * node

func newSmallCarrier(t *testing.T) *scene {
	s, builder := newScene(t, smallCarrier), topology.NewBuilder(nil)
	committees := make([]placement.Committee, 30)
	for line := range uint32(smallCarrier) {
		place := s.epoch.Inventory.Place(line)
		place.Region = fmt.Sprint("region-", line/smallRegion)
		must.Get(builder.Add(s.epoch.Inventory.Name(line), place))
		committees[line%30].Lines = append(committees[line%30].Lines, line)
	}
	s.epoch = epochOf(t, builder.Build())
	s.epoch.Committees = committees
	return s
}

var storms = map[string][]uint32{
	"everything": span(0, smallCarrier), "a region": span(0, smallRegion), "three nodes": span(0, 3*node),
	"a fifth, scattered": slices.Concat(span(0, node), every(5, node, (smallCarrier-node)/5)),
}

func TestAFaultAfterAStormHasItsOwnIncident(t *testing.T) {
	lengthy.Test(t)
	for name, storm := range storms {
		for _, calm := range []int{0, 2, 6, 10, 17, 25} {
			for _, left := range [][]uint32{nil, span(500, 1)} {
				s := newSmallCarrier(t)
				s.play(8, seen{clear: storm})
				s.play(calm, seen{clear: left})
				// Lines leave an incident after 6 quiet windows, and only then can the storm be known to be over.
				s.play(max(1, 7-calm), seen{clear: slices.Concat(left, span(port, port), span(700, 1))})
				if cut, line := s.holder(port), s.holder(700); cut.Scope.Level != incident.LevelPort || !cut.Paging() || line.Scope.Level != incident.LevelLine {
					t.Fatalf("%s, %d windows ago, with %d left: the cut is in %q and the line in %q", name, calm, len(left), cut.Title(), line.Title())
				}
				if s.play(13, seen{clear: slices.Concat(left, span(port, port))}); s.saved[0].State != incident.Resolved {
					t.Fatalf("%s, %d windows ago, with %d left: it is %s", name, calm, len(left), s.saved[0].State)
				}
			}
		}
	}
}

func TestAStormThatFlapsOrEbbsPagesOnce(t *testing.T) {
	for name, storm := range storms {
		s := newSmallCarrier(t)
		s.play(1, seen{clear: storm})
		first := len(s.saved)
		for range 3 {
			s.play(8, seen{clear: storm})
			s.play(10, seen{})
		}
		for part := 10; part > 0; part-- {
			s.play(7, seen{clear: storm[:len(storm)*part/10]})
		}
		if len(s.saved) != first {
			t.Errorf("%s: %d incidents", name, len(s.saved))
		}
	}
}

func TestACutDoesNotFollowOneOfItsLinesIntoTheSummary(t *testing.T) {
	s, broken := summarised(t)
	s.play(7, seen{clear: broken.clear[1:]})
	s.play(1, seen{clear: append(broken.clear, span(5*node, port)...)})
	s.expect("fault open critical network 499", "fault open critical port region-0/node-5/port-0 48")
}

func TestACutThatOutlastsALargerIncidentIsNotLetGo(t *testing.T) {
	for name, large := range map[string]seen{"storm": {clear: span(0, smallCarrier)}, "blindness": {blind: span(0, smallCarrier)}} {
		s := newSmallCarrier(t)
		s.play(3, large)
		large.blind = append(large.blind, span(port, port)...)
		s.play(40, large)
		s.play(40, seen{blind: append(every(97, node, 100), span(port, port)...)})
		if cut := s.holder(port); cut.Scope.String() != "port region-0/node-0/port-1" || cut.Blind != port || !cut.Paging() || s.pages() != 2 || s.saved[0].State.Live() {
			t.Errorf("after a %s: %d incidents, the first %s, and the cut in %q", name, len(s.saved), s.saved[0].State, cut.Title())
		}
	}
}

func TestLinesThatComeBackFaultyAreNoLongerCalledBlind(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(40, seen{blind: span(0, port)})
	s.play(40, seen{clear: span(0, 30)})
	s.expect("blind resolved critical port region-0/node-0/port-0 0", "fault open critical port region-0/node-0/port-0 30")
}

func TestACommitteeThatStaysDarkAfterABlindnessIsNotLetGo(t *testing.T) {
	s := newSmallCarrier(t)
	s.play(40, seen{blind: span(0, smallCarrier)})
	s.play(40, seen{blind: append(every(30, 0, smallCarrier/30), every(301, 1, 20)...)})
	s.expect("blind resolved critical network 0", "blind open critical network 480")
}

func TestAnOutageOfTheClusterIsWorseThanAnyFault(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(1, seen{deferred: true})
	if s.play(1, seen{clear: span(0, node)}); incident.WorstFirst(s.saved[0].Incident, s.saved[1].Incident) >= 0 {
		t.Errorf("%q comes after %q", s.saved[0].Title(), s.saved[1].Title())
	}
}

func TestModemsGoingOffAmongManyThatAreOffDoNotPageButAStormDoes(t *testing.T) {
	const lines, off = 100 * node, 4000
	s := newScene(t, lines)
	dark := every(23, 0, off)
	s.play(400, seen{clear: dark})
	pages := func() (count int) {
		for _, i := range s.saved {
			if i.Severity == incident.Critical {
				count++
			}
		}
		return count
	}
	before := pages()
	for window := range 60 {
		dark = append(dark, every(lines/12/23*23, 1+23*window, 12)...)
		s.play(1, seen{clear: dark})
	}
	if s.play(40, seen{clear: dark}); pages() != before {
		t.Errorf("12 scattered lines a window paged %d times", pages()-before)
	}
	if s.play(1, seen{clear: slices.Concat(dark, every(23*8, 2, 500))}); s.holder(2+23*8).Severity != incident.Critical || pages() == before {
		t.Errorf("500 at once did not page: %q", s.titles())
	}
}
