package aggregator_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// addAggregator adds a learner, and starts it.
func addAggregator(t *testing.T, c *simcluster.Cluster) (index int) {
	added, home := c.NewAggregator(), must.Get(folder.LoadOperator(c.Dir))
	member := folder.Member{Index: added.Index, Address: added.Address}
	changeMembers(t, c, client.Membership{Action: "add", Index: added.Index, Address: added.Address})
	must.Do(errors.Join(home.SetAggregators(append(home.Aggregators, member)), home.WriteAggregator(member)))
	added.Start()
	return added.Index
}

func changeMembers(t *testing.T, c *simcluster.Cluster, step client.Membership) {
	c.Await(step.Action+" to be confirmed", func() bool { return c.Operator(0).ChangeMembers(t.Context(), step) == nil })
	time.Sleep(5 * time.Second)
}

// restoreOnOldFolders changes the voters from 0, 1 and 2 to 0, 1, 3, 4 and 5. It then restores an earlier
// backup on aggregator 0, with some folders as old as that. Only the newer three still run.
func restoreOnOldFolders(t *testing.T, c *simcluster.Cluster, old ...int) {
	var backup bytes.Buffer
	must.Get(c.Operator().Backup(t.Context(), &backup, false))
	saved := t.TempDir()
	must.Do(os.CopyFS(saved, os.DirFS(c.Dir)))
	for range 3 {
		changeMembers(t, c, client.Membership{Action: "promote", Index: addAggregator(t, c)})
	}
	changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
	wipe(c.Aggregators[:3])
	for _, index := range old {
		own := folder.AggregatorDir(c.Dir, index)
		must.Do(errors.Join(os.RemoveAll(own), os.CopyFS(own, os.DirFS(folder.AggregatorDir(saved, index)))))
	}
	must.Do(c.Aggregators[0].Restore(backup.Bytes()))
}

func wipe(aggregators []*simcluster.Aggregator) {
	for _, a := range aggregators {
		a.PowerOff()
		a.Disk = simcluster.NewDisk()
	}
}

func TestARestoreOnAnOldFolderWaitsForVotersThatWereNotStopped(t *testing.T) {
	lengthy.Test(t)
	for name, test := range map[string]struct {
		old, cut []int
	}{"another folder remembers them": {[]int{0}, []int{0, 1}}, "they call": {[]int{0, 1}, []int{1}}} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				restoreOnOldFolders(t, c, test.old...)
				heal := c.Network.Cut(simnet.Between(simcluster.Hosts(test.cut...), simcluster.Hosts(3, 4, 5)))
				start(c.Aggregators[:2])
				time.Sleep(time.Minute)
				if err := c.Operator(0).Vouch(t.Context(), c.Aggregators[0].Address); !errors.Is(err, client.ErrConflict) || !strings.Contains(err.Error(), "before the restore") {
					t.Errorf("vouch gave %v", err)
				}
				time.Sleep(10 * time.Second)
				must.Get(c.Operator(3).Retention(t.Context()))
				if _, err := c.Operator(0).Retention(t.Context()); err == nil {
					t.Fatal("the restored aggregator answers beside the running majority")
				}
				status, _ := c.Aggregators[0].Status()
				if own, _ := status.Aggregator(0); !slices.Contains(own.WaitingFor, 3) {
					t.Errorf("it waits for %v", own.WaitingFor)
				}

				wipe(c.Aggregators[3:])
				heal()
				start(c.Aggregators[3:])
				c.Await("the restored cluster to serve", func() bool {
					_, err := c.Operator(0).Retention(t.Context())
					return err == nil
				})
			})
		})
	}
}

func TestAVoterThatIsNewerThanTheBackupCanRestoreIt(t *testing.T) {
	lengthy.Test(t)
	for name, removed := range map[string][]int{"the cluster grew": nil, "most were replaced": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				var backup bytes.Buffer
				must.Get(c.Operator().Backup(t.Context(), &backup, false))
				for range 2 {
					changeMembers(t, c, client.Membership{Action: "promote", Index: addAggregator(t, c)})
				}
				for _, index := range removed {
					changeMembers(t, c, client.Membership{Action: "remove", Index: index})
				}
				wipe(c.Aggregators)
				must.Do(c.Aggregators[4].Restore(backup.Bytes()))
				start(c.Aggregators)
				c.StartCollectors(simcluster.Faulty("line-0"))
				c.Await("an alert", func() bool {
					window, err := c.Operator(4).Latest(t.Context())
					return err == nil && len(window.Alerts) == 1
				})
			})
		})
	}
}

func TestARestoredClusterDecidesNothingAgainByTheSlowerOfTwoClocks(t *testing.T) {
	lengthy.Test(t)
	for name, slow := range map[string]time.Duration{"it shows a time since the backup": 80 * time.Second, "the backup proves it wrong": time.Hour} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				var read int64
				time.Sleep(time.Minute)
				restoreBefore(t, c, false, func() {
					changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
					time.Sleep(2 * time.Minute)
					read = must.Get(c.Operator(0).Latest(t.Context())).Number
				})
				c.Aggregators[0].SetClock(-slow)
				start(c.Aggregators[:2])
				c.Await("a new window", func() bool {
					window, err := c.Operator(1).Latest(t.Context())
					return err == nil && window.Number > read
				})
				if _, err := c.Operator(1).Raw(t.Context(), fmt.Sprint("/v1/windows/", read)); !errors.Is(err, client.ErrGone) {
					t.Errorf("a window that was read before the restore gave %v", err)
				}
			})
		})
	}
}

func TestARestoreSendsNoCollectorToTheBackupsAggregators(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(simcluster.Faulty())
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		changeMembers(t, c, client.Membership{Action: "promote", Index: addAggregator(t, c)})
		time.Sleep(time.Minute) // The collectors hear of it.
		must.Do(c.Operator(1).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: 0}))
		time.Sleep(time.Minute)
		wipe(c.Aggregators)
		must.Do(c.Aggregators[1].Restore(backup.Bytes()))
		c.Aggregators[1].SetSyncTime(200 * time.Millisecond)
		c.Aggregators[1].Start()
		time.Sleep(time.Minute)
		for name, collector := range collectors {
			if collector.Linked() == 0 {
				t.Errorf("%s has no link, and was sent to %v", name, collector.Assignment().Aggregators)
			}
		}
	})
}

func TestAnAggregatorThatARestoreLeftOutPagesNobody(t *testing.T) {
	lengthy.Test(t)
	for name, keepsData := range map[string]bool{"emptied": false, "with its old data": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty())
				var old *simcluster.Disk
				restoreBefore(t, c, false, func() {
					added := addAggregator(t, c)
					time.Sleep(5 * time.Second)
					old = c.Aggregators[added].Disk.Copy()
				})
				if keepsData {
					c.Aggregators[3].Disk = old
				}
				start(c.Aggregators)
				if time.Sleep(2 * time.Minute); len(c.Alertmanager.Firing()) > 0 {
					t.Errorf("a healthy cluster raised %+v", c.Alertmanager.Firing())
				}
				wipe(c.Aggregators[:2])
				c.Await("a member to page for a real outage", func() bool { return len(c.Alertmanager.Firing()) > 0 })
			})
		})
	}
}

func TestARestoreOnFoldersThatWereInstalledAfreshChoosesNoRemovedVoter(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 5, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		home := must.Get(folder.LoadOperator(c.Dir))
		for _, index := range []int{4, 3} {
			changeMembers(t, c, client.Membership{Action: "remove", Index: index})
			must.Do(errors.Join(home.Distrust(index), home.SetAggregators(home.Aggregators[:index])))
		}
		wipe(c.Aggregators)
		for index := range 3 {
			own := must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, index)))
			must.Do(errors.Join(os.Remove(own.RevokedPath), os.Remove(own.MembersPath)))
		}
		must.Do(c.Aggregators[0].Restore(backup.Bytes()))
		start(c.Aggregators[:3])
		time.Sleep(time.Minute)
		if status := must.Get(c.Operator(0).Status(t.Context())); len(status.Aggregators) != 3 || len(status.Removed) != 2 || status.Leader == client.NoLeader {
			t.Errorf("%+v", status)
		}
	})
}
