//go:build integration

package anchors_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
)

// The cluster has the address at once, but the links that would bring it are silent. A spare link is told only when it is used.
func TestALineThatMovesWhileItsCollectorsLinksAreCutDoesNotAlert(t *testing.T) {
	for _, cut := range [][]int{{0, 1}, {0, 2}, {1, 2}, {0, 1, 2}} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			onLeases(t, 0, func(c *carrier, network *leasing) {
				var hosts []string
				for _, index := range cut {
					hosts = append(hosts, c.Aggregators[index].Host)
				}
				time.Sleep(1500 * time.Millisecond)
				heal := c.Network.Cut(func(f simnet.Flow) bool {
					return slices.Contains(c.CollectorNames(), f.Dialer) && (slices.Contains(hosts, f.From) || slices.Contains(hosts, f.To))
				})
				c.put(network.lease(2, "line-3"))
				network.addresses.Delete("line-4")
				time.Sleep(11 * time.Second)
				heal()
				time.Sleep(time.Minute)
				c.wantStories(5, map[string]string{"line-3": `\?{0,2}\.+`, "line-4": `\??A+`})
			})
		})
	}
}

func TestADeadLineAlertsInItsFirstWindowWhileTheClusterWorks(t *testing.T) {
	for _, mergers := range []int{0, 7} {
		t.Run(fmt.Sprint(mergers, " mergers"), func(t *testing.T) {
			onLeases(t, mergers, func(c *carrier, network *leasing) {
				for _, line := range []string{"line-1", "line-2", "line-3"} {
					time.Sleep(1500 * time.Millisecond)
					network.addresses.Delete(line)
					c.put(network.lease(int(line[5]), "line-9"))
					c.wantStories(1, map[string]string{line: "A"})
				}
			})
		})
	}
}

// A line moves 3 s before a stall, in which no window is committed. Its address is first sent in the stall, or 4 s after it.
func TestALineThatMovesBeforeAStallOfAnIdleLogDoesNotAlert(t *testing.T) {
	const second = time.Second
	for _, s := range []struct{ begins, lasts, sent time.Duration }{
		{2 * second, 6 * second, 1500 * time.Millisecond},
		{2 * second, 6 * second, 10 * second},
		{4100 * time.Millisecond, 3500 * time.Millisecond, 7500 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			onLeases(t, 0, func(c *carrier, network *leasing) {
				time.Sleep(7*second + s.begins)
				edit := network.lease(2, "line-3")
				time.Sleep(3 * second)
				go c.slowDisks(time.Hour, s.lasts)
				time.Sleep(s.sent)
				c.put(edit)
				time.Sleep(time.Minute)
				c.wantStories(5, map[string]string{"line-3": `[.?]+\.`})
			})
		})
	}
}

// The outage begins so long after a close. A dead line's address goes to a stranger in it, one line moves, and one dies.
func TestAShortOutageHoldsUpNoLiveWindow(t *testing.T) {
	for name, s := range map[string]struct{ after, lasts time.Duration }{
		"a window closes as it begins": {9500 * time.Millisecond, 8 * time.Second},
		"one closes just after it":     {500 * time.Millisecond, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			onLeases(t, 0, func(c *carrier, network *leasing) {
				old, _ := network.addresses.LoadAndDelete("line-5")
				c.skip(4)
				time.Sleep(time.Until(c.Schedule.Close(c.window).Add(s.after)))
				restart := c.crashFirst(2)
				edit := network.lease(2, "line-3")
				edit.Put = append(edit.Put, client.LinePut{Line: "line-6", Address: new(old.(string)), AddressSince: time.Now().Format(time.RFC3339)})
				network.strangers.Store(old, true)
				network.addresses.Delete("line-4")
				time.Sleep(s.lasts)
				restart()
				ended := time.Now()
				time.Sleep(4 * time.Second)
				c.put(edit)
				time.Sleep(time.Minute)
				for window := c.window + 1; window <= c.window+3; window++ {
					got, waited := c.summary(window), max(ended.Sub(c.Schedule.Close(window)), 0)
					if got.Status != client.Published || got.LatencyMS > (waited+3*time.Second).Milliseconds() {
						c.t.Errorf("%v of the outage were left at the close of %+v", waited, got)
					}
				}
				c.wantStories(5, map[string]string{"line-3": `\.?\?{0,2}\.+`, "line-4": `\.?\?{0,2}A+`, "line-5": `A?\?+`, "line-7": `\.+`})
			})
		})
	}
}

func TestAStrangerDoesNotAnswerForADeadLineDuringAShortStall(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		old, _ := network.addresses.LoadAndDelete("line-5")
		c.skip(4)
		network.strangers.Store(old, true)
		edit := client.InventoryEdit{Put: []client.LinePut{{Line: "line-6", Address: new(old.(string)), AddressSince: time.Now().Format(time.RFC3339)}}}
		c.slowDisks(time.Hour, 13*time.Second)
		c.put(edit)
		time.Sleep(time.Minute)
		c.wantStories(4, map[string]string{"line-5": `\?+`})
	})
}
