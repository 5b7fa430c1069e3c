package simcluster_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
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
			c.Await("the voters", c.Whole)
			if w := expectAlert(t, c); w.BlindLines > 0 {
				t.Fatalf("%d lines are blind", w.BlindLines)
			}
			heal()
		}
	})
}

func TestCollectorsDialNoMergerInAnOutageUntilOneCouldHaveReturned(t *testing.T) {
	lengthy.Test(t)
	for name, cutOff := range map[string]func(c *simcluster.Cluster, owners []int) (heal func()){
		"from all": func(c *simcluster.Cluster, owners []int) func() { return c.Isolate(owners...) },
		"from the voters": func(c *simcluster.Cluster, owners []int) func() {
			return c.Network.Cut(simnet.Between(simcluster.Hosts(owners...), simcluster.Hosts(c.Indexes()[:firstMerger]...)))
		},
	} {
		t.Run("its owners are cut off "+name, func(t *testing.T) {
			config := simcluster.Config{Aggregators: firstMerger, Mergers: 7, Collectors: 3, Lines: mergedLines, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				collector := c.StartCollectors(simcluster.Faulty("line-7"))[c.CollectorNames()[0]]
				time.Sleep(30 * time.Second)
				for _, voter := range c.Aggregators[:firstMerger] {
					voter.Kill()
				}
				time.Sleep(8 * time.Second)
				told := time.Now()
				time.Sleep(40 * time.Second)
				var owners []int
				for rank, address := range collector.Assignment().Aggregators[:config.Mergers] {
					if at, dialled := collector.Dialled.Load(address); dialled && at.(time.Time).After(told) {
						t.Errorf("%s was dialled %v into the outage", address, at.(time.Time).Sub(told)+8*time.Second)
					}
					if rank < wire.Owners {
						owners = append(owners, indexAt(c, address))
					}
				}
				defer cutOff(c, owners)()
				for _, voter := range c.Aggregators[:firstMerger] {
					voter.Start()
				}
				c.Leader()
				led := time.Now()
				c.Await("a link", func() bool { return collector.Linked() > 0 })
				if took := time.Since(led); took > 3*time.Second {
					t.Errorf("the collector found the cluster after %v", took)
				}
				time.Sleep(20 * time.Second)
				expectAlert(t, c)
			})
		})
	}
}

func indexAt(c *simcluster.Cluster, address string) int {
	return slices.IndexFunc(c.Indexes(), func(i int) bool { return strings.HasPrefix(address, simcluster.Hosts(i)[0]+":") })
}

func TestTheFirstSetAfterAnOutageDoesWithoutTheOwnerThatHadItsReports(t *testing.T) {
	lengthy.Test(t)
	for name, fail := range map[string]func(*simcluster.Cluster, int) (undo func()){
		"killed":    func(c *simcluster.Cluster, i int) func() { c.Aggregators[i].Kill(); return c.Aggregators[i].Start },
		"unpowered": func(c *simcluster.Cluster, i int) func() { c.Aggregators[i].PowerOff(); return c.Aggregators[i].Start },
		"frozen":    func(c *simcluster.Cluster, i int) func() { return c.Aggregators[i].Freeze() },
		"isolated":  func(c *simcluster.Cluster, i int) func() { return c.Isolate(i) },
		"restarted": func(c *simcluster.Cluster, i int) func() {
			c.Aggregators[i].PowerOff()
			c.Aggregators[i].Start()
			return func() {}
		},
		"cut off from the voters": func(c *simcluster.Cluster, i int) func() {
			return c.Network.Cut(simnet.Between(simcluster.Hosts(i), simcluster.Hosts(c.Indexes()[:firstMerger]...)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Aggregators: firstMerger, Mergers: 7, Collectors: 42, Lines: mergedLines, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				collector := c.StartCollectors(simcluster.Faulty("line-7"))[c.CollectorNames()[0]]
				random := rand.New(rand.NewPCG(3, 17))
				for range 3 {
					closes := c.Schedule.Close(c.Schedule.At(time.Now()) + 7)
					time.Sleep(time.Until(closes) - 5*time.Second) // In a longer outage, collectors would be dialling the voters.
					for _, voter := range c.Aggregators[:firstMerger] {
						voter.Kill()
					}
					time.Sleep(time.Until(closes) + time.Second/10 + time.Duration(random.Int64N(int64(time.Second))))
					undo := fail(c, indexAt(c, collector.Assignment().Aggregators[0]))
					time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					for _, voter := range c.Aggregators[:firstMerger] {
						voter.Start()
					}
					started, reader := time.Now(), c.Operator(0)
					c.Await("the set", func() bool {
						_, err := reader.Await(t.Context(), c.Schedule.LastClosed(started), time.Second)
						return err == nil
					})
					took := time.Since(started)
					if w := expectAlert(t, c); w.BlindLines > 0 || took > 3*time.Second {
						t.Fatalf("the set came %v after the voters' start, with %d blind lines", took, w.BlindLines)
					}
					undo()
				}
			})
		})
	}
}
