package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestKnownIssueAFaultEarlyInAnOutageBeyondTheHorizonIsNeverRecorded(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		first := c.Schedule.At(time.Now()) + 1
		for _, a := range c.Aggregators {
			a.Kill()
		}
		time.Sleep(time.Duration(c.Schedule.Horizon()+3) * c.Schedule.Window)
		for _, a := range c.Aggregators {
			a.Start()
		}
		time.Sleep(30 * time.Second)
		late := must.Get(c.Operator().Late(t.Context(), first, time.Minute))
		if late.AlertCount < mergedLines && late.Complete {
			t.Fatalf("%+v", late)
		}
		knownbug.Shows(t, late.AlertCount < mergedLines, "%d of %d faults are recorded", late.AlertCount, mergedLines)
	})
}

func TestKnownIssueSecondsWithoutALeaderCostMergersEveryLink(t *testing.T) {
	config := simcluster.Config{Aggregators: firstMerger, Mergers: 7, Collectors: 3, Lines: mergedLines, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		collector := c.StartCollectors(storm)[c.CollectorNames()[0]]
		if time.Sleep(15 * time.Second); collector.Linked() == 0 {
			t.Fatal("it has no link")
		}
		for _, voter := range c.Aggregators[:firstMerger] {
			voter.Kill()
		}
		time.Sleep(6 * time.Second)
		knownbug.Shows(t, collector.Linked() == 0, "a collector has %d links", collector.Linked())
	})
}
