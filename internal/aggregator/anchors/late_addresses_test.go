//go:build integration

package anchors_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simnet"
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
