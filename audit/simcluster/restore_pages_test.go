package simcluster_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestKnownIssueARestorePagesForAFaultThatWasRepairedSinceTheBackup(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		var repaired atomic.Bool
		c.StartCollectors(func(collector string, window int64, lines []string) (fdr.Report, bool) {
			if repaired.Load() {
				return fdr.Report{}, true
			}
			return simcluster.Faulty("line-7")(collector, window, lines)
		})
		c.Await("a page", func() bool { return len(c.Alertmanager.Firing()) > 0 })
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		repaired.Store(true)
		if time.Sleep(5 * time.Minute); len(c.Alertmanager.Firing()) > 0 {
			t.Fatalf("after the repair, %v fire", c.Alertmanager.Firing())
		}
		restore(c, backup.Bytes())
		time.Sleep(50 * time.Second)
		knownbug.Shows(t, len(c.Alertmanager.Firing()) > 0, "%v fire", c.Alertmanager.Firing())
	})
}
