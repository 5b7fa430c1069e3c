package simcluster_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// In these, collectors are left with a list that begins with this many aggregators which are gone.
const goneMergers = 9

func TestRemovingAllMergersLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	loseAllMergersAndRemove(t, goneMergers, simcluster.Config{Mergers: goneMergers})
}

// That makes a voter an owner of the only committee, and no merger runs that could tell its collectors.
func TestRemovingTwoOfManyDeadMergersLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	loseAllMergersAndRemove(t, 2, simcluster.Config{Mergers: 8, Collectors: 3})
}

func loseAllMergersAndRemove(t *testing.T, removed int, config simcluster.Config) {
	config.Aggregators, config.Lines, config.Log = firstMerger, mergedLines, io.Discard
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		time.Sleep(20 * time.Second)
		first := c.Schedule.At(time.Now())
		for _, merger := range c.Aggregators[firstMerger:] {
			merger.PowerOff()
		}
		for _, merger := range c.Aggregators[firstMerger:][:removed] {
			must.Do(c.Operator().ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: merger.Index}))
		}
		time.Sleep(time.Minute)
		expectRecoveryAfterACut(t, c, first, time.Now(), mergedLines)
	})
}

// addGoneMergers also gives the collectors time to move to them.
func addGoneMergers(t *testing.T, c *simcluster.Cluster) {
	for range goneMergers {
		added, home := c.NewAggregator(), must.Get(folder.LoadOperator(c.Dir))
		added.Merger = true
		must.Do(c.Operator().ChangeMembers(t.Context(), client.Membership{Action: "add", Index: added.Index, Address: added.Address, Merger: true}))
		member := folder.Member{Index: added.Index, Address: added.Address, Merger: true}
		must.Do(errors.Join(home.SetAggregators(append(home.Aggregators, member)), home.WriteAggregator(member)))
		added.Start()
	}
	time.Sleep(20 * time.Second)
}

func TestRestoringABackupFromBeforeTheMergersLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		restore := backUp(t, c)
		addGoneMergers(t, c)
		restore()
		first := c.Schedule.At(time.Now().Add(5*time.Second)) + 1 // A restore skips the windows that are under way.
		time.Sleep(time.Minute)
		expectRecoveryAfterACut(t, c, first, time.Now(), mergedLines)
	})
}

// The voters still reach the mergers, so they see no failure.
func TestCollectorsThatReachNoMergerLoseNoFault(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: firstMerger, Mergers: goneMergers, Lines: mergedLines, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		time.Sleep(20 * time.Second)
		c.Network.Cut(simnet.Between(c.CollectorNames(), simcluster.Hosts(c.Indexes()[firstMerger:]...)))
		first := c.Schedule.At(time.Now())
		if got := must.Get(c.Operator().Summary(t.Context(), first, time.Minute)); got.BlindLines != mergedLines {
			t.Errorf("the first window is %+v", got)
		}
		time.Sleep(time.Minute)
		expectAlertsAfterACut(t, c, first, first+5, mergedLines)
		expectSets(t, c, first+6, first+6, mergedLines)
	})
}
