package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestKnownIssueAMajorityThatComesAndGoesDecidesNothingWhileACollectorIsDead(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for _, name := range c.CollectorNames()[1:] {
			c.StartCollector(name, simcluster.Faulty("line-7"))
		}
		time.Sleep(10 * time.Second)
		for _, outage := range []time.Duration{18, 5, 5, 5, 5} {
			heal := c.Isolate(1, 2)
			heal1 := c.Isolate(1)
			time.Sleep(outage * time.Second)
			heal()
			heal1()
			time.Sleep(7 * time.Second)
		}
		behind := time.Since(c.Schedule.Close(must.Get(c.Operator(0).Status(t.Context())).LastWindow))
		knownbug.Shows(t, behind > 30*time.Second, "the last window closed %v ago", behind)
	})
}
