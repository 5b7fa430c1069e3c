package aggregator_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestKnownIssueARestoreOnAnOldFolderRunsBesideVotersThatWereNotStopped(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		own, saved := folder.AggregatorDir(c.Dir, 0), t.TempDir()
		must.Do(os.CopyFS(saved, os.DirFS(own)))
		change := func(action string, index int, address string) {
			c.Await(action+" to be confirmed", func() bool { // Each step is safe to repeat.
				return c.Operator(0).ChangeMembers(t.Context(), client.Membership{Action: action, Index: index, Address: address}) == nil
			})
			time.Sleep(5 * time.Second)
		}
		for range 3 {
			added, home := c.NewAggregator(), must.Get(folder.LoadOperator(c.Dir))
			member := folder.Member{Index: added.Index, Address: added.Address}
			change("add", added.Index, added.Address)
			must.Do(errors.Join(home.SetAggregators(append(home.Aggregators, member)), home.WriteAggregator(member)))
			added.Start()
			change("promote", added.Index, "")
		}
		change("remove", 2, "")

		for _, a := range c.Aggregators[:3] {
			a.PowerOff()
			a.Disk = simcluster.NewDisk()
		}
		c.Network.Cut(simnet.Between(simcluster.Hosts(0, 1), simcluster.Hosts(3, 4, 5)))
		must.Do(errors.Join(os.RemoveAll(own), os.CopyFS(own, os.DirFS(saved))))
		must.Do(c.Aggregators[0].Restore(backup.Bytes()))
		start(c.Aggregators[:2])
		time.Sleep(time.Minute)
		must.Get(c.Operator(3).Retention(t.Context()))
		_, err := c.Operator(0).Retention(t.Context())
		knownbug.Shows(t, err == nil, "beside the running majority, the restored aggregator answers: %v", err)
	})
}
