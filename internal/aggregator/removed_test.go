package aggregator_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnAggregatorThatMissedItsRemovalPagesNobody(t *testing.T) {
	lengthy.Test(t)
	for name, away := range map[string]func(*simcluster.Aggregator) (back func()){
		"stopped": func(a *simcluster.Aggregator) func() { a.Stop(); return a.Start },
		"frozen":  (*simcluster.Aggregator).Freeze,
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty())
				gone := (c.Leader() + 1) % 5
				back := away(c.Aggregators[gone])
				must.Do(c.Operator((gone+1)%5).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: gone}))
				back()
				for range 120 {
					if time.Sleep(time.Second); len(c.Alertmanager.Firing()) > 0 {
						t.Fatalf("a healthy cluster raised %+v", c.Alertmanager.Firing())
					}
				}
				c.Aggregators[(gone+1)%5].Kill()
				c.Aggregators[(gone+2)%5].Kill()
				c.Await("a member to page for a real outage", func() bool { return len(c.Alertmanager.Firing()) > 0 })
			})
		})
	}
}
