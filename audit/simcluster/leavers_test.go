//go:build integration

package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A minority of a committee is cut off while nothing waits for it, so the cluster forgets the list that it has. Then the
// rest are cut off too, and lines are retired. Only the minority and one more come back, and each of them is needed.
func TestAListThatTheClusterHasForgottenLosesNoFaultOfALineRetiredSince(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Mergers: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(storm)
		time.Sleep(15 * time.Second)
		members := committees(t, c)[0]
		lines, minority := collectors[members[0]].Assignment().Lines, len(members)/2
		retire := func(line string, windows time.Duration) {
			must.Get(c.Operator().EditInventory(t.Context(), client.InventoryEdit{Retire: []string{line}}))
			time.Sleep(windows * c.Schedule.Window)
		}
		healMinority := c.Network.Cut(simnet.Touching(members[:minority]...))
		retire(lines[0], 100)
		retire(lines[1], 5)
		healOne := c.Network.Cut(simnet.Touching(members[minority]))
		c.Network.Cut(simnet.Touching(members[minority+1:]...))
		first := c.Schedule.At(time.Now()) + 1
		time.Sleep(time.Minute)
		last := c.Schedule.LastClosed(time.Now())
		retire(lines[2], 100)
		healMinority()
		healOne()
		time.Sleep(3 * time.Minute)
		expectFaultsOf(t, c, lines[2:], first, last)
	})
}
