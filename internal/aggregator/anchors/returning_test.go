//go:build integration

package anchors_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
)

// Lines come back in another order, which used to give them to committees that had never heard of them.
// After a long absence, other edits have made their committees forget the retirement.
func TestALineThatReturnsDuringACutKeepsItsCommitteeAndItsAlerts(t *testing.T) {
	for name, away := range map[string]int{"soon": 0, "after other edits": 95} {
		t.Run(name, func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 40, Collectors: 6, PerLine: 3}, oneMetric, 8, 0, func(c *carrier) {
				heal := c.Network.Cut(simnet.Touching(c.CollectorNames()...))
				c.put(client.InventoryEdit{Retire: c.faulty[1:], AcceptRisks: true})
				if away > 0 {
					c.skip(away)
					var others []client.LinePut
					for i := range 20 {
						others = append(others, client.LinePut{Line: fmt.Sprint("line-", 40+i)})
					}
					c.put(client.InventoryEdit{Put: others})
				}
				for _, line := range slices.Backward(c.faulty[1:]) {
					c.skip(4)
					c.put(client.InventoryEdit{Put: []client.LinePut{{Line: line}}})
				}
				c.skip(5)
				time.Sleep(time.Minute)
				heal()
				time.Sleep(6 * time.Minute)
				alerts := c.alertsIn(5, "late/addendum")
				if slices.ContainsFunc(c.faulty, func(line string) bool { return alerts[line] != 5 }) {
					c.t.Errorf("in 5 windows, the alerts of %v are %v", c.faulty, alerts)
				}
			})
		})
	}
}
