package incident_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Until it is back, it gives what a broken fibre does, and that gets its ticket at once.
func TestKnownIssueAModemThatRebootsAndLosesItsGaspGetsATicket(t *testing.T) {
	s, others := newScene(t, 10*node), every(node, 1, 9)
	s.answer(wire.SignalLost)
	s.play(12, seen{off: others, clear: span(0, 1)})
	s.play(30, seen{})
	knownbug.Shows(t, len(s.saved) > 0, "ten modems have rebooted, and there are %d tickets", len(s.saved))
}
