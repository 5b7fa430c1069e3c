package raftlog

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// smallDisk counts the store's tables against its size.
type smallDisk struct {
	vfs.FS
	size uint64
}

func (d smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	names, err := d.List(dir)
	usage := vfs.DiskUsage{TotalBytes: d.size}
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil && strings.HasSuffix(name, tableSuffix) {
			usage.UsedBytes += uint64(info.Size())
		}
	}
	usage.AvailBytes = d.size - min(d.size, usage.UsedBytes)
	return usage, err
}

func TestAFullDiskGivesBackExpiredItemsThoughNothingMoreIsWritten(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := newCluster(t, 1, 0)
	n := c.nodes[1]
	n.wrap = func(fs vfs.FS) vfs.FS { return smallDisk{fs, 64 << 20} }
	n.start()
	c.agree()
	// The log drops its copy of each, so the items are what fills the disk.
	const items = 52
	for i := range items {
		c.propose(noise(1<<20, byte(i)))
	}
	c.eventually("the leader to say that it is full", func() bool { return n.status().Full })
	n.machine.hook.Store(new(func(tx Tx, _ []byte) error { tx.Trim(history, items); return nil }))
	c.propose([]byte("expire"))
	c.eventually("the space to come back", func() bool { return !n.status().Full && n.raftLog.Load().Room().Free > 32<<20 })
}
