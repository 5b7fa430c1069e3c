//go:build integration

package anchors_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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

// movesInAnIdleStall returns the story of a line that moves just before a stall, which begins and ends between two of the leader's own commits.
// Its address is first sent so long into the stall.
func (c *carrier) movesInAnIdleStall(network *leasing, sent time.Duration) string {
	time.Sleep(9 * time.Second)
	edit := network.lease(2, "line-3")
	time.Sleep(3 * time.Second)
	go c.slowDisks(time.Hour, 6*time.Second)
	time.Sleep(sent)
	c.put(edit)
	time.Sleep(time.Minute)
	return c.stories(5, "line-3")["line-3"]
}

func TestAnEditThatIsStuckShowsAStall(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		if story := c.movesInAnIdleStall(network, 1500*time.Millisecond); strings.Contains(story, "A") {
			c.t.Errorf("the line reads %s", story)
		}
	})
}

// The operator does not try during the stall, so nothing does, and the cluster never knows of it.
func TestKnownIssueAnAddressThatWaitsOutAnUnnoticedStallComesTooLate(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		story := c.movesInAnIdleStall(network, 10*time.Second)
		knownbug.Shows(c.t, strings.Contains(story, "A"), "the line reads %s", story)
	})
}
