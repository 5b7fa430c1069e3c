package simcluster_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The other voters still follow it, as they would a new voter whose firewall was opened only to them.
func TestALeaderThatIsCutFromTheMergersGivesWay(t *testing.T) {
	lengthy.Test(t)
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

func TestANewLeaderDoesNotTakeItsOwnAbsenceForTheMergers(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Mergers: 7, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		dead := committees(t, c)[0]
		c.StartCollectors(func(name string, _ int64, _ []string) (fdr.Report, bool) {
			return fdr.Report{}, !slices.Contains(dead, name)
		})
		time.Sleep(20 * time.Second)
		leader := c.Leader()
		for _, follower := range []int{(leader + 1) % firstMerger, (leader + 2) % firstMerger} {
			heal := c.Isolate(follower)
			time.Sleep(5 * time.Second)
			heal()
			time.Sleep(3 * time.Second)
		}
		c.Aggregators[leader].Stop()
		window := c.Schedule.At(time.Now().Add(time.Second))
		if late := must.Get(c.Operator().Late(t.Context(), window, time.Minute)); late.Status != "published" {
			t.Errorf("the list was treated as a missed window's: %+v", late)
		}
	})
}
