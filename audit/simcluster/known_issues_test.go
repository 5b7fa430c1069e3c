package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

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
