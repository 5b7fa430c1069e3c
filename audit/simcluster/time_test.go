package simcluster_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func setClocks(c *simcluster.Cluster, off time.Duration) {
	for _, a := range c.Aggregators {
		a.SetClock(off)
	}
}

// restore replaces every disk, and starts the cluster from a backup on aggregator 1.
func restore(c *simcluster.Cluster, backup []byte) {
	for _, a := range c.Aggregators {
		a.PowerOff()
		a.Disk = simcluster.NewDisk()
	}
	must.Do(c.Aggregators[1].Restore(backup))
	for _, a := range c.Aggregators {
		a.Start()
	}
}

func TestABriefErrorOfEveryClockStopsNothing(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		for _, off := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			for _, restarting := range []int{0, 1, 3} {
				setClocks(c, off)
				for _, a := range c.Aggregators[:restarting] {
					a.PowerOff()
				}
				for _, a := range c.Aggregators {
					a.Start()
				}
				time.Sleep(15 * time.Second)
				setClocks(c, 0)
				time.Sleep(25 * time.Second)
				expectAlert(t, c)
			}
		}
	})
}

func TestTwoWrongClocksOfFiveChangeNothing(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 5}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		for first, off := range []time.Duration{time.Hour, -time.Hour, 20 * time.Second, -20 * time.Second} { // Each aggregator has a turn, and so the leader.
			wrong := c.Aggregators[first : first+2]
			for _, a := range wrong {
				a.SetClock(off)
			}
			time.Sleep(min(off.Abs(), 10*time.Minute) + time.Minute) // A jump that all clocks made would be believed by now.
			expectAlert(t, c)
			for _, a := range wrong {
				a.PowerOff()
				a.Start()
			}
			time.Sleep(40 * time.Second)
			expectAlert(t, c)
			setClocks(c, 0)
			time.Sleep(time.Minute)
		}
	})
}

func TestDecisionsGoOnAfterAWrongTimeWasBelievedAndARestoreEndsIt(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		restart := func() {
			for _, a := range c.Aggregators {
				a.PowerOff()
			}
			for _, a := range c.Aggregators {
				a.Start()
			}
		}
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		setClocks(c, time.Hour)
		restart()
		time.Sleep(time.Minute)
		setClocks(c, 0)
		for range 2 {
			time.Sleep(time.Minute)
			before := must.Get(c.Operator().Latest(t.Context()))
			time.Sleep(20 * time.Second)
			if after := must.Get(c.Operator().Latest(t.Context())); after.Number <= before.Number || after.Number < c.Schedule.At(time.Now())+300 {
				t.Errorf("window %d followed %d", after.Number, before.Number)
			}
			restart()
		}
		restore(c, backup.Bytes())
		time.Sleep(90 * time.Second)
		expectAlert(t, c)
	})
}

func TestARestoreUndoesNoRevocationAndReportsResume(t *testing.T) {
	lengthy.Test(t)
	for name, folderLost := range map[string]bool{"in the same folder": false, "in a folder from before": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
				c.StartCollectors(simcluster.Faulty("line-7"))
				var backup bytes.Buffer
				must.Get(c.Operator().Backup(t.Context(), &backup, false))
				reader := must.Get(c.Client(principal.Reader).Me(t.Context()))
				must.Do(c.Operator().Revoke(t.Context(), client.Revocation{Role: "reader", Name: reader.Name}))
				time.Sleep(20 * time.Second)
				if folderLost {
					must.Do(os.Remove(filepath.Join(folder.AggregatorDir(c.Dir, 1), "revoked.json")))
				}
				restore(c, backup.Bytes())
				time.Sleep(40 * time.Second)
				expectAlert(t, c)
				if _, err := c.Client(principal.Reader).Latest(t.Context()); !errors.Is(err, client.ErrDenied) {
					t.Errorf("the revoked reader got %v", err)
				}
			})
		})
	}
}

func TestCollectorsHearHowFarTheClusterLeadsTheClocks(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Mergers: 3}, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(10 * time.Second)
		c.Aggregators[0].SetClock(-time.Hour)
		time.Sleep(30 * time.Second)
		for name, collector := range collectors {
			if lead := collector.Lead().Round(time.Second); lead != time.Hour {
				t.Errorf("%s has heard of a lead of %v", name, lead)
			}
		}
	})
}
