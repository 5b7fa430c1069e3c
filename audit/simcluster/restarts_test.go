package simcluster_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestTwoRestartsBesideADeadVoterGoOnOnlyWithTheirOwnDisks(t *testing.T) {
	lengthy.Test(t)
	for name, old := range map[string]bool{"their own": false, "copies": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 5}, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty("line-7"))
				time.Sleep(10 * time.Second)
				restarted := c.Aggregators[2:4]
				copies := []*simcluster.Disk{restarted[0].Disk.Copy(), restarted[1].Disk.Copy()}
				time.Sleep(20 * time.Second)
				expectAlert(t, c)
				for _, a := range c.Aggregators[2:] {
					a.Kill()
				}
				for i, a := range restarted {
					if old {
						a.Disk = copies[i]
					}
					a.Start()
				}
				time.Sleep(15 * time.Second)
				for _, a := range restarted {
					status, _ := a.Status()
					if own, _ := status.Aggregator(a.Index); own.Serving == old {
						t.Fatalf("aggregator %d is %s", a.Index, own.Phase)
					}
				}
				if !old {
					expectAlert(t, c)
				}
			})
		})
	}
}

func TestOnlyALeadersRestartCostsAnElection(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		time.Sleep(3 * time.Second)
		for round := range 6 {
			a, leader := c.Aggregators[round%3], c.Leader()
			before, _ := c.Aggregators[leader].Status()
			if a.Index == leader {
				before.Term++
			}
			[]func(){a.Kill, a.Stop}[round/3]()
			time.Sleep(time.Second)
			a.Start()
			time.Sleep(3 * time.Second)
			if after, _ := a.Status(); after.Term != before.Term || !c.Whole() {
				t.Errorf("aggregator %d is in term %d, and should serve in %d", a.Index, after.Term, before.Term)
			}
		}
	})
}
