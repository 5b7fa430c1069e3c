package raftlog

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS keeps failed writes from Pebble, which would answer a full disk by
// ending the process, by panicking, or by retrying for ever. The first failure
// is reported instead, and the goroutine that met it never returns, so nothing
// is acknowledged that was not stored. The disk is then as after a crash.
type failStopFS struct {
	vfs.FS
	// failed ends at the first failure, which is its cause.
	failed context.Context
	fail   context.CancelCauseFunc
}

func newFailStopFS(fs vfs.FS) *failStopFS {
	f := &failStopFS{FS: fs}
	f.failed, f.fail = context.WithCancelCause(context.Background())
	return f
}

// must returns only if err is nil, and no earlier write has failed.
func (f *failStopFS) must(err error) error {
	if err != nil {
		f.fail(fmt.Errorf("cannot write to the data folder: %w", err))
	}
	if f.failed.Err() != nil {
		select {}
	}
	return nil
}

// await runs work that may write, and returns early if a write has failed.
func (f *failStopFS) await(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-f.failed.Done():
		return context.Cause(f.failed)
	}
}

func (f *failStopFS) wrap(file vfs.File, err error) (vfs.File, error) {
	return failStopFile{file, f}, f.must(err)
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble names its manifest by a marker file, and syncs the folder only after
	// making both. A power cut must not keep the marker and lose the manifest.
	if strings.HasPrefix(f.PathBase(name), "marker.") {
		_ = f.must(syncDir(f.FS, f.PathDir(name)))
	}
	return f.wrap(f.FS.Create(name, category))
}

func (f *failStopFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrap(f.FS.ReuseForWrite(old, name, category))
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return f.wrap(dir, nil)
}

func (f *failStopFS) Rename(old, name string) error { return f.must(f.FS.Rename(old, name)) }

// Lock takes no lock. The data folder has its own, which can be released after a failure.
func (f *failStopFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (f *failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	fs *failStopFS
}

func (f failStopFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.fs.must(err)
}

func (f failStopFile) Sync() error     { return f.fs.must(f.File.Sync()) }
func (f failStopFile) SyncData() error { return f.fs.must(f.File.SyncData()) }

func (f failStopFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.fs.must(err)
}
