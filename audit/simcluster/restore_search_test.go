package simcluster_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/must"
)

// backUp returns what loses the voters' disks, and starts them on that backup.
func backUp(t *testing.T, c *simcluster.Cluster) (restore func()) {
	var backup bytes.Buffer
	must.Get(c.Operator().Backup(t.Context(), &backup, false))
	return func() {
		for _, voter := range c.Aggregators[:firstMerger] {
			voter.PowerOff()
			voter.Disk = simcluster.NewDisk()
		}
		must.Do(c.Aggregators[0].Restore(backup.Bytes()))
		for _, voter := range c.Aggregators[:firstMerger] {
			voter.Start()
		}
		c.Leader()
	}
}

// expectLateStatus wants the late list of the next window to end with some label.
func expectLateStatus(t *testing.T, c *simcluster.Cluster, want client.WindowStatus) {
	t.Helper()
	window := c.Schedule.At(time.Now())
	for got, err := range c.Operator().FollowLate(t.Context(), window) {
		if must.Do(err); got.Number != window {
			continue
		} else if got.Status != want {
			t.Errorf("the late list is %+v", got)
		}
		return
	}
}

// hangingOnOne has one collector of a committee fall silent at some window, and another flood. So each line hangs on the silent one.
func hangingOnOne(members []string, from *atomic.Int64) simcluster.Test {
	return func(name string, window int64, lines []string) (fdr.Report, bool) {
		if name == members[1] {
			return storm(name, window, lines)
		}
		return fdr.Report{}, name != members[0] || from.Load() == 0 || window < from.Load()
	}
}

func TestACollectorThatDiesOnceItHasFoundARestoredClusterDefersNoList(t *testing.T) {
	for name, election := range map[string]bool{"alone": false, "along with the leader": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				var dies atomic.Int64
				c.StartCollectors(hangingOnOne(committees(t, c)[0], &dies))
				time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now())).Add(time.Second)))
				backUp(t, c)()
				// A restore skips the window that is under way.
				if time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now()) + 1).Add(time.Second))); election {
					time.Sleep(13 * time.Second)
					c.Aggregators[c.Leader()].Kill()
				}
				dies.Store(c.Schedule.At(time.Now()))
				expectLateStatus(t, c, client.Published)
			})
		})
	}
}

func TestRemovingAMergerBesideADeadCollectorDefersNoList(t *testing.T) {
	config := simcluster.Config{Aggregators: firstMerger, Mergers: 3, Lines: mergedLines, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		var dies atomic.Int64
		dies.Store(1)
		c.StartCollectors(hangingOnOne(committees(t, c)[0], &dies))
		time.Sleep(40 * time.Second)
		must.Do(c.Operator().ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: firstMerger}))
		time.Sleep(10 * time.Second)
		expectLateStatus(t, c, client.Published)
	})
}

// In one world a committee dies, and in the other it is cut off for a minute. Until it returns, the aggregators get the same input from
// both. A list that ended by its deadline would lose the second world's faults, so the first world's cannot be published either.
func TestLimitLateListsWaitForADeadCommittee(t *testing.T) {
	for name, dead := range map[string]bool{"dead": true, "cut off": false} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				collectors, seated := c.StartCollectors(storm), committees(t, c)
				time.Sleep(15 * time.Second)
				first, heal := c.Schedule.At(time.Now()), c.Network.Cut(simnet.Touching(seated[0]...))
				for i := 0; dead && i < len(seated[0]); i++ {
					collectors[seated[0][i]].Stop()
				}
				time.Sleep(time.Minute)
				if _, final, err := c.Operator().LateSoFar(t.Context(), first, 0, 0); final || err != nil {
					t.Errorf("the list has ended: %v", err)
				}
				if kept := collectors[seated[1][0]].Pending(); kept > 2 {
					t.Errorf("a collector of another committee keeps %d reports", kept)
				}
				if heal(); !dead {
					expectAlerts(t, c, first, first+6, mergedLines)
				}
			})
		})
	}
}
