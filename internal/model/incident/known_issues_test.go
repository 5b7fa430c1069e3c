package incident_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Modems that are slow to start go from off to blind too. Collectors could tell the two apart, but are not asked.
func TestKnownIssueANodeThatGoesDarkInAPowerCutPagesLate(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(10, seen{off: span(0, node)})
	s.play(12, seen{blind: span(0, node)})
	knownbug.Shows(t, s.pages() == 0, "after 2 minutes there are %d pages", s.pages())
}

// The port could page with its other nine lines. But it is by its own lines that a page ends, and takes new ones.
func TestKnownIssueARulesPageEndsWhenItsPortNeedsItsLines(t *testing.T) {
	s := withHospitals(t, byHospital, 0)
	s.play(2, seen{clear: span(0, 1)})
	s.play(2, seen{clear: span(0, 10)})
	knownbug.Shows(t, !s.saved[0].Paging(), "the hospital is down, and the pages are %q", s.titles())
}

// Such a port could be chance, so its lines are in no incident of a place, and the rule counts each by itself.
func TestKnownIssueScatteredFaultsHideAFewLinesOfAPortFromALabelsRule(t *testing.T) {
	s := newScene(t, 100*node)
	s.label("page: [{label: tier=vip, lines: 3}]", map[string][]uint32{"tier=vip": span(0, 3)})
	others := every(2*node, node, 40)
	s.play(2, seen{clear: others})
	s.play(60, seen{clear: slices.Concat(span(0, 3), others)})
	knownbug.Shows(t, s.pages() == 0, "three labelled lines of a port have failed together, and there are %d pages", s.pages())
}
