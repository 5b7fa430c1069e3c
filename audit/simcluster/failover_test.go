package simcluster_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
)

const failovers = 5

// elections reads the aggregators' logs, and keeps when one last began to lead.
type elections struct{ atomic.Pointer[time.Time] }

func (e *elections) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("msg=leading")) {
		e.Store(new(time.Now()))
	}
	return len(line), nil
}

// The leader fails while it gathers or commits a window. Time is simulated, so only trips, syncs and timers count.
func TestANewLeaderServesSoonAfterAFailure(t *testing.T) {
	for name, test := range map[string]struct {
		fail   func(*simcluster.Aggregator) (undo func())
		median time.Duration
	}{
		"kill":   {func(a *simcluster.Aggregator) func() { a.Kill(); return a.Start }, 250 * time.Millisecond},
		"freeze": {(*simcluster.Aggregator).Freeze, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			led := new(elections)
			config := simcluster.Config{Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: led}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty("line-7"))
				for _, a := range c.Aggregators {
					a.SetSyncTime(2 * time.Millisecond)
				}
				var times []time.Duration
				for range failovers {
					c.Await("the cluster to be whole", c.Whole)
					leader := c.Aggregators[c.Leader()]
					time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now()))) + rand.N(200*time.Millisecond))
					failed, undo := time.Now(), test.fail(leader)
					c.Await("a new leader", func() bool { return led.Load().After(failed) })
					times = append(times, led.Load().Sub(failed).Round(time.Millisecond))
					undo()
					time.Sleep(3 * time.Second)
				}
				slices.Sort(times)
				if t.Log(times); times[len(times)/2] > test.median {
					t.Errorf("the median is over %v", test.median)
				}
			})
		})
	}
}
