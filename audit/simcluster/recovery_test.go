package simcluster_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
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
