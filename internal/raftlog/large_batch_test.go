package raftlog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorvet/quorvet/internal/support/memdisk"
)

func TestALargeBatchLeavesMemoryOnceItIsFlushed(t *testing.T) {
	f, err := openFolder(memdisk.New(), "/data", testCluster)
	check(t, err)
	s, err := openStore(f, storeName, slog.New(slog.DiscardHandler))
	check(t, err)
	defer func() { check(t, s.close()) }()
	random, page := rand.New(rand.NewPCG(1, 2)), make([]byte, 16<<10)
	write := func(size int) weak.Pointer[byte] {
		tx := s.begin()
		for i := range size / len(page) {
			tx.Set(fmt.Append(nil, i), page)
		}
		data := weak.Make(&tx.batch.Repr()[0])
		check(t, s.commit(tx.batch, false))
		return data
	}
	for round := range 3 {
		write(random.IntN(2 << 20))
		data := write(largeBatch + random.IntN(1<<20))
		s.releasing.Wait()
		if runtime.GC(); data.Value() != nil {
			t.Errorf("batch %d is still in memory", round)
		}
	}
	write(largeBatch) // The store must close in the midst of this, too.
}

// A leader whose log waits hands over the lead.
func TestTheLogIsWrittenWhileALargeBatchIsFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flush := make(chan struct{})
		disk := errorfs.Wrap(memdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
				<-flush
			}
			return nil
		}))
		f, err := openFolder(disk, "/data", testCluster)
		check(t, err)
		s, err := openStore(f, storeName, slog.New(slog.DiscardHandler))
		check(t, err)
		write := func(size int) error {
			tx := s.begin()
			tx.Set([]byte("key"), make([]byte, size))
			return s.commit(tx.batch, true)
		}
		check(t, write(largeBatch))
		time.Sleep(time.Second)
		written := make(chan error, 1)
		go func() { written <- write(100) }()
		if synctest.Wait(); len(written) == 0 {
			t.Error("a small write waits for the flush")
		}
		close(flush)
		check(t, <-written)
		check(t, s.close())
	})
}
