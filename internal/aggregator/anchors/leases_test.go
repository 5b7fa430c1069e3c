package anchors_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The operator sends the new address at once, and again until it is taken. So the delay is all the cluster's.
// A fix must still find the line that really dies meanwhile.
func TestKnownIssueALineThatGetsANewAddressDuringAnOutageAlerts(t *testing.T) {
	const moved, dead, outage = "line-3", "line-4", 6
	onCarrier(t, simcluster.Config{Lines: 30, Collectors: 3, PerLine: 3}, oneMetric, 1, 0, func(c *carrier) {
		put := func(address string) error {
			_, err := c.operator.EditInventory(c.t.Context(), client.InventoryEdit{Put: []client.LinePut{{Line: moved, Address: &address}}})
			return err
		}
		must.Do(put("192.0.2.1"))
		c.probed.Store(true)
		c.skip(2 * detect.WarmUp)

		heals := []func(){c.Isolate(0), c.Isolate(1)}
		time.AfterFunc(outage*c.Schedule.Window, func() { heals[0](); heals[1]() })
		c.loss.Store(moved, 1.0)
		c.loss.Store(dead, 1.0)
		c.Await("the new address", func() bool { return put("192.0.2.2") == nil })
		c.loss.Store(moved, 0.0)
		time.Sleep(5 * time.Minute) // The backlog is in by then.

		alerts := map[string]int{}
		for window := c.window + 1; window <= c.window+outage; window++ {
			for _, list := range []string{"set", "late"} {
				var answer struct{ Alerts []struct{ Line string } }
				must.Do(json.Unmarshal(must.Get(c.operator.Raw(c.t.Context(), fmt.Sprintf("/v1/windows/%d/%s", window, list))), &answer))
				for _, alert := range answer.Alerts {
					alerts[alert.Line]++
				}
			}
		}
		if alerts[dead] == 0 {
			c.t.Fatalf("the dead line was missed: %v", alerts)
		}
		knownbug.Shows(c.t, alerts[moved] > 0, "the healthy line alerts in %d of the outage's %d windows", alerts[moved], outage)
	})
}
