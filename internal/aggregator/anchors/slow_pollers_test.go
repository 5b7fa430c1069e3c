//go:build integration

package anchors_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

const polledLines = 24

// onPolls starts a cluster whose pollers write a point of each line at some pace. Its collectors have folders.
func onPolls(t *testing.T, every time.Duration, point func(line int) string, test func(*carrier)) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: polledLines, Collectors: 3, PerLine: 3, Log: io.Discard}, func(t *testing.T, cluster *simcluster.Cluster) {
		c := &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), stops: map[string]func(){}, data: map[string]string{}, window: cluster.Schedule.At(time.Now())}
		defer c.stopAll()
		c.poller = func(ctx context.Context, _ string, collector http.Handler) {
			for wait := 3 * time.Second; clock.Sleep(ctx, wait) == nil; wait = every {
				var rows strings.Builder
				for line := range polledLines {
					fmt.Fprintf(&rows, "port,line=line-%d %s\n", line, point(line))
				}
				collector.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(rows.String())))
			}
		}
		for _, name := range c.CollectorNames() {
			c.data[name] = t.TempDir()
			c.start(name)
		}
		test(c)
	})
}

func TestANewClusterWithSlowPollsOpensNoIncident(t *testing.T) {
	for _, every := range []time.Duration{time.Minute, 15 * time.Minute} {
		for _, point := range []string{"ifOperStatus=1", "rx_power_dbm=-19.4"} {
			t.Run(fmt.Sprint(every, point), func(t *testing.T) {
				onPolls(t, every, func(int) string { return point }, func(c *carrier) {
					time.Sleep(2*every + 8*time.Minute)
					for found, err := range c.operator.Incidents(c.t.Context(), client.IncidentQuery{}) {
						c.t.Errorf("it has the incident %q", must.Get(found, err).Title)
					}
				})
			})
		}
	}
}

// One poller sends every 15 minutes, and the other once. Until the second poll their collectors have had the same writes.
// So any sooner page for the one that has stopped would be a false page for the one that is slow.
func TestLimitANewRegionWhosePollerSendsOnceIsPagedOnlyAfterTheSlowestPoll(t *testing.T) {
	const slowest = 15 * time.Minute
	for _, every := range []time.Duration{slowest, 24 * time.Hour} {
		t.Run(every.String(), func(t *testing.T) {
			var points atomic.Int64
			onPolls(t, every, func(int) string { points.Add(1); return "ifOperStatus=1" }, func(c *carrier) {
				paged := func() (found bool) {
					for incident, err := range c.operator.Incidents(c.t.Context(), client.IncidentQuery{Severity: "critical"}) {
						must.Get(incident, err)
						found = true
					}
					return found
				}
				time.Sleep(slowest - time.Minute)
				if onePoll := int64(polledLines * len(c.CollectorNames())); points.Load() != onePoll || paged() {
					c.t.Errorf("before the second poll is due, %d points have come, and it has paged: %v", points.Load(), paged())
				}
				time.Sleep(10 * time.Minute)
				if stopped := every > slowest; paged() != stopped {
					c.t.Errorf("after 24 minutes, it has paged: %v", paged())
				}
			})
		})
	}
}

// The link is down for two seconds, just before its whole committee stops.
func TestABriefFaultBeforeALongStopOfItsCommitteeIsRecordedInItsWindow(t *testing.T) {
	for _, stop := range []time.Duration{2 * time.Minute, 17 * time.Minute} {
		t.Run(stop.String(), func(t *testing.T) {
			var down atomic.Bool
			point := func(line int) string {
				if line == 3 && down.Load() {
					return "ifOperStatus=2"
				}
				return "ifOperStatus=1"
			}
			onPolls(t, time.Second, point, func(c *carrier) {
				c.skip(10)
				time.Sleep(2 * time.Second)
				down.Store(true)
				time.Sleep(2 * time.Second)
				c.stopAll()
				down.Store(false)
				time.Sleep(stop)
				for _, name := range c.CollectorNames() {
					c.start(name)
				}
				time.Sleep(2 * time.Minute)
				if own, all := c.alertsIn(1, "late/addendum"), c.alertsIn(int64(stop/c.Schedule.Window)+5, "late/addendum"); own["line-3"] != 1 || len(all) != 1 || all["line-3"] != 1 {
					c.t.Errorf("its window has the alerts %v, and all have %v", own, all)
				}
			})
		})
	}
}
