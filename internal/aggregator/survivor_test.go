package aggregator_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func declareAlone(c *simcluster.Cluster, index int) {
	alone := filepath.Join(folder.AggregatorDir(c.Dir, index), "alone")
	must.Do(errors.Join(os.WriteFile(alone, nil, 0o600), os.Chtimes(alone, time.Now(), time.Now())))
}

// restoreFromSurvivor cuts all power at once, and restores the cluster from one disk.
func restoreFromSurvivor(t *testing.T, c *simcluster.Cluster, index int) {
	for _, a := range c.Aggregators {
		a.PowerOff()
		a.SetSyncTime(0)
	}
	survivor := c.Aggregators[index]
	survivor.Start()
	declareAlone(c, index)
	time.Sleep(3 * time.Second)
	var backup bytes.Buffer
	must.Get(c.Operator(index).Backup(t.Context(), &backup, true))
	wipe(c.Aggregators)
	must.Do(survivor.Restore(backup.Bytes()))
	start(c.Aggregators)
	c.Await("the cluster to be whole", c.Whole)
	time.Sleep(5 * time.Second)
}

func expectSurvivorToHaveAChange(t *testing.T, c *simcluster.Cluster, operator *client.Client, survivor int) {
	added := must.Get(operator.AddSilence(t.Context(), client.SilenceRequest{Everything: true, Seconds: 3600, Reason: "works"}))
	restoreFromSurvivor(t, c, survivor)
	for silence, err := range c.Operator().Silences(t.Context(), false) {
		if must.Do(err); silence.ID == added.ID {
			return
		}
	}
	t.Error("the silence is gone")
}

func TestAnySurvivorHasTheChangeThatWasJustConfirmed(t *testing.T) {
	lengthy.Test(t)
	for after, role := range []string{"the leader", "the one that answered", "a third"} {
		for _, syncTime := range []time.Duration{0, 100 * time.Millisecond} {
			t.Run(fmt.Sprint(role, ", syncing in ", syncTime), func(t *testing.T) {
				simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
					leader := c.Leader()
					survivor := (leader + after) % 3
					c.Aggregators[survivor].SetSyncTime(syncTime)
					expectSurvivorToHaveAChange(t, c, c.Operator((leader+1)%3), survivor)
				})
			})
		}
	}
}

func TestASurvivorHasTheWindowThatItServedAMomentAgo(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		time.Sleep(time.Minute)
		reader := c.Operator(0)
		read := must.Get(reader.Await(t.Context(), must.Get(reader.Latest(t.Context())).Number+1, time.Minute))
		time.Sleep(50 * time.Millisecond)
		restoreFromSurvivor(t, c, 0)
		if again, err := c.Operator().Await(t.Context(), read.Number, time.Second); err != nil || again.Digest != read.Digest {
			t.Errorf("window %d has changed, or is gone: %v", read.Number, err)
		}
	})
}

func TestAVoterThatHangsDelaysChangesOnlyAtFirst(t *testing.T) {
	lengthy.Test(t)
	for name, hang := range map[string]func(*simcluster.Aggregator) (end func()){
		"its process": (*simcluster.Aggregator).Freeze,
		"its disk": func(a *simcluster.Aggregator) func() {
			a.SetSyncTime(1500 * time.Millisecond)
			return func() { a.SetSyncTime(100 * time.Millisecond) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				operator, slow := c.Operator(c.Leader()), (c.Leader()+1)%3
				end, limit := hang(c.Aggregators[slow]), 1200*time.Millisecond
				for range 10 {
					began := time.Now()
					must.Do(operator.Retain(t.Context(), client.Retention{}))
					if took := time.Since(began); took > limit {
						t.Errorf("a change took %v, and should take under %v", took, limit)
					}
					limit = 200 * time.Millisecond
					time.Sleep(700 * time.Millisecond)
				}
				end()
				time.Sleep(30 * time.Second)
				expectSurvivorToHaveAChange(t, c, operator, slow)
			})
		})
	}
}
