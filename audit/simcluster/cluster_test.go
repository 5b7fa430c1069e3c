package simcluster_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// expectAlert wants the window that closed last to be published, with the one faulty line.
func expectAlert(t *testing.T, c *simcluster.Cluster) *client.Window {
	t.Helper()
	w, err := c.Operator().Await(t.Context(), c.Schedule.LastClosed(time.Now()), 15*time.Second)
	if err != nil || w.Status != client.Published || len(w.Alerts) != 1 || w.Alerts[0].Line != "line-7" {
		t.Fatalf("the last window is %+v, %v", w, err)
	}
	return w
}

func TestAFaultAlertsAndPagesThroughEveryKindOfFailure(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		old := c.Aggregators[0].Disk.Copy()
		for _, fail := range []func(*simcluster.Aggregator) (undo func()){
			func(a *simcluster.Aggregator) func() { a.Kill(); return a.Start },
			func(a *simcluster.Aggregator) func() { a.PowerOff(); return a.Start },
			func(a *simcluster.Aggregator) func() { a.Stop(); a.Disk = simcluster.NewDisk(); return a.Start },
			func(*simcluster.Aggregator) func() { a := c.Aggregators[0]; a.Kill(); a.Disk = old; return a.Start },
			func(a *simcluster.Aggregator) func() { return c.Isolate(a.Index) },
			(*simcluster.Aggregator).Freeze,
		} {
			undo := fail(c.Aggregators[c.Leader()])
			time.Sleep(21 * time.Second)
			expectAlert(t, c)
			undo()
			c.Await("the cluster to be whole", c.Whole)
		}
		c.Await("one alert to fire", func() bool {
			firing := c.Alertmanager.Firing()
			return len(firing) == 1 && firing[0].Labels["alertname"] == "QuorvetFault"
		})
	})
}

func TestARestoreKeepsTheBackupsWindowsAndNoLaterOnes(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(21 * time.Second)
		kept, backup := expectAlert(t, c), new(bytes.Buffer)
		must.Get(c.Operator().Backup(t.Context(), backup, false))
		time.Sleep(20 * time.Second)
		lost := expectAlert(t, c)
		restore(c, backup.Bytes())
		c.Await("the cluster to be whole", c.Whole)
		if w, err := c.Operator().Window(t.Context(), kept.Number); err != nil || w.Digest != kept.Digest {
			t.Errorf("a window of the backup is %+v, %v", w, err)
		}
		if _, err := c.Operator().Window(t.Context(), lost.Number); !errors.Is(err, client.ErrGone) {
			t.Errorf("a later window gave %v", err)
		}
	})
}

func TestSlowSyncsAndWrongClocksShow(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		c.Aggregators[2].SetClock(time.Hour)
		for _, a := range c.Aggregators {
			a.SetSyncTime(time.Second)
		}
		time.Sleep(31 * time.Second)
		if w := expectAlert(t, c); w.LatencyMS < 1000 {
			t.Errorf("a window took %d ms", w.LatencyMS)
		}
		status, _ := c.Aggregators[0].Status()
		if wrong, _ := status.Aggregator(2); (time.Duration(wrong.ClockOffsetMS) * time.Millisecond).Round(time.Second) != time.Hour {
			t.Errorf("status is %+v", status)
		}
	})
}
