package listener

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Until its handshake has ended, a caller is known only by its address.
func TestKnownIssueALiarUsesUpTheLimitsOfItsAddress(t *testing.T) {
	g := newConnections(time.Second, NewSockets())
	for range MaxUnauthenticated {
		liar := visitor(g, 1)
		g.arrive(liar)
		g.chargeHandshake(liar.debtor, false)
	}
	neighbour, other := visitor(g, 1), visitor(g, 2)
	knownbug.Shows(t, !g.arrive(neighbour) && !g.inCredit(neighbour.debtor), "a collector at a liar's address is turned away")
	if !g.arrive(other) || !g.inCredit(other.debtor) {
		t.Error("a collector at another address suffers too")
	}
}
