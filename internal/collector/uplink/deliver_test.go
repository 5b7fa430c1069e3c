package uplink

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The second link carries copies, and a ping with every other one.
func TestSpareLinksCarryOnlyAPingAMinute(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		c.reportAtTheClose()
		time.Sleep(2 * wire.StatusDelay)
		c.locked(func() { c.nodes["a"].statuses, c.nodes["b"].statuses, c.nodes["c"].statuses = 0, 0, 0 })
		for range 30 {
			c.reportAtTheClose()
		}
		time.Sleep(2 * wire.StatusDelay)
		c.locked(func() {
			for name, want := range map[string][2]int{"a": {31, 30}, "b": {0, 15}, "c": {0, 6}} {
				if n := c.nodes[name]; len(n.windows) != want[0] || n.statuses != want[1] {
					t.Errorf("%s took %d reports and sent %d statuses, want %v", name, len(n.windows), n.statuses, want)
				}
			}
		})
	})
}

// allWell has the aggregators hear each other, and their kernels acknowledge each copy.
func allWell(c *cluster) {
	c.resumed = wire.Frame(wire.KindAllHeard, nil)
	c.acknowledges.Store(true)
}

func TestTheSecondLinkIsPingedLikeASpareWhileCopiesArrive(t *testing.T) {
	scenario(t, allWell, func(t *testing.T, c *cluster) {
		c.reportAtTheClose()
		time.Sleep(2 * wire.StatusDelay)
		c.locked(func() { c.nodes["b"].statuses = 0 })
		for range 30 {
			c.reportAtTheClose()
		}
		time.Sleep(2 * wire.StatusDelay)
		c.locked(func() {
			if n := c.nodes["b"]; len(n.copies) != 31 || n.statuses != 6 {
				t.Errorf("it took %d copies and sent %d statuses", len(n.copies), n.statuses)
			}
		})
	})
}

// A cut shows in the kernel, and a frozen process in its heartbeats: perhaps only after the next Status.
func TestAReportLacksItsCopyNoLongerForWantOfPings(t *testing.T) {
	signs := map[string]func(*cluster){
		"cut":    func(c *cluster) { c.acknowledges.Store(false) },
		"frozen": func(c *cluster) { c.locked(func() { c.resumed = nil }) },
		"just frozen": func(c *cluster) {
			time.AfterFunc(10*time.Second, func() { c.locked(func() { c.resumed = nil }) })
		},
	}
	for name, show := range signs {
		for before := range 7 {
			scenario(t, allWell, func(t *testing.T, c *cluster) {
				for range before {
					c.reportAtTheClose()
				}
				time.Sleep(2 * wire.StatusDelay)
				c.locked(func() { c.nodes["b"].frozen = true })
				show(c)
				window, sent := c.reportAtTheClose(), time.Now()
				c.reportAtTheClose()
				time.Sleep(time.Until(sent.Add(wire.PingInterval + wire.LinkTimeout - time.Second)))
				c.locked(func() {
					if !slices.Contains(c.nodes["c"].copies, window) {
						t.Errorf("%s after %d reports: the next one still has no copy", name, before)
					}
				})
			})
		}
	}
}

func (c *cluster) wantCopies(name string, want ...int64) {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	if got := c.nodes[name].copies; !slices.Equal(got, want) {
		c.t.Fatalf("%s took copies of windows %v, want %v", name, got, want)
	}
}

func TestTwoAggregatorsHaveEachReportWhicheverIsLost(t *testing.T) {
	for _, lost := range order[:2] {
		scenario(t, nil, func(_ *testing.T, c *cluster) {
			c.send(7)
			time.Sleep(time.Millisecond)
			c.wantCopies("b", 7)
			c.wantCopies("c")
			c.kill(lost)
			time.Sleep(time.Millisecond)
			c.wantCopies("c", 7)
		})
	}
}

func TestCopiesLeaveASecondOwnerThatHasGoneSilent(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.locked(func() { c.nodes["b"].frozen = true })
		var windows []int64
		for range 3 {
			windows = append(windows, c.reportAtTheClose())
		}
		time.Sleep(time.Second)
		c.wantCopies("c", windows...)
	})
}

func TestAReportLacksItsCopyForAtMostAPingAndATimeout(t *testing.T) {
	for before := range 4 {
		scenario(t, nil, func(t *testing.T, c *cluster) {
			for range before {
				c.reportAtTheClose()
			}
			time.Sleep(2 * wire.StatusDelay)
			c.locked(func() { c.nodes["b"].frozen = true })
			window, sent := c.reportAtTheClose(), time.Now()
			c.reportAtTheClose()
			time.Sleep(time.Until(sent.Add(wire.PingInterval + wire.LinkTimeout - time.Second)))
			c.locked(func() {
				if !slices.Contains(c.nodes["c"].copies, window) {
					t.Errorf("after %d reports, the next one still has no copy", before)
				}
			})
		})
	}
}

func TestARequestIsAnsweredOnceAndAsSoonAsThereIsAReport(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.send(7)
		c.tell("b", wire.WindowFrame(wire.KindRequest, 7))
		c.tell("b", wire.WindowFrame(wire.KindRequest, 7))
		c.tell("c", wire.WindowFrame(wire.KindRequest, 8))
		c.send(8, 9)
		time.Sleep(time.Millisecond)
		c.wantWindows("a", 7, 8, 9)
		c.wantWindows("b", 7)
		c.wantWindows("c", 8)
	})
}

func TestTheNextOwnerHasTheReportAsSoonAsTheFirstIsLost(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.send(7)
		time.Sleep(2 * wire.StatusDelay)
		c.kill("a")
		time.Sleep(time.Millisecond)
		c.wantWindows("b", 7)
		c.wantWindows("c")
	})
}

func TestTheFirstReportOfANewDutyGoesToItsOwnOwner(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		first := c.reportAtTheClose() + 3
		c.locked(func() {
			c.revision, c.next = 2, &wire.Duty{Epoch: 2, FirstWindow: first, Aggregators: []string{"e", "d", "a", "b", "c"}}
			c.decided = first - 3
		})
		for range 3 {
			window := c.reportAtTheClose()
			time.Sleep(time.Millisecond)
			c.locked(func() { c.decided = min(window, first-1) })
		}
		c.wantWindows("a", first-3, first-2, first-1)
		c.wantWindows("e", first)
	})
}

func TestOnlyAStormsReportsAreSpread(t *testing.T) {
	for size, want := range map[int]time.Duration{50: 0, 1700: 0, 7000: 100 * time.Millisecond, 1 << 20: wire.Cutoff / 4} {
		var sum, last time.Duration
		for committee := range 1000 {
			a := wire.Assignment{Senders: 2400, Duty: wire.Duty{Lines: []string{fmt.Sprint("line-", committee)}}}
			sum, last = sum+a.Turn(1, size), max(last, a.Turn(1, size))
		}
		if (last-want).Abs() > want/20 || (sum/500-want).Abs() > want/10 {
			t.Errorf("%d bytes have turns of %v on average and %v at most, want a spread of %v", size, sum/1000, last, want)
		}
	}
}

func TestALargeCommitteeHasTheTurnOfAUsualOne(t *testing.T) {
	turn := func(lines int) time.Duration {
		a := wire.Assignment{Senders: 2400, UsualLines: 3500, Duty: wire.Duty{Lines: make([]string, lines)}}
		return a.Turn(1, 2*lines)
	}
	if usual, large := turn(3500), turn(7000); usual == 0 || large != usual {
		t.Errorf("a usual committee waits %v, and one of twice the size %v", usual, large)
	}
}

func TestOwnersThatAreCutOffAreLeftAtOnce(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.send(7)
		for _, name := range order[:3] {
			c.locked(func() { c.nodes[name].frozen = true }) // Its handshakes wait.
			c.tell(name, wire.Frame(wire.KindRefusal, wire.Refuse(0, 503, "cut off").Encode()))
		}
		time.Sleep(time.Second)
		c.wantWindows("d", 7)
	})
}

func TestReportsResumeAfterARestoreToAnEarlierWindow(t *testing.T) {
	scenario(t, func(c *cluster) { c.decided = 9000 }, func(_ *testing.T, c *cluster) {
		c.kill(order...)
		c.locked(func() {
			for _, n := range c.nodes {
				n.down = false
			}
			c.decided, c.revision = 100, 1<<32
		})
		time.Sleep(10 * time.Second)
		c.send(101)
		time.Sleep(time.Second)
		c.wantWindows("a", 101)
	})
}

func TestAReportGetsPastOwnersThatHaveAllGoneSilent(t *testing.T) {
	for _, size := range []struct {
		aggregators, frozen int
		within              time.Duration
	}{{5, 3, wire.LinkTimeout}, {20, 3, wire.LinkTimeout}, {5, 4, 7 * time.Second}, {20, 4, 7 * time.Second}} {
		scenario(t, func(c *cluster) { c.resize(size.aggregators) }, func(_ *testing.T, c *cluster) {
			c.reportAtTheClose()
			time.Sleep(wire.LinkTimeout)
			c.locked(func() {
				for _, name := range order[:size.frozen] {
					c.nodes[name].frozen = true
				}
			})
			window := c.reportAtTheClose()
			time.Sleep(size.within + time.Millisecond)
			c.wantWindows(order[size.frozen], window, window-1)
		})
	}
}

// Links that are silent take five seconds to fail, which is half of a cutoff.
func TestAReportDoesNotWaitForSilentLinksToFail(t *testing.T) {
	for frozen, within := range map[int]time.Duration{3: overdue, 4: overdue + headStart} {
		scenario(t, nil, func(_ *testing.T, c *cluster) {
			c.reportAtTheClose()
			time.Sleep(wire.LinkTimeout)
			c.locked(func() {
				for _, name := range order[:frozen] {
					c.nodes[name].frozen = true
				}
			})
			window := c.reportAtTheClose()
			time.Sleep(within + time.Millisecond)
			c.wantWindows(order[frozen], window, window-1)
		})
	}
}

func TestOwnersThatWereOnlySlowAreKept(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		freeze := func(frozen bool) {
			c.locked(func() { c.nodes["a"].frozen, c.nodes["b"].frozen, c.nodes["c"].frozen = frozen, frozen, frozen })
		}
		freeze(true)
		c.send(7)
		time.Sleep(3 * time.Second)
		freeze(false)
		time.Sleep(2 * time.Second)
		c.wantLinks("abc")
	})
}

func TestAStormsCopyFollowsItsReportWithinTheSpread(t *testing.T) {
	scenario(t, func(c *cluster) { c.senders, c.lines = 3600, 4000 }, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		a := c.uplink.Assignment()
		report := wire.Report{Epoch: 1, Window: a.Schedule().LastClosed(time.Now())}
		for position := range uint32(c.lines) {
			report.Lines, report.P = append(report.Lines, position), append(report.P, fdr.Strong+fdr.P(position%200))
		}
		spread := a.Spread(report.Window, wire.Copies*(wire.HeaderSize+len(report.Encode())))
		var reported, copied time.Duration
		c.uplink.Send(report)
		for waited := time.Millisecond; waited < time.Second; waited += time.Millisecond {
			time.Sleep(time.Millisecond)
			synctest.Wait()
			c.locked(func() {
				if len(c.nodes["a"].windows) > 0 {
					reported = cmp.Or(reported, waited)
				}
				if len(c.nodes["b"].copies) > 0 {
					copied = cmp.Or(copied, waited)
				}
			})
		}
		if spread < 100*time.Millisecond || reported == 0 || reported > spread/2 || copied < spread/2 || copied > spread {
			t.Errorf("in a spread of %v, the report came after %v and its copy after %v", spread, reported, copied)
		}
	})
}
