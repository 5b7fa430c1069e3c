package incident_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueAnOutageThatIsOverBeforeItsAlertsComePagesNobody(t *testing.T) {
	t.Parallel()
	s := newTown(t)
	s.play(1, seen{undecided: span(0, 128)})
	s.play(50, seen{})
	s.late(s.window-50, span(0, 128))
	knownbug.Shows(t, s.pages() == 0, "a node was down, and it is only recorded")
}
