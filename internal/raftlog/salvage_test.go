package raftlog

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/memdisk"
)

func TestVotersThatAreAllDamagedInDifferentBlocksAreRepaired(t *testing.T) {
	lengthy.Test(t)
	meetDamage := func(n *node) {
		if err := n.readAll(); !errors.Is(err, ErrDamaged) {
			n.c.t.Fatalf("reading a corrupt block of member %d returned %v", n.id, err)
		}
	}
	for name, find := range map[string]func(c *cluster){
		"all find it before any is repaired": func(c *cluster) {
			found := make(chan struct{})
			for _, n := range c.nodes {
				n.raftLog.Load().replica.Load().post(func() { <-found }) // No repair begins while the loops are held.
			}
			defer close(found)
			for _, n := range c.nodes {
				meetDamage(n)
			}
		},
		"one gives up its disk before the others know": func(c *cluster) {
			meetDamage(c.nodes[1])
			c.eventually("the first has given up its disk", func() bool { return c.nodes[1].raftLog.Load().Rebuilds() > 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithHistory(t, 3)
			for id, n := range c.nodes {
				n.rotItem(3 * id)
			}
			find(c)
			c.proposeMany(20)
			for _, n := range c.nodes {
				n.awaitRepair()
			}
			c.agree()
		})
	}
}

func TestASalvageIsFinishedAfterAPowerCut(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	n.stop()
	check(t, (&folder{fs: n.disk, dir: n.dir}).rename(storeName, salvagedName))
	n.start()
	c.agree()
}

func TestScrubFindsWhatTheCacheHides(t *testing.T) {
	c := startWithStillTables(t, 1)
	n := c.nodes[1]
	store := n.raftLog.Load().replica.Load().store
	check(t, store.db.Flush())
	check(t, n.readAll())
	if store.scrub(t.Context(), rate.NewLimiter(rate.Inf, 0)); store.damaged.Load() {
		t.Fatal("a sound store was found damaged")
	}
	n.flipItem(3)
	if store.scrub(t.Context(), rate.NewLimiter(rate.Inf, 0)); !store.damaged.Load() {
		t.Fatal("the scrub found nothing")
	}
}

func TestFailedStartsLeaveNoMoreThanOneDoes(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	n.stop()
	var full atomic.Bool
	n.wrap = injecting(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, tableSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	full.Store(true)
	var tables []int
	for range 4 {
		if _, err := Open(n.config()); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Open returned %v", err)
		}
		names, err := n.disk.List(n.disk.PathJoin(n.dir, storeName))
		check(t, err)
		tables = append(tables, len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, tableSuffix) })))
	}
	if tables[3] > tables[0] {
		t.Errorf("the starts left %v tables", tables)
	}
	full.Store(false)
	n.start()
	c.agree()
}

// The builds that read only version 1 would drop what they do not know of the state.
func TestWhatThisBuildHasWrittenIsNotLabelledVersion1(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := newCluster(t, 1, 0)
	n := c.nodes[1]
	_, err := vfs.Clone(vfs.Default, n.disk, "testdata/v1", n.dir)
	check(t, err)
	n.start()
	backup, err := openImage(bytes.NewReader(c.backup()), testCluster)
	check(t, err)
	folder, err := n.disk.(*memdisk.FS).UnsafeGetFileDataBuffer(n.disk.PathJoin(n.dir, labelName))
	check(t, err)
	if backup.header.Version == 1 || bytes.Contains(folder, []byte(`"version":1,`)) {
		t.Errorf("the backup has version %d, and the folder %s", backup.header.Version, folder)
	}
}

func TestTidyingThatMeetsACorruptBlockCostsNoDisk(t *testing.T) {
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	n.rotHistory()
	n.machine.hook.Store(new(func(tx Tx, _ []byte) error {
		return tx.Tidy(func(tx Tx) error { return tx.Items(history, 0, 10, false, func(uint64, []byte) bool { return true }) })
	}))
	l := n.raftLog.Load()
	check(t, c.proposeTo(t.Context(), l, []byte("a command that tidies")))
	if damaged := l.replica.Load().store.damaged.Load(); !damaged || l.Rebuilds() > 0 {
		t.Errorf("damaged is %v, and the store was set aside %d times", damaged, l.Rebuilds())
	}
}

func TestAReplicaStartsWithACorruptBlockOfHistory(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	n.rotHistory()
	n.stop()
	n.start()
	c.eventually("it serves", func() bool { return n.status().Serving })
	if err := n.readAll(); !errors.Is(err, ErrDamaged) || n.raftLog.Load().Rebuilds() > 0 {
		t.Errorf("reading the block gave %v, and the store was set aside %d times", err, n.raftLog.Load().Rebuilds())
	}
}

// damageTwoLevels corrupts the first item of a newer table on two voters, and an old item on the third.
// Each command of the newer table first does something else. No repair begins until release is called.
func damageTwoLevels(t *testing.T, first func(Tx, []byte) error) (c *cluster, release func()) {
	c = startWithStillTables(t, 3)
	newer := uint64(len(c.acknowledged))
	for _, n := range c.nodes {
		n.compact()
		n.machine.hook.Store(&first)
	}
	for i := range byte(10) {
		c.propose(noise(20<<10, 10+i))
	}
	for _, n := range c.nodes {
		check(t, n.raftLog.Load().Barrier(t.Context()))
		check(t, n.raftLog.Load().replica.Load().store.db.Flush())
	}
	held, release := context.WithCancel(t.Context())
	for _, n := range c.nodes {
		n.raftLog.Load().replica.Load().post(func() { <-held.Done() })
	}
	for id, seq := range map[uint64]uint64{1: newer, 2: newer, 3: 3} {
		if c.nodes[id].flipItem(seq); !errors.Is(c.nodes[id].readAll(), ErrDamaged) {
			t.Fatalf("member %d found no damage", id)
		}
	}
	return c, release
}

// A read begins with the first block of every newer table in its range.
func TestCorruptBlocksInDifferentLevelsAreRepaired(t *testing.T) {
	lengthy.Test(t)
	c, release := damageTwoLevels(t, func(Tx, []byte) error { return nil })
	release()
	for _, n := range c.nodes {
		n.awaitRepair()
	}
	c.agree()
}

// One table must not hold both an expiry and new items, since it would reach back to the oldest.
func TestACorruptBlockInATableWithAnExpiryHidesNoOlderItems(t *testing.T) {
	lengthy.Test(t)
	c, release := damageTwoLevels(t, func(tx Tx, _ []byte) error { tx.Trim(history, 1); return nil })
	readable := 0
	for _, n := range c.nodes {
		err := n.raftLog.Load().Read(func(r Reader) error { return r.Items(history, 3, 4, false, func(uint64, []byte) bool { return true }) })
		if !errors.Is(err, ErrDamaged) {
			readable++
		}
	}
	if readable != 2 {
		t.Errorf("%d voters can read an item that is intact on two", readable)
	}
	release()
	for _, n := range c.nodes {
		n.awaitRepair()
	}
}

func TestAStoreThatWasSetAsideLendsTheLastGoodCopyOfABlock(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 3)
	for id, n := range c.nodes {
		n.rotItem(3 * min(id, 2))
	}
	if err := c.nodes[1].readAll(); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	c.eventually("the first has given up its disk", func() bool { return c.nodes[1].raftLog.Load().Rebuilds() > 0 })
	c.proposeMany(20)
	for _, n := range c.nodes {
		n.awaitRepair()
	}
	c.agree()
}
