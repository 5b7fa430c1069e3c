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

// The last commit is a whole window old as the stall begins. A dead committee would keep the list of a missed window open for minutes.
func TestAShortStallBetweenLongWindowsIsNoOutage(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Window: 40 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(simcluster.Faulty())
		time.Sleep(3 * time.Minute)
		for _, name := range committees(t, c)[0] {
			collectors[name].Stop()
		}
		window, leader := c.Schedule.At(time.Now())+1, c.Leader()
		time.Sleep(time.Until(c.Schedule.Close(window)))
		for _, syncTime := range []time.Duration{time.Hour, 0} {
			c.Aggregators[(leader+1)%3].SetSyncTime(syncTime)
			c.Aggregators[(leader+2)%3].SetSyncTime(syncTime)
			time.Sleep(9 * time.Second)
		}
		if _, err := c.Operator().Late(t.Context(), window, time.Second); err != nil {
			t.Errorf("18 s after the close, the list gave %v", err)
		}
	})
}
