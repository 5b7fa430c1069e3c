package simcluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestALeaderThatCannotReachAlertmanagerPagesThroughAPeer(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
		leader := c.Leader()
		warns := func(text string) func() bool {
			return func() bool {
				status, _ := c.Aggregators[leader].Status()
				return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
			}
		}
		c.Network.Cut(func(f simnet.Flow) bool {
			return f.From == simcluster.Hosts(leader)[0] && f.To == simcluster.AlertmanagerHost
		})
		c.StartCollectors(simcluster.Faulty("line-7"))
		c.Await("the page", func() bool { return len(c.Alertmanager.Firing()) > 0 })
		c.Await("a warning of the path", warns(fmt.Sprintf("Aggregator %d cannot send", leader)))
		if c.Leader() != leader {
			t.Error("the leader has changed")
		}
		c.Network.Cut(func(f simnet.Flow) bool { return f.To == simcluster.AlertmanagerHost })
		c.Await("a warning that nobody is paged", warns("nobody is paged"))
	})
}
