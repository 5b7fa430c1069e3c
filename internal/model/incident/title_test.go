package incident_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func (s *scene) expectHeadline(want string) {
	s.t.Helper()
	if got := s.saved[0].Headline(); got != want || len(s.saved) != 1 {
		s.t.Errorf("the first of %d incidents is %q, want %q", len(s.saved), got, want)
	}
}

func TestFaultyAndBlindLinesAreCountedApart(t *testing.T) {
	const where = " in port region-0/node-0/port-0"
	s := newScene(t, 10*node)
	s.play(3, seen{clear: span(0, port)})
	s.play(3, seen{clear: span(0, 12), blind: span(12, 36)})
	s.expectHeadline("12 lines faulty and 36 without data" + where + ", down from 48")
	s.play(40, seen{clear: span(0, 12), blind: span(12, 36)})
	for range 8 {
		s.play(1, seen{clear: span(0, 12)})
		s.expectHeadline("12 lines faulty" + where + ", down from 48")
	}
	s.play(6, seen{clear: span(0, 10)})
	s.expectHeadline("10 lines faulty" + where + ", down from 48")
	s.play(20, seen{})
	s.expectHeadline("48 lines faulty" + where)
}

func TestAnIncidentFollowsItsLinesToAnotherPlace(t *testing.T) {
	for moved, want := range map[uint32]string{node: "port region-0/harbour/port-0", 20: "port region-0/node-0/port-0", 30: "port region-0/harbour/port-0"} {
		s := newScene(t, 10*node)
		s.play(3, seen{clear: span(0, port)})
		before := s.epoch.Inventory
		builder := topology.NewBuilder(before)
		for line := range uint32(before.Len()) {
			place := before.Place(line)
			if line < moved {
				place.Node = "harbour"
			}
			must.Get(builder.Add(before.Name(line), place))
		}
		s.epoch = epochOf(t, builder.Build())
		s.play(1, seen{clear: span(0, port)})
		s.expectHeadline("48 lines faulty in " + want)
	}
}
