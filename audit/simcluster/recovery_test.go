package simcluster_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestVerifyFailsWhileEveryDiskIsEmpty(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		for _, a := range c.Aggregators {
			a.PowerOff()
			a.Disk = simcluster.NewDisk()
			must.Do(os.Remove(filepath.Join(folder.AggregatorDir(c.Dir, a.Index), "members.json")))
		}
		for _, a := range c.Aggregators {
			a.Start()
		}
		time.Sleep(5 * time.Second)
		if found, err := c.Operator().Verify(t.Context(), client.VerifyOptions{}); err == nil && found.Err() == nil {
			t.Errorf("it passed: %+v", found)
		}
	})
}

func TestTwoVouchedVotersDecideThoughOneClockIsWrong(t *testing.T) {
	lengthy.Test(t)
	for _, off := range []time.Duration{2 * time.Second, -10 * time.Minute} {
		t.Run(off.String(), func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty("line-7"))
				c.Aggregators[1].SetClock(off)
				for _, a := range c.Aggregators {
					a.PowerOff()
				}
				c.Aggregators[0].Start()
				c.Aggregators[1].Start()
				time.Sleep(2 * time.Second)
				must.Do(c.Operator().Vouch(t.Context(), c.Aggregators[0].Address))
				time.Sleep(40 * time.Second)
				expectAlert(t, c)
				if status, _ := c.Aggregators[0].Status(); !strings.Contains(strings.Join(status.Warnings, "\n"), "their clocks differ") {
					t.Errorf("status warns only of %q", status.Warnings)
				}
			})
		})
	}
}

func TestASurvivorThatHasRestartedGivesABackup(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(30 * time.Second)
		read := expectAlert(t, c)
		for _, a := range c.Aggregators {
			a.Kill()
		}
		c.Aggregators[0].Start()
		time.Sleep(5 * time.Second)
		var backup bytes.Buffer
		if _, err := c.Operator().Backup(t.Context(), &backup, true); err == nil {
			t.Error("it gave one without an administrator's word")
		}
		alone := filepath.Join(folder.AggregatorDir(c.Dir, 0), "alone")
		must.Do(errors.Join(os.WriteFile(alone, nil, 0o600), os.Chtimes(alone, time.Now(), time.Now())))
		must.Get(c.Operator().Backup(t.Context(), &backup, true))
		restore(c, backup.Bytes())
		c.Await("the cluster to be whole", c.Whole)
		time.Sleep(5 * time.Second)
		if again := must.Get(c.Operator().Await(t.Context(), read.Number, time.Second)); again.Digest != read.Digest {
			t.Errorf("window %d has changed", read.Number)
		}
	})
}

func TestStatusPassesOverAnAggregatorThatReachesNobody(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		must.Do(c.Operator(1).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: 0}))
		time.Sleep(5 * time.Second)
		for range 20 { // Each client starts at an aggregator of its own choice.
			if status := must.Get(c.Operator(0, 1, 2).Status(t.Context())); status.Self == 0 || status.Leader == client.NoLeader {
				t.Fatalf("got %+v", status)
			}
		}
	})
}

func TestStatusNamesAFollowerWhoseDiskHangs(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		warns := func() bool {
			return strings.Contains(strings.Join(must.Get(c.Operator().Status(t.Context())).Warnings, "\n"), "check its disk")
		}
		if time.Sleep(20 * time.Second); warns() {
			t.Fatal("it warns of a sound cluster")
		}
		leader := c.Leader()
		hung := c.Aggregators[(leader+1)%3]
		hung.SetSyncTime(time.Hour)
		defer hung.SetSyncTime(0)
		// A change of members waits for the disk, and all else behind it.
		must.Do(c.Operator(leader).ChangeMembers(t.Context(), client.Membership{Action: "add", Index: 3, Address: c.NewAggregator().Address}))
		if time.Sleep(20 * time.Second); !warns() {
			t.Error("it does not warn")
		}
	})
}
