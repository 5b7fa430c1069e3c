//go:build integration

package anchors_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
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

// The collectors' clocks stand still for 50 s of the power cut, and no others do.
func TestKnownIssueAFaultInAnOutageIsRecordedLateIfOnlyItsCollectorsClocksAreBehind(t *testing.T) {
	loseAFaultToWrongClocks(t, 50*time.Second)
}

// Their poller's samples then seem too late.
func TestKnownIssueAFaultInAnOutageIsLostIfOnlyItsCollectorsClocksAreAhead(t *testing.T) {
	loseAFaultToWrongClocks(t, -200*time.Second)
}

// A line dies a minute before the cluster is back.
func loseAFaultToWrongClocks(t *testing.T, behind time.Duration) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		c.giveDisks(c.CollectorNames())
		restart := c.crashFirst(3)
		time.Sleep(-behind) // The cluster's time never goes back.
		for _, a := range c.Aggregators {
			a.SetClock(behind)
		}
		c.poller = func(ctx context.Context, name string, collector http.Handler) {
			network.poll(ctx, name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				rows := strings.ReplaceAll(string(must.Get(io.ReadAll(r.Body))), "\n", fmt.Sprintln("", time.Now().Add(behind).UnixNano()))
				collector.ServeHTTP(w, httptest.NewRequest(r.Method, r.URL.Path, strings.NewReader(rows)))
			}))
		}
		c.restart(c.CollectorNames()...)
		time.Sleep(time.Minute)
		network.addresses.Delete("line-3")
		c.window = c.Schedule.At(time.Now().Add(behind))
		time.Sleep(time.Minute)
		restart()
		time.Sleep(3 * time.Minute)
		alerts := c.alertsIn(5, "late/addendum")["line-3"]
		if story := c.stories(5, "line-3")["line-3"]; strings.Contains(story, ".") {
			c.t.Errorf("the dead line's windows are %s", story)
		}
		knownbug.Shows(c.t, alerts < 5, "it alerts in %d of 5 windows", alerts)
	})
}
