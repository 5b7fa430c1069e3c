package simcluster_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const failovers = 3

// The leader fails at a window's close. Time is simulated, so only trips, syncs and timers count.
func TestASetIsReadSoonAfterItsLeaderFails(t *testing.T) {
	lengthy.Test(t)
	for name, fail := range map[string]func(*simcluster.Aggregator) (undo func()){
		"kill":   func(a *simcluster.Aggregator) func() { a.Kill(); return a.Start },
		"freeze": (*simcluster.Aggregator).Freeze,
	} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty("line-7"))
				for _, a := range c.Aggregators {
					a.SetSyncTime(2 * time.Millisecond)
				}
				var times []time.Duration
				for i := range failovers {
					c.Await("the cluster to be whole", c.Whole)
					leader := c.Leader()
					reader := c.Operator((leader + 1 + i%4) % len(c.Aggregators))
					must.Get(reader.Status(t.Context())) // It connects beforehand.
					window := c.Schedule.At(time.Now().Add(time.Second))
					time.Sleep(time.Until(c.Schedule.Close(window)))
					undo := fail(c.Aggregators[leader])
					must.Get(reader.Set(t.Context(), window, 15*time.Second))
					times = append(times, time.Since(c.Schedule.Close(window)).Round(time.Millisecond))
					undo()
					time.Sleep(14 * time.Second)
				}
				slices.Sort(times)
				median := times[len(times)/2]
				if t.Logf("median %v, worst %v", median, slices.Max(times)); median > 500*time.Millisecond {
					t.Error("the median is over half a second")
				}
			})
		})
	}
}

// The leader keeps a bare majority, of which one disk stalls. Three others have good disks, and reach each other.
func TestALeaderThatNeedsAStallingDiskGivesWayToAWorkingMajority(t *testing.T) {
	lengthy.Test(t)
	// Aggregators are counted from the leader.
	for name, fault := range map[string]struct {
		stalls int
		apart  [][2]int
	}{
		"a follower's disk": {1, [][2]int{{0, 3}, {0, 4}}},
		"its own disk":      {0, [][2]int{{0, 3}, {0, 4}, {4, 1}, {4, 2}, {4, 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty("line-7"))
				c.Await("the cluster to be whole", c.Whole)
				leader := c.Leader()
				node := func(i int) int { return (leader + i) % len(c.Aggregators) }
				for _, pair := range fault.apart {
					defer c.Network.Cut(simnet.Between(simcluster.Hosts(node(pair[0])), simcluster.Hosts(node(pair[1]))))()
				}
				c.Aggregators[node(fault.stalls)].SetSyncTime(8 * time.Second)
				first := c.Schedule.At(time.Now().Add(time.Second))
				for window := first; window < first+4; window++ {
					time.Sleep(time.Until(c.Schedule.Close(window).Add(3 * time.Second)))
					if _, err := c.Operator(node(2)).Set(t.Context(), window, 0); err != nil {
						t.Errorf("window %d: %v", window-first, err)
					}
				}
			})
		})
	}
}
