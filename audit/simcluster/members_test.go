package simcluster_test

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// addVoter leaves the other aggregators' folders alone, as if they were on their own machines.
func addVoter(t *testing.T, c *simcluster.Cluster) {
	operator, home := c.Operator(c.Leader()), must.Get(folder.LoadOperator(c.Dir))
	added := c.NewAggregator()
	must.Do(operator.ChangeMembers(t.Context(), client.Membership{Action: "add", Index: added.Index, Address: added.Address}))
	home.Aggregators = nil
	for _, a := range must.Get(operator.Status(t.Context())).Aggregators {
		home.Aggregators = append(home.Aggregators, folder.Member{Index: a.Index, Address: a.Address, Voter: a.Voter, Merger: a.Merger})
	}
	must.Do(home.WriteAggregator(folder.Member{Index: added.Index, Address: added.Address}))
	added.Start()
	time.Sleep(10 * time.Second)
	must.Do(operator.ChangeMembers(t.Context(), client.Membership{Action: "promote", Index: added.Index}))
}

func replaceVoter(t *testing.T, c *simcluster.Cluster, old int) {
	addVoter(t, c)
	must.Do(c.Operator(len(c.Aggregators)-1).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: old}))
	c.Aggregators[old].PowerOff()
}

func TestAMergerThatMissedTheReplacementOfEveryVoterComesBack(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Mergers: 2, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.Aggregators[1].Kill()
		heal := c.Network.Cut(simnet.Between(simcluster.Hosts(2), simcluster.Hosts(0, 3)))
		replaceVoter(t, c, 0)
		c.Aggregators[1].Start()
		heal()
		c.Await("both mergers to serve", func() bool {
			status, _ := c.Aggregators[3].Status()
			return len(status.Aggregators) == 3 && !slices.ContainsFunc(status.Aggregators, func(a client.AggregatorStatus) bool { return !a.Serving })
		})
	})
}

func TestAFollowerOutlivesTheVotersThatItWasGiven(t *testing.T) {
	lengthy.Test(t)
	for name, change := range map[string]func(*testing.T, *simcluster.Cluster){
		"replaced twice": func(t *testing.T, c *simcluster.Cluster) {
			replaceVoter(t, c, 0)
			time.Sleep(40 * time.Second)
			replaceVoter(t, c, 1)
		},
		"outgrown and lost": func(t *testing.T, c *simcluster.Cluster) {
			addVoter(t, c)
			addVoter(t, c)
			c.Aggregators[0].PowerOff()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 1, Collectors: 3, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty())
				must.Get(c.Operator().Summary(t.Context(), c.Schedule.At(time.Now())+1, time.Minute))
				const windows = 40
				ctx, cancel := context.WithTimeout(t.Context(), (windows+30)*c.Schedule.Window)
				defer cancel()
				reader, first, read := c.Operator(), c.Schedule.At(time.Now())+2, make(chan int)
				go func() {
					count := 0
					for _, err := range reader.Follow(ctx, first) {
						if count++; err != nil || count == windows {
							break
						}
					}
					read <- count
				}()
				change(t, c)
				if count := <-read; count != windows {
					t.Errorf("it read %d windows of %d", count, windows)
				}
			})
		})
	}
}

func TestAStopIsSafeOnlyIfTheVotersThatItNeedsReachEachOther(t *testing.T) {
	lengthy.Test(t)
	for name, scene := range map[string]struct {
		voters int
		// These count from the leader. Those of left do not reach those of right.
		left, right, safe []int
	}{
		"two of three":         {3, []int{1}, []int{2}, nil},
		"two of five":          {5, []int{1}, []int{2}, []int{0, 1, 2, 3, 4}},
		"one from two of five": {5, []int{1}, []int{2, 3}, []int{0, 2, 3, 4}},
		"two sites of two":     {5, []int{1, 2}, []int{3, 4}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: scene.voters, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				leader := c.Leader()
				hosts := func(places []int) (names []string) {
					for _, place := range places {
						names = append(names, simcluster.Hosts((leader+place)%scene.voters)...)
					}
					return names
				}
				c.Network.Cut(simnet.Between(hosts(scene.left), hosts(scene.right)))
				time.Sleep(3 * time.Second)
				status, _ := c.Aggregators[leader].Status()
				for place := range scene.voters {
					if row, _ := status.Aggregator((leader + place) % scene.voters); row.SafeToStop != slices.Contains(scene.safe, place) {
						t.Errorf("the voter at %d is %+v", place, row)
					}
				}
			})
		})
	}
}
