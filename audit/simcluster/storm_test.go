//go:build integration

package simcluster_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/support/must"
)

// outage stops three aggregators of five for a while.
func outage(c *simcluster.Cluster, length time.Duration) {
	for _, a := range c.Aggregators[:3] {
		a.Kill()
	}
	time.Sleep(length)
	for _, a := range c.Aggregators[:3] {
		a.Start()
	}
}

// changeLines asks an aggregator for an inventory of so many lines, and returns its first window.
func changeLines(t *testing.T, c *simcluster.Cluster, through, lines int) int64 {
	list := []byte("line\n")
	for line := range lines {
		list = fmt.Appendf(list, "line-%d\n", line)
	}
	return must.Get(c.Operator(through).Change(t.Context(), client.ChangeRequest{Lines: list, AcceptRisks: true})).FirstWindow
}

// The allowance depends on a committee's lines, whose number a move changes early in the backlog. One collector of three is dead.
func TestAStormsBacklogAcrossAnEpochLosesNoFault(t *testing.T) {
	for name, scene := range map[string]struct{ lines, collectors, enrolled int }{"more lines": {7000, 6, 0}, "fewer": {12000, 3, 9}} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Collectors: scene.collectors, PerLine: 3, Lines: scene.lines, Window: 2 * time.Second, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				members := committees(t, c)
				doomed := c.StartCollectors(storm)[members[0][0]]
				time.Sleep(5 * time.Second)
				move := client.ChangeRequest{Remove: slices.Concat(members[1:]...), WarmUpMS: 2000, Force: true, AcceptRisks: true}
				for i := range scene.enrolled {
					move.Enrol = append(move.Enrol, client.Enrolment{Name: fmt.Sprint("new-", i)})
				}
				enrolled := must.Get(c.Operator(c.Leader()).Change(t.Context(), move)).Enrolled
				must.Do(must.Get(folder.LoadOperator(c.Dir)).WriteCollectors(enrolled))
				for _, name := range enrolled {
					c.StartCollector(name, storm)
				}
				c.Await("the epoch's first window", func() bool { return doomed.Assignment().Next != nil && doomed.Assignment().Next.FirstWindow != 0 })
				if a := doomed.Assignment(); max(len(a.Lines), len(a.Next.Lines)) < 2*min(len(a.Lines), len(a.Next.Lines)) || len(a.Next.Lines) == 0 {
					t.Fatalf("the move turns %d lines into %d", len(a.Lines), len(a.Next.Lines))
				}
				time.Sleep(3 * time.Second)
				expectBacklog(t, c, doomed, func(first int64) int64 { return first }, scene.lines)
			})
		})
	}
}

// The collectors cannot hear of the edit until the outage is over, so their whole backlog is on the old list.
func TestAStormsBacklogAfterAnEditLosesNoFault(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Collectors: 3, Lines: 7000, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		doomed := c.StartCollectors(storm)[c.CollectorNames()[0]]
		time.Sleep(5 * time.Second)
		changed := changeLines(t, c, c.Leader(), 3500)
		expectBacklog(t, c, doomed, func(first int64) int64 {
			expectAlerts(t, c, first, changed-1, 7000)
			return changed
		}, 3500)
	})
}

// expectBacklog stops a collector, and then the cluster for 200 s. It wants so many alerts in every window from
// the one that from returns, which is given the outage's first.
func expectBacklog(t *testing.T, c *simcluster.Cluster, doomed simcluster.Collector, from func(first int64) int64, alerts int) {
	doomed.Stop()
	first := c.Schedule.At(time.Now())
	outage(c, 200*time.Second)
	ended := time.Now()
	time.Sleep(time.Minute)
	expectRecovery(t, c, from(first), ended, alerts)
}

// Many small reports fill the allowance, so any difference in how the two sides count them adds up.
func TestAStormsBacklogInASmallCommitteeLosesNoFault(t *testing.T) {
	const lines = 500
	simcluster.Run(t, simcluster.Config{Collectors: 3, Lines: lines, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)[c.CollectorNames()[0]].Stop()
		time.Sleep(5 * time.Second)
		first := c.Schedule.At(time.Now())
		outage(c, 260*time.Second)
		ended := time.Now()
		time.Sleep(30 * time.Second)
		expectRecovery(t, c, first, ended, lines)
	})
}

// Each link has a third of 417 kbit/s, which is a collector's share of the aggregators' links at full size.
func TestAStormsBacklogThatIsSlowToUploadLosesNoFault(t *testing.T) {
	const lines = 3500
	for dead := range 2 {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Collectors: 3, Lines: lines, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				c.ByteTime = 57 * time.Microsecond
				collectors := c.StartCollectors(storm)
				for _, name := range c.CollectorNames()[:dead] {
					collectors[name].Stop()
				}
				time.Sleep(15 * time.Second)
				first := c.Schedule.At(time.Now())
				outage(c, 140*time.Second)
				ended := time.Now()
				time.Sleep(80 * time.Second)
				expectRecovery(t, c, first, ended, lines)
			})
		})
	}
}

// After an outage, one committee's reports go on coming 20 s late.
func TestACommitteeThatNeverCatchesUpIsNotWaitedForForGood(t *testing.T) {
	for _, window := range []time.Duration{2 * time.Second, 10 * time.Second} {
		t.Run(window.String(), func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Window: window, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				slow := committees(t, c)[0]
				c.StartCollectors(func(collector string, _ int64, _ []string) (fdr.Report, bool) {
					if slices.Contains(slow, collector) {
						time.Sleep(20 * time.Second)
					}
					return fdr.Report{}, true
				})
				outage(c, time.Minute)
				time.Sleep(40 * time.Second)
				for range 10 {
					window := c.Schedule.At(time.Now())
					must.Get(c.Operator().Summary(t.Context(), window, time.Minute))
					if took := time.Since(c.Schedule.Close(window)); took > 3*time.Second {
						t.Fatalf("a set took %v", took)
					}
				}
			})
		})
	}
}

// run sends, at each close, every report from a window on that is not known to be final.
func (p *poster) run(ctx context.Context, address string, from int64) {
	schedule := p.Schedule()
	for pace.Sleep(ctx, time.Until(schedule.Close(schedule.LastClosed(time.Now())+1))) {
		for window := from; window <= schedule.LastClosed(time.Now()); window = max(window+1, from) {
			final, _ := p.post(address, window)
			from = max(from, final+1)
		}
	}
}

// Each round of reports begins with those that are held or final already. One collector of three is dead.
func TestAStormsBacklogInJSONLosesNoFault(t *testing.T) {
	const lines = 3500
	for name, fail := range map[string]func(c *simcluster.Cluster, startPosting func()){
		"an outage": func(c *simcluster.Cluster, startPosting func()) {
			outage(c, 450*time.Second)
			startPosting()
		},
		"disks that stall": func(c *simcluster.Cluster, startPosting func()) {
			startPosting()
			for _, a := range c.Aggregators {
				a.SetSyncTime(time.Hour)
				defer a.SetSyncTime(0)
			}
			time.Sleep(140 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Collectors: 3, Lines: lines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				var running sync.WaitGroup
				defer running.Wait()
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				posters, first := []*poster{newPoster(c, "collector-1"), newPoster(c, "collector-2")}, c.Schedule.At(time.Now())
				fail(c, func() {
					for _, p := range posters {
						for _, address := range p.Aggregators[:wire.Owners] {
							running.Go(func() { p.run(ctx, address, first) })
						}
					}
				})
				ended := time.Now()
				time.Sleep(40 * time.Second)
				expectRecovery(t, c, first, ended, lines)
			})
		})
	}
}

func TestAJSONReportThatIsRepeatedLeavesOwnersThatAreCutOff(t *testing.T) {
	for name, first := range map[string]time.Duration{"sent at the cut": 0, "answered before it": -time.Second} {
		t.Run(name, func(t *testing.T) { postBesideACut(t, simnet.Between, first, time.Second) })
	}
}

func TestACommitteeWhoseOwnersAreAllCutOffAtTheCloseIsInThatSet(t *testing.T) {
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) { postBesideACut(t, cut, 0, 3500*time.Millisecond) })
	}
}

// postBesideACut cuts off a committee's owners at a close. At some times from then,
// each collector sends its report to the first three aggregators that answer.
func postBesideACut(t *testing.T, cut func(owners, rest []string) func(simnet.Flow) bool, times ...time.Duration) {
	config := simcluster.Config{Aggregators: 7, Collectors: 18, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		links := c.StartCollectors(storm)
		owners, rest := sparedOwners(t, c, links)
		time.Sleep(30 * time.Second)
		window := c.Schedule.At(time.Now()) + 1
		time.Sleep(time.Until(c.Schedule.Start(window).Add(5 * time.Second)))
		var running sync.WaitGroup
		defer running.Wait()
		for name, link := range links {
			link.Stop()
			p := newPoster(c, name)
			running.Go(func() {
				for _, after := range times {
					time.Sleep(time.Until(c.Schedule.Close(window).Add(after)))
					for i, answered := 0, 0; i < len(p.Aggregators) && answered < wire.Owners; i++ {
						if _, next := p.post(p.Aggregators[i], window); !next {
							answered++
						}
					}
				}
			})
		}
		time.Sleep(time.Until(c.Schedule.Close(window)))
		c.Network.Cut(cut(simcluster.Hosts(owners...), simcluster.Hosts(rest...)))
		if set := must.Get(c.Operator(rest[0]).Set(t.Context(), window, wire.Deadline)); set.BlindLines > 0 {
			t.Errorf("with %v cut off, %d lines are blind", owners, set.BlindLines)
		}
	})
}

// They stop applying the log, while their heartbeats and their answers to collectors go on.
func TestOwnersWhoseDisksHangLetTheirCollectorsGo(t *testing.T) {
	for name, scene := range map[string]struct{ before, after int }{"a new epoch": {300, 299}, "a long storm": {7000, 7000}} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Aggregators: 7, Collectors: 6, Lines: scene.before, Window: time.Second, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				owners, rest := sparedOwners(t, c, c.StartCollectors(storm))
				leader := leadFrom(c, rest)
				time.Sleep(5 * time.Second)
				first := c.Schedule.At(time.Now())
				for _, owner := range owners {
					c.Aggregators[owner].SetSyncTime(time.Hour)
					defer c.Aggregators[owner].SetSyncTime(0)
				}
				time.Sleep(time.Minute) // They go on applying until a compaction is due.
				if scene.after != scene.before {
					changeLines(t, c, leader, scene.after)
				}
				time.Sleep(20 * time.Second)
				for reader, window := c.Operator(leader), first; window < first+80; window++ {
					set, late := must.Get(reader.Summary(t.Context(), window, time.Minute)), must.Get(reader.Late(t.Context(), window, time.Minute))
					if alerts := set.AlertCount + len(late.Alerts); alerts < scene.after || window == first+79 && alerts != scene.after {
						t.Fatalf("window %d has %d alerts, want %d", window-first, alerts, scene.after)
					}
				}
			})
		})
	}
}
