package simcluster_test

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAnOutageCostsNoLinkAHandshake(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: firstMerger, Mergers: 7, Collectors: 3, Lines: mergedLines, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		collectors, random := c.StartCollectors(simcluster.Faulty("line-7")), rand.New(rand.NewPCG(5, 7))
		time.Sleep(30 * time.Second)
		linked := time.Now()
		for range 4 {
			for _, voter := range c.Aggregators[:firstMerger] {
				[]func(){voter.Kill, voter.PowerOff}[random.IntN(2)]()
			}
			time.Sleep(4*time.Second + time.Duration(random.Int64N(int64(25*time.Second))))
			for _, voter := range c.Aggregators[:firstMerger] {
				voter.Start()
			}
			time.Sleep(20 * time.Second)
			expectAlert(t, c)
			for name, collector := range collectors {
				for _, owner := range collector.Assignment().Aggregators[:wire.Owners] {
					if at, _ := collector.Dialled.Load(owner); at.(time.Time).After(linked) || collector.Linked() != wire.Owners {
						t.Fatalf("%s has %d links, and last dialled %s at %v", name, collector.Linked(), owner, at)
					}
				}
			}
		}
	})
}

// The collectors are cut off just before the voters return, so the set can rest only on what they left with the mergers.
func TestTheFirstSetAfterAnOutageNeedsNoLinkToReopen(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: firstMerger, Mergers: 7, Collectors: 3, Lines: mergedLines, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		random := rand.New(rand.NewPCG(11, 3))
		for range 3 {
			time.Sleep(time.Minute)
			for _, voter := range c.Aggregators[:firstMerger] {
				[]func(){voter.Kill, voter.PowerOff}[random.IntN(2)]()
			}
			window := c.Schedule.At(time.Now()) + 2 + random.Int64N(20)
			time.Sleep(time.Until(c.Schedule.Close(window)) + time.Second/2)
			heal := c.Network.Cut(simnet.Between(c.CollectorNames(), simcluster.Hosts(c.Indexes()...)))
			for _, voter := range c.Aggregators[:firstMerger] {
				voter.Start()
			}
			if w := expectAlert(t, c); len(w.Blind) > 0 {
				t.Fatalf("%d lines are blind", len(w.Blind))
			}
			heal()
		}
	})
}
