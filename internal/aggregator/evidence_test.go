package aggregator_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEvidenceThatDiedWithItsOwnerShowsNoCollectorAsSilent(t *testing.T) {
	lengthy.Test(t)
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

func TestEvidenceIsNotCalledGoneWhileItsOwnersAreOutOfReach(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
		var owners []string
		for _, collector := range c.StartCollectors(simcluster.Faulty("line-7")) {
			if duty := collector.Assignment(); slices.Contains(duty.Lines, "line-7") {
				owners = duty.Aggregators[:2]
			}
		}
		time.Sleep(3 * time.Minute)
		operator := c.Operator()
		window := must.Get(operator.Latest(t.Context())).Number - 2
		var thaws []func()
		var others []int
		for i, a := range c.Aggregators {
			if slices.Contains(owners, a.Address) {
				thaws = append(thaws, a.Freeze())
			} else {
				others = append(others, i)
			}
		}
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := c.Operator(others...).Evidence(ctx, "line-7", window); err == nil || !strings.Contains(err.Error(), "do not answer") {
			t.Errorf("the error is %v", err)
		}
		for _, thaw := range thaws {
			thaw()
		}
		if _, err := operator.Evidence(t.Context(), "line-7", window); err != nil {
			t.Errorf("once they are back, the error is %v", err)
		}
	})
}
