package aggregator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEvidenceThatDiedWithItsOwnerShowsNoCollectorAsSilent(t *testing.T) {
	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
		var owner *simcluster.Aggregator
		for name, collector := range c.StartCollectors(simcluster.Faulty("line-7")) {
			if duty := collector.Assignment(); owner == nil && slices.Contains(duty.Lines, "line-7") {
				owner = c.Aggregators[slices.IndexFunc(c.Aggregators, func(a *simcluster.Aggregator) bool { return a.Address == duty.Aggregators[0] })]
				c.Network.Cut(simnet.Between([]string{name}, []string{owner.Host})) // Its report goes to another.
			}
		}
		time.Sleep(3 * time.Minute)
		operator := c.Operator()
		window := must.Get(operator.Latest(t.Context())).Number - 2
		silent := func(said client.Testimony) bool { return said.Verdict == "missing" }
		if evidence := must.Get(operator.Evidence(t.Context(), "line-7", window)); slices.ContainsFunc(evidence.Testimonies, silent) {
			t.Fatalf("not all have reported: %+v", evidence)
		}
		owner.Kill()
		time.Sleep(5 * time.Second)
		if evidence, err := operator.Evidence(t.Context(), "line-7", window); !errors.Is(err, client.ErrGone) && (err != nil || slices.ContainsFunc(evidence.Testimonies, silent)) {
			t.Errorf("the evidence is %+v, %v", evidence, err)
		}
	})
}
