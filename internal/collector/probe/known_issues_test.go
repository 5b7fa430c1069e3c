package probe

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// The break is beyond the collector's own link, and leaves its way to the aggregators whole.
func TestKnownIssueACollectorThatLosesOnlyItsPathToItsLinesBlamesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 20)
		w.change(func() { w.dead = func(netip.AddrPort) bool { return true } })
		got := w.watch(10 * time.Second)
		knownbug.Shows(t, len(got.lost) == 20, "%d of 20 healthy lines lose their probes", len(got.lost))
	})
}
