package aggregator_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
)

// The planner waits for an aggregator that is off. Meanwhile the leader's disk hangs, and it hands over.
func TestAChangeIsAnsweredThoughItsAggregatorCannotCatchUp(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 5, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		leader := c.Leader()
		c.Aggregators[(leader+1)%5].PowerOff()
		time.AfterFunc(500*time.Millisecond, func() {
			c.Aggregators[leader].SetSyncTime(time.Hour)
			_ = c.Operator((leader+2)%5).Retain(t.Context(), client.Retention{}) // So that its disk falls behind.
		})
		began := time.Now()
		_, err := c.Operator(leader).Change(t.Context(), client.ChangeRequest{Enrol: []client.Enrolment{{Name: "new"}}, AcceptRisks: true})
		if took := time.Since(began); took > 15*time.Second || err != nil {
			t.Errorf("it took %v, and gave %v", took, err)
		}
		c.Aggregators[leader].SetSyncTime(0)
	})
}
