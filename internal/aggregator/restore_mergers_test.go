package aggregator_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARevocationThatOnlyAMergerHasOutlivesARestore(t *testing.T) {
	lengthy.Test(t)
	for name, late := range map[string]bool{"it runs on": false, "it starts late": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Mergers: 1}, func(t *testing.T, c *simcluster.Cluster) {
				var backup bytes.Buffer
				must.Get(c.Operator().Backup(t.Context(), &backup, false))
				revokeReader(t, c)
				c.Await("the merger to save it", func() bool { _, err := os.Stat(revokedPath(c, 3)); return err == nil })
				voters, merger := c.Aggregators[:3], c.Aggregators[3]
				if wipe(voters); late {
					merger.Stop()
				}
				for index := range voters {
					must.Do(os.Remove(revokedPath(c, index)))
				}
				must.Do(voters[1].Restore(backup.Bytes()))
				if start(voters); late {
					must.Do(firstAnswer(t, c))
					merger.Start()
					time.Sleep(3 * time.Second)
				}
				if err := firstAnswer(t, c); !errors.Is(err, client.ErrDenied) {
					t.Errorf("the revoked reader got %v", err)
				}
			})
		})
	}
}

func TestARestoreTakesTheFoldersMergersOnlyIfItIsToldTo(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Mergers: 1}, func(t *testing.T, c *simcluster.Cluster) {
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		wipe(c.Aggregators[:3])
		home := must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, 0)))
		home.Aggregators = slices.Clone(home.Aggregators)
		home.Aggregators[3].Address = "moved.example:7400"
		for ownMembers, want := range map[bool]string{false: c.Aggregators[3].Address, true: "moved.example:7400"} {
			made := must.Get(aggregator.Restore(home, filepath.Join(t.TempDir(), "data"), bytes.NewReader(backup.Bytes()), ownMembers))
			if got := made.Head.Address(4); got != want {
				t.Errorf("with the folder's members %v, the merger is at %q", ownMembers, got)
			}
		}
	})
}
