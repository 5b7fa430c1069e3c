package simcluster_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// In withMergers, aggregators 0 to 2 vote, and own no committee. Every line is faulty.
const mergedLines, firstMerger = 200, 3

func withMergers(t *testing.T, test func(t *testing.T, c *simcluster.Cluster, first int64)) {
	config := simcluster.Config{
		Aggregators: firstMerger, Mergers: 9, Sites: 3, Collectors: 60, Lines: mergedLines,
		Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard,
	}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		first := c.Schedule.At(time.Now()) + 1
		time.Sleep(time.Until(c.Schedule.Close(first)) - time.Second)
		test(t, c, first)
	})
}

// untilReportsArrive sleeps until the next window's reports are at their owners, and no view is at the leader.
func untilReportsArrive(c *simcluster.Cluster) {
	time.Sleep(time.Until(c.Schedule.Close(c.Schedule.LastClosed(time.Now())+1)) + 14*time.Millisecond)
}

// busiestMerger returns the one with the most links.
func busiestMerger(t *testing.T, c *simcluster.Cluster) *simcluster.Aggregator {
	status := must.Get(c.Operator().Status(t.Context()))
	return c.Aggregators[slices.MaxFunc(status.Aggregators, func(a, b client.AggregatorStatus) int { return a.Links - b.Links }).Index]
}

func linksOf(t *testing.T, c *simcluster.Cluster, index int) int {
	row, _ := must.Get(c.Operator().Status(t.Context())).Aggregator(index)
	return row.Links
}

// expectPromptSets wants every fault in the set of each window from the first until now.
func expectPromptSets(t *testing.T, c *simcluster.Cluster, first int64, within time.Duration) {
	t.Helper()
	last := c.Schedule.LastClosed(time.Now())
	expectSets(t, c, first, last, mergedLines)
	for reader, window := c.Operator(), first; window <= last; window++ {
		if took := must.Get(reader.Summary(t.Context(), window, time.Minute)).LatencyMS; took > within.Milliseconds() {
			t.Errorf("window %d took %d ms", window-first, took)
		}
	}
}

func expectTerm(t *testing.T, c *simcluster.Cluster) (check func()) {
	before := must.Get(c.Operator().Status(t.Context())).Term
	return func() {
		if now := must.Get(c.Operator().Status(t.Context())).Term; now != before {
			t.Errorf("there were %d elections", now-before)
		}
	}
}

func TestAMergerIsLostAndRestartedWithNoElectionAndNoLostFault(t *testing.T) {
	lengthy.Test(t)
	withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
		defer expectTerm(t, c)()
		merger := busiestMerger(t, c)
		links := linksOf(t, c, merger.Index)
		for _, lose := range []func(){merger.Kill, merger.PowerOff} {
			untilReportsArrive(c)
			lose()
			time.Sleep(19 * time.Second)
			merger.Start()
			c.Await("its collectors to return", func() bool { return linksOf(t, c, merger.Index) >= links })
		}
		expectPromptSets(t, c, first, 500*time.Millisecond)
	})
}

func TestAMergerIsAddedAndRemovedWithNoElectionAndNoLostFault(t *testing.T) {
	lengthy.Test(t)
	withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
		defer expectTerm(t, c)()
		leaver, operator, home := busiestMerger(t, c), c.Operator(), must.Get(folder.LoadOperator(c.Dir))
		added := c.NewAggregator()
		added.Merger = true
		must.Do(operator.ChangeMembers(t.Context(), client.Membership{Action: "add", Index: added.Index, Address: added.Address + "@site-0", Merger: true}))
		member := folder.Member{Index: added.Index, Address: added.Address, Merger: true, Site: "site-0"}
		must.Do(errors.Join(home.SetAggregators(append(home.Aggregators, member)), home.WriteAggregator(member)))
		time.Sleep(15 * time.Second) // It is an owner before it runs.
		added.Start()
		c.Await("the new merger to have links", func() bool { return linksOf(t, c, added.Index) > 0 })
		if err := operator.ChangeMembers(t.Context(), client.Membership{Action: "promote", Index: added.Index}); !errors.Is(err, client.ErrConflict) {
			t.Errorf("promoting a merger gave %v", err)
		}

		untilReportsArrive(c)
		must.Do(operator.ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: leaver.Index}))
		time.Sleep(25 * time.Second)
		status := must.Get(operator.Status(t.Context()))
		if _, member := status.Aggregator(leaver.Index); member || !slices.Equal(status.Removed, []int{leaver.Index}) || status.CollectorsHeard != status.Collectors {
			t.Errorf("after the removal of %d: %+v", leaver.Index, status)
		}
		expectPromptSets(t, c, first, 500*time.Millisecond)
	})
}

func TestMergersNeedNoPathToEachOther(t *testing.T) {
	lengthy.Test(t)
	withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
		mergers := simcluster.Hosts(c.Indexes()[firstMerger:]...)
		c.Network.Cut(simnet.Between(mergers, mergers))
		time.Sleep(25 * time.Second)
		expectPromptSets(t, c, first, 100*time.Millisecond)
		for voter := range firstMerger {
			if links := linksOf(t, c, voter); links > 0 {
				t.Errorf("voter %d has %d links", voter, links)
			}
		}
	})
}

func TestMergersPublishEveryWindowThroughTheLossOfTheLeadersSite(t *testing.T) {
	lengthy.Test(t)
	withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
		site := must.Get(c.Operator().Status(t.Context())).Leader
		untilReportsArrive(c)
		for index := site; index < len(c.Aggregators); index += 3 {
			c.Aggregators[index].PowerOff()
		}
		time.Sleep(35 * time.Second)
		expectPromptSets(t, c, first, 2*time.Second)
	})
}

// The mergers at its site follow it, and must find another before they lack an epoch for long.
func TestMergersLeaveAVoterThatFails(t *testing.T) {
	lengthy.Test(t)
	for name, fail := range map[string]func(c *simcluster.Cluster, voter int){
		"in silence":       func(c *simcluster.Cluster, voter int) { c.Aggregators[voter].PowerOff() },
		"with a hung disk": func(c *simcluster.Cluster, voter int) { c.Aggregators[voter].SetSyncTime(time.Hour) },
		"cut off from the other voters": func(c *simcluster.Cluster, voter int) {
			c.Network.Cut(simnet.Between(simcluster.Hosts(voter), simcluster.Hosts(c.Indexes()[:firstMerger]...)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
				leader := c.Leader()
				fail(c, (leader+1)%firstMerger)
				edit := client.InventoryEdit{Put: client.LinePuts{{Line: "new"}}, Retire: []string{"line-0"}, AcceptRisks: true}
				must.Get(c.Operator(leader).EditInventory(t.Context(), edit))
				time.Sleep(45 * time.Second)
				status := must.Get(c.Operator(leader).Status(t.Context()))
				for _, merger := range status.Aggregators[firstMerger:] {
					if merger.LastWindow != status.LastWindow || merger.Links == 0 {
						t.Errorf("in window %d: %+v", status.LastWindow, merger)
					}
				}
				c.Aggregators[(leader+1)%firstMerger].Kill() // Or readers would wait for it.
				expectPromptSets(t, c, first, 500*time.Millisecond)
			})
		})
	}
}

// The voters go on deciding, and collectors take minutes to find them.
func TestAnOutageOfAllMergersLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	for _, length := range []time.Duration{2 * time.Second, 25 * time.Second} {
		t.Run(length.String(), func(t *testing.T) {
			withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
				defer expectTerm(t, c)()
				untilReportsArrive(c)
				for _, merger := range c.Aggregators[firstMerger:] {
					merger.PowerOff()
				}
				time.Sleep(length)
				for _, merger := range c.Aggregators[firstMerger:] {
					merger.Start()
				}
				ended := time.Now()
				time.Sleep(30 * time.Second)
				expectRecoveryAfterACut(t, c, first, ended, mergedLines)
			})
		})
	}
}

func TestMergersPullTheBacklogOfAnOutageOfTheVoters(t *testing.T) {
	lengthy.Test(t)
	withMergers(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
		for _, voter := range c.Aggregators[:firstMerger] {
			voter.Kill()
		}
		time.Sleep(45 * time.Second)
		for _, voter := range c.Aggregators[:firstMerger] {
			voter.Start()
		}
		ended := time.Now()
		time.Sleep(30 * time.Second)
		expectRecovery(t, c, first, ended, mergedLines)
	})
}

func TestAMergerStartsAfreshAfterARestore(t *testing.T) {
	lengthy.Test(t)
	withMergers(t, func(t *testing.T, c *simcluster.Cluster, _ int64) {
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		leaver := c.Aggregators[len(c.Aggregators)-1]
		must.Do(c.Operator().ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: leaver.Index}))
		leaver.Kill()
		for _, voter := range c.Aggregators[:firstMerger] {
			voter.PowerOff()
			voter.Disk = simcluster.NewDisk()
		}
		must.Do(c.Aggregators[1].Restore(backup.Bytes()))
		for _, voter := range c.Aggregators[:firstMerger] {
			voter.Start()
		}
		for _, merger := range c.Aggregators[firstMerger:leaver.Index] {
			c.Await("a merger to hear of the restore", func() bool { return errors.Is(merger.Err(), aggregator.ErrRestored) })
			merger.Start()
		}
		c.Await("all to serve", c.Whole)
		first := c.Schedule.At(time.Now()) + 2
		expectSets(t, c, first, first+1, mergedLines)
		if _, member := must.Get(c.Operator().Status(t.Context())).Aggregator(leaver.Index); member {
			t.Error("the restore brought back a merger that was removed")
		}
	})
}

func TestTheLastOwnerAtWorkIsNotSafeToStop(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Mergers: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for _, stopped := range []int{1, 2} {
			c.Aggregators[stopped].Stop()
			if last, _ := must.Get(c.Operator().Status(t.Context())).Aggregator(3); !last.Merger || last.SafeToStop != (stopped == 1) {
				t.Errorf("with %d mergers stopped: %+v", stopped, last)
			}
		}
	})
}
