package raftlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	firstScrub    = time.Minute
	scrubInterval = 24 * time.Hour
	// scrubRate is in bytes a second, and scrubBurst in bytes.
	scrubRate  = 2560 << 10
	scrubBurst = 256 << 10
)

// scrub slowly reads the whole store, over and over, so that a corrupt block of
// history is found while the peers still have theirs.
func (r *replica) scrub() error {
	for wait := firstScrub; ; wait = scrubInterval {
		select {
		case <-r.life.Done():
			return nil
		case <-time.After(wait):
		}
		r.store.scrub(r.life, rate.NewLimiter(scrubRate, scrubBurst))
	}
}

// scrub checks each table's file, since an ordinary read may come from a cache. The store notes any damage.
func (s *store) scrub(ctx context.Context, pace *rate.Limiter) {
	for _, name := range slices.Sorted(maps.Keys(liveTables(s.db))) {
		err := s.checkTable(ctx, name, pace)
		if ctx.Err() != nil {
			return
		}
		if err != nil && liveTables(s.db)[name] { // Otherwise a compaction has replaced it.
			_ = s.classify(fmt.Errorf("%s: %w", name, err))
		}
	}
}

// liveTables returns the names of the files that a database reads from.
func liveTables(db *pebble.DB) map[string]bool {
	names := map[string]bool{}
	levels, _ := db.SSTables() // Only its options can fail.
	for _, table := range slices.Concat(levels...) {
		names[table.BackingSSTNum.String()+tableSuffix] = true
	}
	return names
}

func (s *store) checkTable(ctx context.Context, name string, pace *rate.Limiter) error {
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, name))
	if err != nil {
		return err
	}
	dropCached(file)
	readable, err := sstable.NewSimpleReadable(pacedFile{file, ctx, pace})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := new(pebble.Options)
	options.EnsureDefaults()
	table, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// pacedFile reads no faster than a limit, and fails once its context has ended.
type pacedFile struct {
	vfs.File
	ctx  context.Context
	pace *rate.Limiter
}

func (f pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	for left := len(p); left > 0; left -= scrubBurst {
		if err := f.pace.WaitN(f.ctx, min(left, scrubBurst)); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(p, offset)
}
