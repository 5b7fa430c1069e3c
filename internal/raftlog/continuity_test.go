package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/memdisk"
	"github.com/quorvet/quorvet/internal/support/volatile"
	"math/rand/v2"
	"time"
)

// Each run starts on any copy that was ever taken, stores a few terms, and is copied after each.
func TestOnlyADiskWithEveryWriteOfTheLastRunIsTakenForIts(t *testing.T) {
	lengthy.Test(t)
	type copied struct {
		disk vfs.FS
		term uint64
	}
	for seed := range uint64(5) {
		random, n, memory := rand.New(rand.NewPCG(seed, 0)), newCluster(t, 1, 0).nodes[1], new(volatile.Simulated)
		var copies []copied
		var current, lastRun uint64
		term, proved := uint64(core.BootstrapTerm), 0
		for range 30 {
			intact := false
			if len(copies) > 0 {
				old := copies[len(copies)-1-random.IntN(len(copies))*random.IntN(2)]
				n.disk, intact, current = old.disk.(*memdisk.FS).CrashClone(vfs.CrashCloneCfg{}), old.term == current, old.term
			}
			config := n.config()
			config.Memory = memory.Copy()
			l, err := Open(config)
			check(t, err)
			r := l.replica.Load()
			l.cfg.Memory = memory
			if previous := r.previousRun(); intact && previous != lastRun || !intact && previous != 0 {
				t.Fatalf("seed %d: a disk that is intact (%v) is taken for that of run %d, after run %d", seed, intact, previous, lastRun)
			} else if intact {
				proved++
			}
			l.cfg.Memory, memory, lastRun, r.keepSoon = config.Memory, config.Memory.(*volatile.Simulated), r.node.Start(), time.NewTimer(0)
			for range random.IntN(4) {
				term++
				writes := []core.Write{{Hard: &pb.HardState{Term: new(term), Commit: new(uint64(1))}, Sync: true}}
				check(t, r.write(writes))
				check(t, r.sync(writes))
				copies, current = append(copies, copied{n.copyDisk(), term}), term
			}
			r.echo.close()
			check(t, r.store.close())
			check(t, l.folder.lock.Close())
		}
		if proved == 0 {
			t.Errorf("seed %d: no start was on an intact disk", seed)
		}
	}
}
