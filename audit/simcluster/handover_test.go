package simcluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
)

// The other voters still follow it, as they would a new voter whose firewall was opened only to them.
func TestALeaderThatIsCutFromTheMergersGivesWay(t *testing.T) {
	for name, oneWay := range map[string]bool{"both ways": false, "what it sends": true} {
		t.Run(name, func(t *testing.T) {
			withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
				leader := simcluster.Hosts(c.Leader())
				across := simnet.Between(leader, simcluster.Hosts(c.Indexes()[firstMerger:]...))
				c.Network.Cut(func(f simnet.Flow) bool { return across(f) && (!oneWay || slices.Contains(leader, f.From)) })
				time.Sleep(15 * time.Second)
				defer expectTerm(t, c)()
				time.Sleep(20 * time.Second)
				expectSets(t, c, first, first, mergedLines)
				expectPromptSets(t, c, first+2, 500*time.Millisecond)
			})
		})
	}
}
