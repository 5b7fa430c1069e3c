package simcluster_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAnAggregatorWithASlowDiskNamesThatCause(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		leader := c.Leader()
		for _, a := range c.Aggregators {
			a.SetSyncTime(20 * time.Second)
			defer a.SetSyncTime(0)
		}
		c.Aggregators[leader].Kill() // The rest reach each other, and the next leader needs a sync.
		slow := c.Aggregators[(leader+1)%len(c.Aggregators)]
		if _, err := c.Operator().Pin(slow.Address).Incident(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "disk is slow") {
			t.Errorf("the reader got the error %v", err)
		}
	})
}
