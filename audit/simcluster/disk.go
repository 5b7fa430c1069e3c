package simcluster

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorvet/quorvet/internal/support/memdisk"
	"github.com/quorvet/quorvet/internal/support/must"
)

// dataDir is where each disk has its aggregator's data.
const dataDir = "/data"

// Disk is a file system in memory that knows what has been synced.
type Disk struct{ files *memdisk.FS }

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{memdisk.New()} }

// Copy returns a snapshot of all that has been written.
func (d *Disk) Copy() *Disk {
	return &Disk{d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})}
}

// Synced returns what a loss of power would leave.
func (d *Disk) Synced() *Disk { return &Disk{d.files.CrashClone(vfs.CrashCloneCfg{})} }

// mount returns the file system, which calls wait before each sync of a write-ahead log.
// Pebble syncs other files under a mutex, where waiting would stop simulated time.
func (d *Disk) mount(wait func()) vfs.FS {
	return errorfs.Wrap(d.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			wait()
		}
		return nil
	}))
}

// DiskBytes is the size that each disk claims.
const DiskBytes = 100 << 30

// measured is a file system that says how full it is.
type measured struct {
	vfs.FS
	taken *atomic.Int64
}

func (m measured) GetDiskUsage(string) (vfs.DiskUsage, error) {
	taken := uint64(m.taken.Load())
	return vfs.DiskUsage{AvailBytes: DiskBytes - taken, TotalBytes: DiskBytes, UsedBytes: taken}, nil
}

// fill copies a data folder to the disk, and syncs it.
func (d *Disk) fill(from vfs.FS, dir string) error {
	if _, err := vfs.Clone(from, d.files, dir, dataDir, vfs.CloneSync); err != nil {
		return err
	}
	root, err := d.files.OpenDir("/")
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Sync()
}

// Corrupt changes a byte of the largest table whose keys begin with a prefix, so far into it as a share
// of its size. Its aggregator must not be running, and must have been restarted, which writes tables.
func (d *Disk) Corrupt(prefix []byte, share float64) {
	const store = dataDir + "/store"
	db := must.Get(pebble.Open(store, &pebble.Options{FS: d.files, ReadOnly: true}))
	tables := slices.DeleteFunc(slices.Concat(must.Get(db.SSTables())...), func(t pebble.SSTableInfo) bool { return !bytes.HasPrefix(t.Smallest.UserKey, prefix) })
	must.Do(db.Close())
	largest := slices.MaxFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.Size, b.Size) })
	data := must.Get(d.files.UnsafeGetFileDataBuffer(store + "/" + largest.BackingSSTNum.String() + ".sst"))
	data[int(share*float64(len(data)))]++
}
