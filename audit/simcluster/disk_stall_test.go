package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// No address can be put meanwhile, so collectors must not blame lines for their old ones.
func TestCollectorsTakeAStallOfMostDisksForAnOutage(t *testing.T) {
	lengthy.Test(t)
	for name, scene := range map[string]struct{ stalled, mergers int }{"all": {3, 0}, "both followers, behind mergers": {2, 7}, "one": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Aggregators: 3, Mergers: scene.mergers, Collectors: 3, PerLine: 3, Lines: 10, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				collectors := c.StartCollectors(simcluster.Faulty())
				time.Sleep(25 * time.Second)
				began, leader := time.Now(), c.Leader()
				for _, syncTime := range []time.Duration{time.Hour, 0} {
					for i := range scene.stalled {
						c.Aggregators[(leader+1+i)%3].SetSyncTime(syncTime)
					}
					time.Sleep(25 * time.Second)
				}
				for name, collector := range collectors {
					outage := collector.Outage()
					from, to := outage.From.Sub(began), outage.To.Sub(began)
					told := -c.Schedule.Window <= from && from <= 0 && 25*time.Second <= to && to <= 28*time.Second
					if scene.stalled > 1 && !told || scene.stalled == 1 && to > 0 {
						t.Errorf("%s knows of an outage from %v to %v", name, from, to)
					}
				}
			})
		})
	}
}
