//go:build integration

package anchors_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// The collectors' clocks stand still for some of the power cut, or jump ahead. No others do.
func TestAFaultInAnOutageIsRecordedOnTimeIfOnlyItsCollectorsClocksAreWrong(t *testing.T) {
	for _, behind := range []time.Duration{50 * time.Second, 8 * time.Minute, -40 * time.Second, -200 * time.Second} {
		t.Run(behind.String(), func(t *testing.T) { recordAFaultDespiteWrongClocks(t, behind, 0) })
	}
}

// The second poller writes more often than the first, so the guess follows it.
func TestASecondPollerWithAWrongClockLosesNoFaultOfTheFirst(t *testing.T) {
	recordAFaultDespiteWrongClocks(t, 0, 2)
}

// A line dies a minute before the cluster is back. With each poll come so many stray writes, which are stamped 200 s ahead.
func recordAFaultDespiteWrongClocks(t *testing.T, behind time.Duration, strays int) {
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
				for line := range strays {
					stray := fmt.Sprintf("modem,line=line-%d temperature=40 %d", line, time.Now().Add(200*time.Second).UnixNano())
					collector.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(stray)))
				}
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
		if alerts < 5 {
			c.t.Errorf("it alerts in %d of 5 windows", alerts)
		}
	})
}
