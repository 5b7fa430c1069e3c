package listener

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Until its handshake has ended, a caller with no ticket is known only by its address.
func TestKnownIssueALiarDelaysTheFirstConnectionsFromItsAddress(t *testing.T) {
	admitted := 0
	onSite(t, func(s site) {
		admitted = admittedInFlood(s.collector("liar"), func() bool { return s.collector("new")() })
	})
	knownbug.Shows(t, admitted < 5, "a collector that has just started at a liar's address got in %d times of 10", admitted)
}
