package aggregator_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// restoreCorrupt corrupts a block of windows on a sole voter, restores its backup, and returns what that lacked.
func restoreCorrupt(t *testing.T, c *simcluster.Cluster) []raftlog.Gap {
	a := c.Aggregators[0]
	a.Stop()
	a.Start()
	c.Await("the cluster to be whole", c.Whole)
	a.Stop()
	a.Disk.Corrupt([]byte{'i', 1}, 0.4)
	a.Start()
	c.Await("the damaged voter to serve", c.Whole)
	var backup bytes.Buffer
	must.Get(c.Operator().Backup(t.Context(), &backup, false))
	wipe(c.Aggregators)
	must.Do(a.Restore(backup.Bytes()))
	a.Start()
	c.Await("the restored cluster to be whole", c.Whole)
	time.Sleep(time.Minute)
	if err := must.Get(c.Operator().Verify(t.Context(), client.VerifyOptions{})).Err(); err != nil {
		t.Error(err)
	}
	return must.Get(raftlog.Inspect(&backup)).Gaps
}

func TestARestoreLacksOnlyTheWindowsOfACorruptBlock(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("L7"))
		time.Sleep(15 * time.Minute)
		reader, before := c.Operator(), map[int64]string{}
		status := must.Get(reader.Status(t.Context()))
		for w := status.FirstWindow; w < status.LastWindow; w++ {
			before[w] = must.Get(reader.Window(t.Context(), w)).Digest
		}
		lacks := restoreCorrupt(t, c)
		if len(lacks) != 1 || lacks[0].To-lacks[0].From > 400 {
			t.Fatalf("the backup lacks %+v", lacks)
		}
		listed := map[int64]string{}
		for summary, err := range reader.Summaries(t.Context(), client.Period{}) {
			listed[summary.Number] = must.Get(summary, err).Digest
		}
		for w, digest := range before {
			lost := uint64(w) >= lacks[0].From && uint64(w) <= lacks[0].To // A digest needs the one before.
			got, err := reader.Window(t.Context(), w)
			if lost && (!errors.Is(err, client.ErrGone) || listed[w] != "") || !lost && (err != nil || got.Digest != digest || listed[w] != digest) {
				t.Fatalf("window %d, beside the gap %+v, gave %v, and is listed as %q", w, lacks[0], err, listed[w])
			}
		}
	})
}

// One committee is dead, so every window has an open addendum.
func TestABackupThatLacksWindowsWithOpenAddendaCanBeRestored(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for _, name := range c.CollectorNames()[:4] {
			c.StartCollector(name, simcluster.Faulty("line-7"))
		}
		time.Sleep(8 * time.Minute)
		lacks := restoreCorrupt(t, c)
		if _, err := c.Operator().Window(t.Context(), int64(lacks[0].From)); !errors.Is(err, client.ErrGone) {
			t.Errorf("a window in the gap %+v gave %v", lacks[0], err)
		}
	})
}
