package incident_test

import (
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
