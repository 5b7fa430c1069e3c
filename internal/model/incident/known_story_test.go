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

// The eight lines work from the moment of their move.
func TestLinesThatAreMovedOutOfAnOutageOpenNoTicketForTheirNewPort(t *testing.T) {
	s := newTown(t)
	s.play(8, seen{clear: span(0, 32)})
	s.moveAway(8)
	if s.play(3, seen{clear: span(8, 24)}); len(s.saved) != 1 {
		t.Errorf("no line has alerted in the south, and there have been %d incidents: %q", len(s.saved), s.titles())
	}
}
