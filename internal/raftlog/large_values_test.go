package raftlog

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorvet/quorvet/internal/support/memdisk"
)

func TestASearchReadsNoLargeValueThatLiesBesideIt(t *testing.T) {
	t.Parallel()
	f, err := openFolder(memdisk.New(), "/data", testCluster)
	check(t, err)
	s, err := openStore(f, storeName, slog.New(slog.DiscardHandler))
	check(t, err)
	defer func() { check(t, s.close()) }()
	update(t, s, func(tx Tx) {
		tx.Set([]byte("a"), noise(20<<10, 1))
		tx.Set([]byte("m"), noise(1<<20, 2))
		tx.Set([]byte("y"), noise(20<<10, 3))
	})
	check(t, s.db.Set(logKey(1), noise(1<<20, 4), nil))
	check(t, s.db.Flush())
	v := &view{store: s, source: s.db}
	for _, prefix := range []string{"a", "b", "n", "y", "z"} {
		iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: v.machineKey([]byte(prefix)), UpperBound: v.machineKey([]byte(prefix + "~"))})
		check(t, err)
		iter.First()
		if read := iter.Stats().InternalStats.BlockBytes; read > 100<<10 {
			t.Errorf("a search for %q read %d bytes", prefix, read)
		}
		check(t, iter.Close())
	}
}
