package relay

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// A copy of the data that is put back looks like any other, but its states may have changed since. So the relay notes how far
// its journal has come in another folder, beside its key. A journal that ends before that bookmark is a copy.

const (
	bookmarkFile = "bookmark"
	// bookmarkEvery is about how old a copy must be to be known for one after a crash.
	bookmarkEvery = 10 * time.Second
)

// keepBookmark runs until ctx ends.
func (r *Relay) keepBookmark(ctx context.Context) {
	if r.config.Home == "" {
		return
	}
	noted, failed := uint64(0), false
	for running := true; running; {
		running = clock.Sleep(ctx, bookmarkEvery) == nil
		r.mu.Lock()
		saved := r.journal.saved
		r.mu.Unlock()
		if saved == noted {
			continue
		}
		err := durable.Replace(filepath.Join(r.config.Home, bookmarkFile), 0o600, durable.Bytes([]byte(strconv.FormatUint(saved, 10)+"\n")))
		if err == nil {
			noted = saved
		} else if !failed {
			r.config.Logger.Warn("cannot note how far the journal has come, so an old copy of it would go unnoticed", "error", err)
		}
		failed = err != nil
	}
}

// bookmark returns 0 if there is none that can be read.
func (r *Relay) bookmark() uint64 {
	if r.config.Home == "" {
		return 0
	}
	text, err := os.ReadFile(filepath.Join(r.config.Home, bookmarkFile))
	place, malformed := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil || malformed != nil {
		return 0
	}
	return place
}

// dropCopy forgets a journal that has been read, if it is a copy. Its files go at once, since the next records would hide that.
func (r *Relay) dropCopy(f *files) error {
	if r.place >= r.bookmark() || len(f.numbers) == 0 {
		return nil
	}
	r.config.Logger.Error("the journal is an old copy, so lines are blind until their states are sent again", "folder", f.dir, "ends", time.Unix(0, int64(r.place)))
	r.dropAll()
	r.dropFrames()
	var err error
	for _, number := range f.numbers {
		err = errors.Join(err, os.Remove(filePath(f.dir, number)))
	}
	f.numbers = nil
	return errors.Join(err, durable.SyncDir(f.dir))
}
