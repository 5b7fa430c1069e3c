package raftlog

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/memdisk"
)

var rounds = flag.Int("rounds", 15, "how many faults TestFaultsUnderLoad deals")

// The power fails before each operation on the disk in turn, and some of what
// was not synced survives. That must never look like damage, or lose a synced write.
func TestStoreSurvivesAPowerCutAtEveryOperation(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	type cut struct {
		disk   vfs.FS
		synced uint64
	}
	var (
		mu     sync.Mutex
		cuts   []cut
		synced atomic.Uint64
	)
	disk, random := memdisk.New(), rand.New(rand.NewPCG(1, 2))
	s := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		before := synced.Load()
		cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), before})
		return nil
	})))
	for seq := range uint64(30) {
		tx := s.begin()
		tx.Append(history, seq, noise(3000, byte(seq)))
		check(t, s.commit(tx.batch, seq%3 == 0))
		if seq%3 == 0 {
			synced.Store(seq + 1)
		}
		if seq%7 == 6 {
			check(t, s.db.Flush())
		}
	}
	mu.Lock()
	all := cuts
	mu.Unlock()
	for i, c := range all {
		f, err := openFolder(c.disk, "/data", testCluster)
		check(t, err)
		s, err := openStore(f, storeName, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatalf("cut %d: %v", i, err)
		}
		var count uint64
		check(t, s.read(func(v *view) error {
			return v.Items(history, 0, 30, false, func(seq uint64, _ []byte) bool { count++; return seq+1 == count })
		}))
		if check(t, s.close()); count < c.synced {
			t.Fatalf("cut %d: %d of %d synced items are left", i, count, c.synced)
		}
	}
}

func TestFaultsUnderLoad(t *testing.T) {
	lengthy.Test(t)
	c, random := startCluster(t, 5, 0), rand.New(rand.NewPCG(3, 4))
	for round := range *rounds {
		leader, other := c.leader(), c.nodes[1+random.Uint64N(5)]
		old := other.copyDisk()
		c.proposeMany(8)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		for w := range 4 {
			l := leader.raftLog.Load()
			writers.Go(func() {
				for i := 0; c.proposeTo(ctx, l, fmt.Appendf(nil, "%d.%d.%d", round, w, i)) == nil && i < 200; {
					i++
				}
			})
		}
		c.propose([]byte("the writers are under way"))
		switch random.IntN(4) {
		case 0:
			c.cutPower(c.running()...)
		case 1:
			c.cutPower(leader)
		case 2:
			other.kill()
			other.disk = old
		case 3:
			leader.kill()
			leader.wipe()
		}
		cancel()
		writers.Wait()
		c.startAll()
		c.agree()
	}
}

// The fixture was written by the first release, and every later one must read it.
func TestOpensTheFirstFormat(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	backup, err := os.ReadFile("testdata/v1.backup")
	check(t, err)
	for name, fill := range map[string]func(*node) error{
		"folder": func(n *node) error { _, err := vfs.Clone(vfs.Default, n.disk, "testdata/v1", n.dir); return err },
		"backup": func(n *node) error { return n.restore(backup) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			c.acknowledged = map[uint64][]byte{0: []byte("in a table"), 1: []byte("in the write-ahead log")}
			check(t, fill(c.nodes[1]))
			c.startAll()
			c.agree()
		})
	}
}
