//go:build integration

package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Every line is faulty throughout. The site goes while a window's reports are on their way, and stays away.
// The next leader then restarts, in the same way and at the same moment of a later window.
func TestNineVotersPublishEveryWindowThroughTheLossOfASiteAndARestart(t *testing.T) {
	const lines, sites = 3000, 3
	for name, lose := range map[string]func(*simcluster.Aggregator){"by a crash": (*simcluster.Aggregator).Kill, "in silence": (*simcluster.Aggregator).PowerOff} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{
				Aggregators: 9, Voters: 9, Sites: sites, Collectors: 60, Lines: lines,
				Network: simnet.Conditions{RoundTrip: 80 * time.Millisecond}, Log: io.Discard,
			}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(storm)
				first := c.Schedule.At(time.Now()) + 2
				leaderAtClose := func(window int64) int {
					time.Sleep(time.Until(c.Schedule.Close(window)) - 9*time.Second)
					status := must.Get(c.Operator().Status(t.Context()))
					time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now()))) + 60*time.Millisecond)
					return status.Leader
				}
				lost := leaderAtClose(first+1) % sites
				for index := lost; index < len(c.Aggregators); index += sites {
					lose(c.Aggregators[index])
				}
				next := c.Aggregators[leaderAtClose(first+2)]
				lose(next)
				time.Sleep(3 * time.Second)
				next.Start()
				c.Await("the restarted voter to serve", c.Whole)
				for reader, window, last := c.Operator(next.Index), first, c.Schedule.At(time.Now())+1; window <= last; window++ {
					set := must.Get(reader.Summary(t.Context(), window, time.Minute))
					if t.Logf("window %d took %d ms", window-first, set.LatencyMS); set.Status != client.Published || set.AlertCount != lines {
						t.Errorf("window %d is %s, with %d alerts of %d", window-first, set.Status, set.AlertCount, lines)
					}
				}
			})
		})
	}
}
