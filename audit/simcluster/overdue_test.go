package simcluster_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	// greyLines is enough for views of several packets, and for sets that go apart from the log's heartbeats.
	greyLines = 100_000
	// burst is over the most that the log sends along with those.
	burst = 40 << 10
)

// withUnevenStorm runs a cluster in which every line has a fault, each of its own strength.
func withUnevenStorm(t *testing.T, test func(t *testing.T, c *simcluster.Cluster, first int64)) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Collectors: 15, Lines: greyLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(func(_ string, window int64, lines []string) (report fdr.Report, _ bool) {
			random := rand.New(rand.NewPCG(uint64(window), 0))
			for position := range lines {
				p := fdr.Strong - fdr.P(random.IntN(15_000))
				report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, p)
			}
			return report, true
		})
		time.Sleep(25 * time.Second)
		test(t, c, c.Schedule.LastClosed(time.Now())+1)
	})
}

func to(aggregators ...int) func(simnet.Flow) bool {
	return func(f simnet.Flow) bool {
		return slices.Contains(simcluster.Hosts(aggregators...), f.To) && f.Dialer != simcluster.OperatorHost
	}
}

func from(aggregator int) func(simnet.Flow) bool {
	return func(f simnet.Flow) bool {
		return f.From == simcluster.Hosts(aggregator)[0] && f.Dialer != simcluster.OperatorHost
	}
}

// expectPublished reads from the aggregators that are well. It wants each window until now on time, with all its faults.
func expectPublished(t *testing.T, c *simcluster.Cluster, first int64, unwell ...int) {
	t.Helper()
	reader := c.Operator(slices.DeleteFunc(c.Indexes(), func(index int) bool { return slices.Contains(unwell, index) })...)
	for window, last := first, c.Schedule.LastClosed(time.Now()); window <= last; window++ {
		set, late := must.Get(reader.Summary(t.Context(), window, time.Minute)), must.Get(reader.Late(t.Context(), window, time.Minute))
		t.Logf("window %d took %d ms", window-first, set.LatencyMS)
		if set.Status != "published" || set.AlertCount+len(late.Alerts) != greyLines {
			t.Errorf("window %d is %s, with %d alerts and %d late ones", window-first, set.Status, set.AlertCount, len(late.Alerts))
		}
	}
}

func TestALeaderThatIsAliveButMakesNoSetsIsReplaced(t *testing.T) {
	for name, impair := range map[string]func(n *simnet.Network, leader int){
		"half deaf": func(n *simnet.Network, leader int) { n.DropLarge(to(leader), 1400) },
		"half mute": func(n *simnet.Network, leader int) { n.DropLarge(from(leader), 1400) },
		"slow link": func(n *simnet.Network, leader int) { n.Throttle(from(leader), 85*time.Microsecond, burst) },
	} {
		t.Run(name, func(t *testing.T) {
			withUnevenStorm(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
				bad := c.Leader()
				impair(c.Network, bad)
				time.Sleep(20 * time.Second)
				if c.Leader() == bad {
					t.Error("it still leads")
				}
				sameTerm := expectTerm(t, c)
				time.Sleep(20 * time.Second)
				sameTerm()
				expectPublished(t, c, first, bad)
			})
		})
	}
}

// Its network has mended, so its log is as good as any, and only its record speaks against it.
func TestTheLeadDoesNotGoBackToAVoterThatStoodAside(t *testing.T) {
	withUnevenStorm(t, func(t *testing.T, c *simcluster.Cluster, _ int64) {
		c.Aggregators[c.Leader()].Kill() // The first voter that runs wins an even election.
		bad := c.Leader()
		for _, a := range c.Aggregators {
			a.Start()
		}
		time.Sleep(5 * time.Second)
		heal := c.Network.DropLarge(to(bad), 1400)
		time.Sleep(20 * time.Second)
		heal()
		for round := range 4 {
			time.Sleep(7 * time.Second)
			leader := c.Aggregators[c.Leader()]
			if leader.Index == bad {
				t.Fatalf("it leads again after %d elections", round)
			}
			[]func(){leader.Stop, leader.Kill}[round%2]()
			time.Sleep(3 * time.Second)
			leader.Start()
		}
	})
}

func TestAStormThatIsSlowForEveryLeaderCostsOneElection(t *testing.T) {
	withUnevenStorm(t, func(t *testing.T, c *simcluster.Cluster, first int64) {
		before := must.Get(c.Operator().Status(t.Context())).Term
		c.Network.Throttle(simnet.Between(simcluster.Hosts(c.Indexes()...), simcluster.Hosts(c.Indexes()...)), 70*time.Microsecond, burst)
		time.Sleep(90 * time.Second)
		if elections := must.Get(c.Operator().Status(t.Context())).Term - before; elections != 1 {
			t.Errorf("there were %d elections", elections)
		}
		expectPublished(t, c, first)
	})
}

func TestNoLeaderIsBlamedForTheFleetOrForMostDisks(t *testing.T) {
	lengthy.Test(t)
	const never = time.Hour
	for name, scene := range map[string]struct{ window, delay, spread, sync, jump time.Duration }{
		"silent":                 {window: 10 * time.Second, delay: never},
		"silent, short windows":  {window: 2 * time.Second, delay: never},
		"reports are 8 s late":   {window: 10 * time.Second, delay: 8 * time.Second},
		"reports trickle in":     {window: 10 * time.Second, spread: 9 * time.Second},
		"the time jumps":         {window: 10 * time.Second, jump: 32 * time.Second},
		"disks take 2 s to sync": {window: 10 * time.Second, sync: 2 * time.Second},
		"disks take 9 s to sync": {window: 10 * time.Second, sync: 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Window: scene.window, Collectors: 18, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				var delay atomic.Int64
				c.StartCollectors(func(string, int64, []string) (fdr.Report, bool) {
					wait := time.Duration(delay.Load())
					time.Sleep(wait%never + rand.N(scene.spread+1))
					return fdr.Report{}, wait != never
				})
				time.Sleep(25 * time.Second)
				defer expectTerm(t, c)()
				delay.Store(int64(scene.delay))
				for _, a := range c.Aggregators {
					a.SetSyncTime(scene.sync)
					a.SetClock(scene.jump)
				}
				time.Sleep(80 * time.Second)
			})
		})
	}
}

// Four of a committee's nine see a fault and one is silent, so each late list is open until its cutoff.
// The link is so slow that heartbeats queue up on it.
func TestALeaderWhoseLinkCrawlsDefersNoLateList(t *testing.T) {
	lengthy.Test(t)
	for _, scene := range []struct{ in, out time.Duration }{{in: 550}, {in: 2500}, {in: 850, out: 1000}, {in: 850, out: 1400}} {
		t.Run(fmt.Sprintf("%d and %d microseconds a byte", scene.in, scene.out), func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Collectors: 9, PerLine: 9, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				faulty := simcluster.Faulty("line-7")
				c.StartCollectors(func(collector string, window int64, lines []string) (fdr.Report, bool) {
					if collector < "collector-4" {
						return faulty(collector, window, lines)
					}
					return fdr.Report{}, collector != "collector-8"
				})
				time.Sleep(35 * time.Second)
				bad, first := c.Leader(), c.Schedule.LastClosed(time.Now())
				c.Network.Throttle(to(bad), scene.in*time.Microsecond, 0)
				c.Network.Throttle(from(bad), scene.out*time.Microsecond, 0)
				time.Sleep(time.Minute)
				reader := c.Operator((bad + 1) % len(c.Aggregators))
				for window := first; window < first+4; window++ {
					set, late := must.Get(reader.Summary(t.Context(), window, time.Minute)), must.Get(reader.Late(t.Context(), window, time.Minute))
					if set.Status != "published" || late.Status != "published" {
						t.Errorf("window %d is %s, and its late list %s", window-first, set.Status, late.Status)
					}
				}
			})
		})
	}
}

// Every other voter has given up the lead lately. This leader's prompt sets have shown that they share no cause any more.
func TestALeaderThatTurnsDeafGoesThoughAllHaveHadTheirTurn(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Collectors: 21, Lines: 20_000, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(func(_ string, _ int64, lines []string) (report fdr.Report, _ bool) {
			for position := 0; position < len(lines); position += 15 { // Large packets, but no storm.
				report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, fdr.Strong-fdr.P(position))
			}
			return report, true
		})
		time.Sleep(25 * time.Second)
		for turn := range c.Aggregators {
			bad, first := c.Leader(), c.Schedule.LastClosed(time.Now())+1
			heal := c.Network.DropLarge(to(bad), 500)
			time.Sleep(40 * time.Second)
			if c.Leader() == bad {
				t.Errorf("leader %d still leads", turn)
			}
			heal()
			time.Sleep(40 * time.Second)
			for window := first; window < first+6; window++ {
				if set := must.Get(c.Operator().Summary(t.Context(), window, time.Minute)); set.Status != "published" {
					t.Errorf("window %d of leader %d is %s", window-first, turn, set.Status)
				}
			}
		}
	})
}
