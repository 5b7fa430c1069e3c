package simcluster_test

import (
	"bytes"
	"context"
	"io"
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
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
	if got := nextLate(t, c); got.Status != want {
		t.Errorf("the late list is %+v", got)
	}
}

// expectRecorded wants a storm's late list to be on time. With its set and addendum, it must have every fault within a minute more.
func expectRecorded(t *testing.T, c *simcluster.Cluster, window int64) {
	t.Helper()
	set, late := must.Get(c.Operator().Summary(t.Context(), window, time.Minute)), must.Get(c.Operator().Late(t.Context(), window, time.Minute))
	lacking := mergedLines - set.AlertCount - late.AlertCount
	added, _, err := c.Operator().Addendum(t.Context(), window, max(0, lacking-1), time.Minute)
	if late.Status != client.Published || len(added) != lacking {
		t.Errorf("of %d faults, the set has %d, the %s list %d and the addendum %d: %v", mergedLines, set.AlertCount, late.Status, late.AlertCount, len(added), err)
	}
}

func nextLate(t *testing.T, c *simcluster.Cluster) *client.Late {
	window := c.Schedule.At(time.Now())
	for got, err := range c.Operator().FollowLate(t.Context(), window) {
		if must.Do(err); got.Number == window {
			return got
		}
	}
	return nil
}

func TestACommitteeThatDiesJustAfterARestoreDefersNoLiveList(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors, dying := c.StartCollectors(storm), committees(t, c)[0]
		time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now())).Add(time.Second)))
		backUp(t, c)()
		time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now()) + 1).Add(-time.Second))) // It has linked, and has yet to report.
		for _, name := range dying {
			collectors[name].Stop()
		}
		late := nextLate(t, c)
		if set, took := must.Get(c.Operator().Window(t.Context(), late.Number)), time.Since(c.Schedule.Close(late.Number)); set.Status != client.Published || set.AlertCount == 0 || took > wire.Deadline {
			t.Errorf("the set is %s with %d alerts, and its list took %v", set.Status, set.AlertCount, took)
		}
		expectLateStatus(t, c, client.Published)
		if late.Status != client.Published {
			t.Errorf("the late list is %s", late.Status)
		}
	})
}

// Until it returns, a committee that is cut off looks like a dead one. Neither defers a list, and the first loses no fault.
func TestASilentCommitteeDefersNoListAndItsFaultsAreInTheAddendum(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors, seated := c.StartCollectors(storm), committees(t, c)
		time.Sleep(15 * time.Second)
		first, heal := c.Schedule.At(time.Now()), c.Network.Cut(simnet.Touching(seated[0]...))
		expectLateStatus(t, c, client.Published)
		list := must.Get(c.Operator().Late(t.Context(), first, 0))
		if time.Sleep(time.Minute); list.Complete || collectors[seated[1][0]].Pending() > 2 {
			t.Errorf("a collector of another committee keeps %d reports, and the list is %+v", collectors[seated[1][0]].Pending(), list)
		}
		time.AfterFunc(15*time.Second, heal)
		following, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		found := must.Get(c.Operator().Window(t.Context(), first)).AlertCount
		for part, err := range c.Operator().FollowLateAlerts(following, first) {
			if must.Do(err); part.Number == first {
				found += part.AlertCount
			}
		}
		if again := must.Get(c.Operator().Late(t.Context(), first, 0)); found != mergedLines || !reflect.DeepEqual(again, list) {
			t.Errorf("a follower got %d of %d faults, and the list went from %+v to %+v", found, mergedLines, list, again)
		}
	})
}

func TestACommitteeThatDiesOnceItHasFoundARestoredClusterDefersNoList(t *testing.T) {
	lengthy.Test(t)
	for name, election := range map[string]bool{"after its first report": false, "along with the leader": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				collectors, dying := c.StartCollectors(storm), committees(t, c)[0]
				time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now())).Add(time.Second)))
				backUp(t, c)()
				// A restore skips the window that is under way.
				if time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now()) + 1).Add(time.Second))); election {
					time.Sleep(13 * time.Second)
					c.Aggregators[c.Leader()].Kill()
				}
				for _, name := range dying {
					collectors[name].Stop()
				}
				expectLateStatus(t, c, client.Published)
			})
		})
	}
}

func TestRemovingAMergerBesideADeadCommitteeDefersNoList(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: firstMerger, Mergers: 3, Lines: mergedLines, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(storm)
		for _, name := range committees(t, c)[0] {
			collectors[name].Stop()
		}
		time.Sleep(40 * time.Second)
		must.Do(c.Operator().ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: firstMerger}))
		time.Sleep(10 * time.Second)
		expectLateStatus(t, c, client.Published)
	})
}

// Mergers are added after the backup. At the restore, all collectors are started afresh but those of one committee, which are either
// dead or trying those mergers. Neither defers a list, and the second loses no fault.
func TestAfterARestoreNoListWaitsForACommitteeThatHasYetToComeBack(t *testing.T) {
	lengthy.Test(t)
	for name, dead := range map[string]bool{"dead": true, "searching": false} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				collectors, seated, restore := c.StartCollectors(storm), committees(t, c), backUp(t, c)
				addGoneMergers(t, c)
				for _, merger := range c.Aggregators[firstMerger:] {
					merger.PowerOff()
				}
				restore()
				for i, members := range seated {
					for _, name := range members {
						if i > 0 || dead {
							collectors[name].Stop()
						}
						if i > 0 {
							c.StartCollector(name, storm)
						}
					}
				}
				first := c.Schedule.At(time.Now().Add(5*time.Second)) + 1
				time.Sleep(time.Until(c.Schedule.Start(first)))
				expectLateStatus(t, c, client.Published)
				expectLateStatus(t, c, client.Published)
				for window := first; window <= first+3 && !dead; window++ {
					expectRecorded(t, c, window)
				}
			})
		})
	}
}
