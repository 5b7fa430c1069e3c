package raftlog

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/memdisk"
)

// injecting calls inject before each operation on a disk.
func injecting(inject errorfs.InjectorFunc) func(vfs.FS) vfs.FS {
	return func(fs vfs.FS) vfs.FS { return errorfs.Wrap(fs, inject) }
}

// flipBit damages the middle of the first file of the store whose name has the given part.
func (n *node) flipBit(part string) {
	dir := n.disk.PathJoin(n.dir, storeName)
	names, err := n.disk.List(dir)
	check(n.c.t, err)
	slices.Sort(names)
	for _, name := range names {
		if info, err := n.disk.Stat(n.disk.PathJoin(dir, name)); err == nil && strings.Contains(name, part) && info.Size() > 0 {
			data, err := n.disk.(*memdisk.FS).UnsafeGetFileDataBuffer(n.disk.PathJoin(dir, name))
			check(n.c.t, err)
			data[len(data)/2] ^= 4
			return
		}
	}
	n.c.t.Fatalf("no file is named like %q in %v", part, names)
}

// rotHistory gives a node a bad block that nothing has read.
func (n *node) rotHistory() { n.rotItem(3) }

// rotItem first compacts the store. A compaction in the background would meet the block, and begin a repair before the test has looked.
func (n *node) rotItem(seq uint64) {
	n.compact()
	n.flipItem(seq)
}

func (n *node) compact() {
	db := n.raftLog.Load().replica.Load().store.db
	check(n.c.t, db.Flush())
	check(n.c.t, db.Compact(n.c.t.Context(), []byte{0}, []byte{0xff}, false))
}

// flipItem damages an item in its table.
func (n *node) flipItem(seq uint64) { n.flip(n.c.acknowledged[seq]) }

// flip damages the first copy of a value in the tables.
func (n *node) flip(item []byte) {
	dir := n.disk.PathJoin(n.dir, storeName)
	for _, name := range slices.Sorted(maps.Keys(liveTables(n.raftLog.Load().replica.Load().store.db))) {
		data, err := n.disk.(*memdisk.FS).UnsafeGetFileDataBuffer(n.disk.PathJoin(dir, name))
		check(n.c.t, err)
		// Items sort before the log, so the first copy of the bytes is the item.
		if at := strings.Index(string(data), string(item[len(item)/2:][:32])); at >= 0 {
			data[at] ^= 4
			return
		}
	}
	n.c.t.Fatal("no table has the value")
}

func (n *node) readAll() error {
	return n.raftLog.Load().Read(func(r Reader) error {
		// The error is dropped, as a careless caller might.
		_ = r.Items(history, 0, math.MaxUint64, false, func(seq uint64, value []byte) bool {
			if want, ok := n.c.acknowledged[seq]; ok && string(want) != string(value) {
				n.c.t.Errorf("member %d served a wrong item %d", n.id, seq)
			}
			return true
		})
		return nil
	})
}

func startWithHistory(t *testing.T, voters int) *cluster {
	return startCluster(t, voters, 0).withHistory()
}

// startWithStillTables is for damage to a table that was just flushed, which a compaction could otherwise replace at that moment.
func startWithStillTables(t *testing.T, voters int) *cluster {
	t.Parallel()
	c := newCluster(t, voters, 0)
	c.stillTables = true
	c.startAll()
	c.agree()
	return c.withHistory()
}

func (c *cluster) withHistory() *cluster {
	for i := range byte(10) {
		c.propose(noise(20<<10, i))
	}
	c.agree()
	return c
}

func (n *node) awaitRepair() {
	n.c.eventually("the disk is repaired", func() bool {
		_, err := n.disk.Stat(n.disk.PathJoin(n.dir, damagedName))
		return err != nil && n.status().Serving && !n.status().Damaged && n.readAll() == nil
	})
}

func TestCorruptHistoryIsRefusedAndRepaired(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 3)
	n := c.nodes[1]
	n.rotHistory()
	if err := n.readAll(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("reading a corrupt block returned %v", err)
	}
	n.awaitRepair()
	if got := n.raftLog.Load().Rebuilds(); got != 1 {
		t.Errorf("%d rebuilds were counted", got)
	}
	c.agree()
}

func TestScrubFindsWhatNobodyReads(t *testing.T) {
	c := startWithHistory(t, 1)
	c.nodes[1].rotHistory()
	store := c.nodes[1].raftLog.Load().replica.Load().store
	store.scrub(t.Context(), rate.NewLimiter(rate.Inf, 0))
	if !store.damaged.Load() {
		t.Fatal("the scrub found nothing")
	}
}

func TestDamagedDiskStaysWhileTheMajorityNeedsIt(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 3)
	n := c.nodes[1]
	n.rotHistory()
	c.nodes[3].stop()
	if err := n.readAll(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("reading a corrupt block returned %v", err)
	}
	c.eventually("the sound voter leads", func() bool { return c.leader() == c.nodes[2] })
	c.proposeMany(20)
	if status := n.status(); !status.Serving || !status.Damaged {
		t.Fatalf("the damaged voter is %+v", status)
	}
	c.nodes[3].start()
	n.awaitRepair()
	c.agree()
}

func TestTwoDamagedDisksOfThreeAreRepairedInTurn(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 3)
	c.nodes[1].rotHistory()
	c.nodes[2].rotHistory()
	_, _ = c.nodes[1].readAll(), c.nodes[2].readAll()
	c.nodes[1].awaitRepair()
	c.nodes[2].awaitRepair()
	c.agree()
}

func TestStoreThatIsDamagedAtRestIsRebuilt(t *testing.T) {
	lengthy.Test(t)
	for _, part := range []string{".log", "MANIFEST", ".sst", "OPTIONS"} {
		t.Run(part, func(t *testing.T) {
			c := startWithHistory(t, 3)
			n := c.follower()
			if part != ".log" {
				check(t, n.raftLog.Load().replica.Load().store.db.Flush())
			}
			n.stop()
			n.flipBit(part)
			n.start()
			n.awaitRepair()
			c.agree()
		})
	}
}

func TestOnlyCopyIsKept(t *testing.T) {
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	check(t, n.raftLog.Load().replica.Load().store.db.Flush())
	n.stop()
	n.flipBit("MANIFEST")
	for range 2 {
		n.giveToken()
		n.start()
		if err := n.raftLog.Load().Vouch(); err == nil {
			t.Fatal("the damaged sole voter began anew")
		}
		n.stop()
	}
	names, err := n.disk.List(n.disk.PathJoin(n.dir, damagedName))
	if err != nil || !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
		t.Fatalf("the damaged store holds %v: %v", names, err)
	}
}

func TestFullDiskStopsTheReplica(t *testing.T) {
	lengthy.Test(t)
	for name, kind := range map[string]errorfs.OpKind{
		"write": errorfs.OpFileWrite, "sync": errorfs.OpFileSyncData, "create": errorfs.OpCreate,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 0)
			var full atomic.Bool
			n := c.nodes[2]
			n.wrap = injecting(func(op errorfs.Op) error {
				if full.Load() && op.Kind == kind {
					return syscall.ENOSPC
				}
				return nil
			})
			c.startAll()
			c.agree()
			full.Store(true)
			for i := 0; len(n.done) == 0 && i < 100; i++ {
				_ = c.proposeTo(t.Context(), c.leader().raftLog.Load(), noise(256<<10, byte(i)))
			}
			if err := n.wait(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("Run returned %v", err)
			}
			c.agree()
			full.Store(false)
			n.start()
			c.agree()
		})
	}
}

// stall makes a node's syncs wait while the returned lock is held.
func (n *node) stall() *sync.RWMutex {
	gate := new(sync.RWMutex)
	n.wrap = injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	})
	return gate
}

func TestLeaderWithAStuckDiskHandsOver(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	gates := map[*node]*sync.RWMutex{}
	for _, n := range c.nodes {
		gates[n] = n.stall()
	}
	c.startAll()
	c.agree()
	gate := gates[c.leader()]
	func() {
		gate.Lock()
		defer gate.Unlock()
		c.propose([]byte("while it is stuck"))
	}()
	c.agree()
}

// A copy made while the store is in use can pair an earlier manifest with a later write-ahead log.
func TestStoreWithAHoleIsRefused(t *testing.T) {
	for flushesBefore := range 2 {
		disk := memdisk.New()
		s := openTestStore(t, disk)
		fill := func(seq uint64) { update(t, s, func(tx Tx) { tx.Append(history, seq, []byte("item")) }) }
		for range flushesBefore {
			fill(0)
			fill(1)
			check(t, s.db.Flush())
		}
		copied := disk.CrashClone(vfs.CrashCloneCfg{})
		fill(2)
		check(t, s.db.Flush())
		fill(3)
		names, err := disk.List("/data/store")
		check(t, err)
		latest := "/data/store/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
		names, err = copied.List("/data/store")
		check(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }) {
			check(t, copied.Remove("/data/store/"+name))
		}
		check(t, vfs.CopyAcrossFS(disk, latest, copied, latest))

		_, err = openStore(&folder{fs: copied, dir: "/data"}, storeName, s.log)
		if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "writes are missing") {
			t.Fatalf("a store without item 2 opened with %v", err)
		}
	}
}

func TestASlowDiskDelaysNoReadAndCountsForNoCommit(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	var stuck [4]atomic.Bool
	for _, n := range c.nodes {
		n.wrap = injecting(func(op errorfs.Op) error {
			for op.Kind == errorfs.OpFileSyncData && stuck[n.id].Load() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
	}
	c.startAll()
	c.agree()
	slow := c.follower()
	stuck[slow.id].Store(true)
	c.propose([]byte("two have synced it"))
	applied := c.leader().status().Applied
	c.eventually("the slow replica applies it", func() bool { return slow.status().Applied >= applied })

	leader := c.leader()
	stuck[leader.id].Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := leader.raftLog.Load().Propose(ctx, []byte("one has synced it")); err == nil {
		t.Error("a command was applied that only a minority had synced")
	}
}
