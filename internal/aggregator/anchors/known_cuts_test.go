//go:build integration

package anchors_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Lines come back in another order. The old committee goes on finding a fault, and the new one has never heard of its line.
func TestKnownIssueALineThatReturnsToAnotherCommitteeDuringACutLosesAlerts(t *testing.T) {
	onCarrier(t, simcluster.Config{Lines: 40, Collectors: 6, PerLine: 3}, oneMetric, 8, 0, func(c *carrier) {
		heal := c.Network.Cut(simnet.Touching(c.CollectorNames()...))
		c.put(client.InventoryEdit{Retire: c.faulty[1:], AcceptRisks: true})
		for _, line := range slices.Backward(c.faulty[1:]) {
			c.skip(4)
			c.put(client.InventoryEdit{Put: []client.LinePut{{Line: line}}})
		}
		c.skip(5)
		time.Sleep(time.Minute)
		heal()
		time.Sleep(6 * time.Minute)
		alerts := c.alertsIn(5, "late/addendum")
		if alerts[c.faulty[0]] != 5 {
			c.t.Errorf("in 5 windows, the alerts are %v", alerts)
		}
		knownbug.Shows(c.t, len(alerts) < len(c.faulty), "%d of %d faulty lines alert", len(alerts), len(c.faulty))
	})
}
