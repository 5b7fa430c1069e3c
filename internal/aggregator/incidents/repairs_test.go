package incidents_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAPlacesTicketEndsOnlyOnceItsCollectorsVouchForTheRepair(t *testing.T) {
	for metric, needsWitness := range map[string]bool{"rx_power_dbm": true, wire.LossMetric: false} {
		for _, unproved := range []int{100, 0} {
			synctest.Test(t, func(t *testing.T) {
				c := incidentstest.New(t)
				var vouching atomic.Bool
				var since atomic.Int64
				c.Runner.WhyPlace = func(context.Context, int64, uint32, topology.Level) wire.Reason { return wire.Reason{Metric: metric} }
				c.Runner.Repaired = func(_ context.Context, onset int64, _ uint32, _ topology.Level) bool {
					time.Sleep(time.Second)
					since.Store(onset)
					return vouching.Load()
				}
				expect := func(want incident.State) {
					t.Helper()
					if ticket := must.Get(c.Incident(1, time.Now())); ticket.State != want {
						t.Fatalf("after %d windows with no proof, the ticket is %s", unproved, ticket.State)
					}
				}
				stop := c.Lead()
				onset := c.Head().Last + 1
				c.PlayPlace(3, wire.DegradedPort(2))
				c.Play(unproved)
				stop()
				c.Lead()
				expect(incident.Open)
				vouching.Store(true)
				c.Play(6)
				expect(incident.Recovering)
				if got := since.Load(); needsWitness && got != onset || !needsWitness && got != wire.Now {
					t.Errorf("for %s of window %d, it asked about %d", metric, onset, got)
				}
			})
		}
	}
}
