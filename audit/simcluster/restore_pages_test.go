package simcluster_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// backUpAFault runs a test on a cluster whose line-7 has paged. Its collectors follow what is stored in the pointer.
func backUpAFault(t *testing.T, test func(t *testing.T, c *simcluster.Cluster, now *atomic.Pointer[simcluster.Test], backup []byte)) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		var now atomic.Pointer[simcluster.Test]
		now.Store(new(simcluster.Faulty("line-7")))
		c.StartCollectors(func(collector string, window int64, lines []string) (fdr.Report, bool) {
			return (*now.Load())(collector, window, lines)
		})
		c.Await("a page", func() bool { return faultFires(c) })
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		test(t, c, &now, backup.Bytes())
	})
}

func faultFires(c *simcluster.Cluster) bool {
	for _, a := range c.Alertmanager.Firing() {
		if a.Labels["alertname"] == "QuorvetFault" {
			return true
		}
	}
	return false
}

// firesFor returns in how many seconds of a time the fault fires.
func firesFor(c *simcluster.Cluster, length time.Duration) (fired time.Duration) {
	for range length / time.Second {
		if time.Sleep(time.Second); faultFires(c) {
			fired += time.Second
		}
	}
	return fired
}

func TestARestorePagesForNoFaultThatWasRepairedSinceTheBackup(t *testing.T) {
	lengthy.Test(t)
	backUpAFault(t, func(t *testing.T, c *simcluster.Cluster, now *atomic.Pointer[simcluster.Test], backup []byte) {
		now.Store(new(simcluster.Faulty()))
		if time.Sleep(5 * time.Minute); faultFires(c) {
			t.Fatalf("after the repair, %v fire", c.Alertmanager.Firing())
		}
		restore(c, backup)
		if fired := firesFor(c, 8*time.Minute); fired > 0 {
			t.Errorf("it fired for %v", fired)
		}
	})
}

func TestARestorePagesAtOnceForAFaultThatAlertmanagerHasLost(t *testing.T) {
	lengthy.Test(t)
	backUpAFault(t, func(t *testing.T, c *simcluster.Cluster, _ *atomic.Pointer[simcluster.Test], backup []byte) {
		time.Sleep(time.Minute)
		restore(c, backup)
		c.Alertmanager.Restart()
		if time.Sleep(30 * time.Second); !faultFires(c) {
			t.Errorf("%v fire", c.Alertmanager.Firing())
		}
	})
}

func silence(string, int64, []string) (fdr.Report, bool) { return fdr.Report{}, false }

func TestARestoreEndsNoAlertOfAFaultThatIsOutOfSight(t *testing.T) {
	lengthy.Test(t)
	backUpAFault(t, func(t *testing.T, c *simcluster.Cluster, now *atomic.Pointer[simcluster.Test], backup []byte) {
		now.Store(new(simcluster.Test(silence)))
		time.Sleep(time.Minute)
		restore(c, backup)
		if fired := firesFor(c, 6*time.Minute); fired < 6*time.Minute {
			t.Errorf("it fired only for %v", fired)
		}
	})
}

func TestARestorePagesInTheEndForAFaultThatIsOutOfSight(t *testing.T) {
	lengthy.Test(t)
	backUpAFault(t, func(t *testing.T, c *simcluster.Cluster, now *atomic.Pointer[simcluster.Test], backup []byte) {
		now.Store(new(simcluster.Test(silence)))
		time.Sleep(time.Minute)
		restore(c, backup)
		c.Alertmanager.Restart()
		if time.Sleep(6 * time.Minute); !faultFires(c) {
			t.Errorf("%v fire", c.Alertmanager.Firing())
		}
	})
}
