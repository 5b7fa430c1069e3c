package incident_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueABlindPageOutlastsTheRulesLinesThatMadeItsTen(t *testing.T) {
	s, dark := newCarrier(t, 10*node, "page: [{by: splitter, lines: 6}]"), span(8, 8)
	s.play(2, seen{clear: span(0, 6)})
	s.play(33, seen{clear: span(0, 6), blind: dark})
	s.play(100, seen{blind: dark})
	knownbug.Shows(t, len(s.heard()) > 0, "8 lines are blind, and %q still page", s.heard())
}

func TestKnownIssueOneModemRingsAgainBesideNineLinesOfARulesPage(t *testing.T) {
	s, splitter := newScene(t, 10*node), span(0, 9)
	s.label("page: [{by: splitter, lines: 4}]", map[string][]uint32{"splitter=S0": splitter})
	s.play(8, seen{clear: splitter})
	for range 2 {
		s.play(8, seen{clear: span(0, 10)})
		s.play(65, seen{clear: splitter})
	}
	knownbug.Shows(t, s.pages() > 2, "a splitter and its port were never repaired, and %d pages have rung", s.pages())
}

func TestKnownIssueADarkNodeRingsAgainForItsPortsWithoutPower(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(70, seen{off: span(port, node-port)})
	for range 60 {
		w := s.record(seen{blind: span(0, node)})
		w.Unpolled = slices.Clone[lineset.Set]
		s.step(w)
	}
	knownbug.Shows(t, s.pages() > 1, "one node is dark, and %d pages have rung", s.pages())
}
