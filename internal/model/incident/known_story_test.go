package incident_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueAPortsIncidentIsDatedByALinesEarlierBlip(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(1, seen{clear: span(0, 1)})
	s.play(2, seen{})
	s.play(1, seen{clear: span(0, port)})
	early := s.window - s.holder(1).Window
	knownbug.Shows(t, early > 0, "it opened %d windows before the port failed", early)
}
