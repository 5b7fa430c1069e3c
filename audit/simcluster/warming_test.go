package simcluster_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestNewLinesOnSlowPollsPageOnlyIfTheirSamplesAreNotComing(t *testing.T) {
	lengthy.Test(t)
	const never = 1000
	for name, test := range map[string]struct{ every, until, pagesBy int64 }{
		"every 30 s":       {3, never, never},
		"every 5 minutes":  {30, never, never},
		"not at all":       {3, 0, 44},
		"the poller stops": {6, 48, 68},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, Lines: 48}, func(t *testing.T, c *simcluster.Cluster) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				first := c.Schedule.LastClosed(time.Now()) + 2
				for index, name := range c.CollectorNames() {
					home, noise := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name))), rand.New(rand.NewPCG(1, uint64(index)))
					edge := must.Get(collector.New(collector.Config{
						Uplink: uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: c.Network.Start(name).Dial},
						Window: c.Schedule.Window,
						Poll: func(window int64, lines []string, d *detect.Detector) {
							light, _ := d.Metric("rx_power_dbm")
							for line := 0; line < len(lines) && window-first < test.until && (window-first)%test.every == test.every/2; line++ {
								d.Observe(line, light, c.Schedule.Start(window), -19.4+0.05*noise.NormFloat64())
							}
						},
					}))
					go edge.Run(ctx) //nolint:errcheck // It ends with the test.
				}
				for window := range int64(90) {
					time.Sleep(time.Until(c.Schedule.Close(first + window)))
					if firing := c.Alertmanager.Firing(); len(firing) > 0 && window < test.until || len(firing) == 0 && window >= test.pagesBy {
						t.Fatalf("after %d windows, these fire: %v", window, firing)
					}
				}
			})
		})
	}
}
