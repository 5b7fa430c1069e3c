package simcluster_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The leader cannot tell dead collectors from those that look for mergers which the backup lacks.
func TestKnownIssueARestoreDefersLateListsWhileACommitteeIsDown(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(storm)
		time.Sleep(10 * time.Second)
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		for _, name := range committees(t, c)[0] {
			collectors[name].Stop()
		}
		for _, voter := range c.Aggregators {
			voter.PowerOff()
			voter.Disk = simcluster.NewDisk()
		}
		must.Do(c.Aggregators[0].Restore(backup.Bytes()))
		for _, voter := range c.Aggregators {
			voter.Start()
		}
		c.Leader()
		time.Sleep(2 * time.Minute) // The outage's own lists have ended by then.
		present := func() error {
			_, err := c.Operator().Late(t.Context(), c.Schedule.At(time.Now()), 30*time.Second)
			return err
		}
		err := present()
		knownbug.Shows(t, errors.Is(err, client.ErrNotFound), "two minutes after a restore, with no merger ever, a wait of 30 s for a late list gives %v", err)
		time.Sleep(2 * time.Minute)
		must.Do(present())
	})
}
