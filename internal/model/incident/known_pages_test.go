package incident_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueABlindPageOutlastsTheRulesLinesThatMadeItsTen(t *testing.T) {
	s, dark := newCarrier(t, 10*node, "page: [{by: splitter, lines: 6}]"), span(8, 8)
	s.play(2, seen{clear: span(0, 6)})
	s.play(33, seen{clear: span(0, 6), blind: dark})
	s.play(100, seen{blind: dark})
	knownbug.Shows(t, len(s.heard()) > 0, "8 lines are blind, and %q still page", s.heard())
}
