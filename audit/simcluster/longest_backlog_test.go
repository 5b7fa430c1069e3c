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

// One committee comes back three minutes after the others, so every list of the backlog is open at once.
func TestTheLongestBacklogLosesNoFaultAndHoldsNoWindow(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		slow, first := committees(t, c)[0], c.Schedule.At(time.Now())+1
		for _, a := range c.Aggregators {
			a.Kill()
		}
		time.Sleep(time.Duration(c.Schedule.LongestBacklog()+5) * c.Schedule.Window)
		time.AfterFunc(3*time.Minute, c.Network.Cut(simnet.Touching(slow...)))
		for _, a := range c.Aggregators {
			a.Start()
		}
		live := c.Schedule.At(time.Now()) + 3 // After so long, voters first doubt their clocks for 20 s.
		time.Sleep(4 * time.Minute)
		if got := must.Get(c.Operator().Window(t.Context(), live)); got.Status != client.Published || got.LatencyMS > 3000 {
			t.Errorf("the first live window is %v after %d ms", got.Status, got.LatencyMS)
		}
		if late := must.Get(c.Operator().Late(t.Context(), first, 0)); late.Complete {
			t.Errorf("a window before the backlog: %+v", late)
		}
		expectAlerts(t, c, live-c.Schedule.LongestBacklog(), live, mergedLines)
	})
}
