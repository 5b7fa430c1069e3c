package simcluster_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The owners still take the reports, and cannot pass them on. Each committee has its turn, unless most voters would go with it.
func TestASetHasACommitteeWhoseOwnersAreCutOffAtTheClose(t *testing.T) {
	lengthy.Test(t)
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Aggregators: 7, Collectors: 18, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				collectors, played := c.StartCollectors(simcluster.Faulty()), map[[wire.Owners]int]bool{}
				for _, name := range c.CollectorNames() {
					var owners [wire.Owners]int
					for i := range owners {
						owners[i] = slices.IndexFunc(c.Aggregators, func(a *simcluster.Aggregator) bool { return a.Address == collectors[name].Assignment().Aggregators[i] })
					}
					if played[owners] || slices.Max(owners[:]) < 5 {
						continue
					}
					played[owners] = true
					time.Sleep(30 * time.Second)
					c.Await("the cluster to be whole", c.Whole)
					rest := slices.DeleteFunc(c.Indexes(), func(i int) bool { return slices.Contains(owners[:], i) })
					window, leader := c.Schedule.At(time.Now().Add(time.Second)), c.Leader()
					time.Sleep(time.Until(c.Schedule.Close(window)))
					heal := c.Network.Cut(cut(simcluster.Hosts(owners[:]...), simcluster.Hosts(rest...)))
					set := must.Get(c.Operator(rest[0]).Set(t.Context(), window, wire.Deadline))
					took := time.Since(c.Schedule.Close(window))
					if t.Log(owners, leader, took); set.BlindLines > 0 || took > 3*time.Second {
						t.Errorf("with %v cut off and %d leading, %d lines are blind after %v", owners, leader, set.BlindLines, took)
					}
					heal()
				}
				if len(played) < 2 {
					t.Errorf("only %d committees were tried", len(played))
				}
			})
		})
	}
}

// sparedOwners returns the owners of a committee whose loss leaves most voters, and the other aggregators.
func sparedOwners(t *testing.T, c *simcluster.Cluster, collectors map[string]simcluster.Collector) (owners, rest []int) {
	for _, name := range c.CollectorNames() {
		owners = nil
		for _, address := range collectors[name].Assignment().Aggregators[:wire.Owners] {
			owners = append(owners, slices.IndexFunc(c.Aggregators, func(a *simcluster.Aggregator) bool { return a.Address == address }))
		}
		if slices.Max(owners) >= 5 {
			return owners, slices.DeleteFunc(c.Indexes(), func(i int) bool { return slices.Contains(owners, i) })
		}
	}
	t.Fatal("every committee's owners are voters")
	return nil, nil
}

// leadFrom restarts leaders until one of some aggregators leads, and returns that one.
func leadFrom(c *simcluster.Cluster, among []int) int {
	for {
		leader := c.Leader()
		if slices.Contains(among, leader) {
			return leader
		}
		c.Aggregators[leader].Kill()
		time.Sleep(2 * time.Second)
		c.Aggregators[leader].Start()
		time.Sleep(30 * time.Second)
	}
}

// The owners still reach most voters, and so does the leader.
func TestASetHasACommitteeWhoseOwnersLoseOnlyTheLeader(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: 7, Collectors: 18, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		owners, rest := sparedOwners(t, c, c.StartCollectors(simcluster.Faulty()))
		time.Sleep(30 * time.Second)
		leader := leadFrom(c, rest)
		window := c.Schedule.At(time.Now().Add(time.Second))
		time.Sleep(time.Until(c.Schedule.Close(window)))
		c.Network.Cut(simnet.Between(simcluster.Hosts(owners...), simcluster.Hosts(leader)))
		set := must.Get(c.Operator(leader).Set(t.Context(), window, wire.Deadline))
		if took := time.Since(c.Schedule.Close(window)); set.BlindLines > 0 || took > 3*time.Second {
			t.Errorf("with %v cut off from %d, %d lines are blind after %v", owners, leader, set.BlindLines, took)
		}
	})
}

// The third link is seldom used, so its collectors have yet to find that a power cut has ended it.
func TestASetHasACommitteeWhoseThirdOwnerHasJustRestartedWhenTheOthersFail(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 7, Collectors: 42, PerLine: 7, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		owners, rest := sparedOwners(t, c, c.StartCollectors(simcluster.Faulty()))
		time.Sleep(20 * time.Second)
		window := c.Schedule.At(time.Now()) + 1
		time.Sleep(time.Until(c.Schedule.Close(window).Add(-4 * time.Second)))
		c.Aggregators[owners[2]].PowerOff()
		c.Aggregators[owners[2]].Start()
		time.Sleep(time.Until(c.Schedule.Close(window).Add(-300 * time.Millisecond)))
		c.Aggregators[owners[0]].PowerOff()
		c.Aggregators[owners[1]].PowerOff()
		set := must.Get(c.Operator(rest[0]).Set(t.Context(), window, wire.Deadline))
		if took := time.Since(c.Schedule.Close(window)); set.BlindLines > 0 || took > 3*time.Second {
			t.Errorf("with the owners %v, %d lines are blind after %v", owners, set.BlindLines, took)
		}
	})
}

// cuts are the ways in which owners can be cut off from the other aggregators.
var cuts = map[string]func(owners, rest []string) func(simnet.Flow) bool{
	"together": simnet.Between,
	"each alone": func(owners, rest []string) func(simnet.Flow) bool {
		return simnet.Between(owners, slices.Concat(owners, rest))
	},
	"one way": func(owners, rest []string) func(simnet.Flow) bool {
		return func(f simnet.Flow) bool { return slices.Contains(owners, f.From) && slices.Contains(rest, f.To) }
	},
}
