package rig

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// marksDir has a mark for each file of the store: how many of its bytes are
// synced, and how many written.
const marksDir = "marks"

// Disk returns the operating system's file system, made able to fill up, to be
// slow, and to forget in a power cut what was not synced.
func Disk() vfs.FS { return disk{vfs.Default, own()} }

type disk struct {
	vfs.FS
	controls Controls
}

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.watch(name, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.watch(name, func() (vfs.File, error) { return d.FS.ReuseForWrite(old, name, category) })
}

func (d disk) watch(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if d.controls.get(Full) != "" {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	mark, err := os.Create(d.controls.mark(name))
	if err != nil {
		return nil, err
	}
	opened, err := open()
	if err != nil {
		return nil, errors.Join(err, mark.Close())
	}
	return &file{File: opened, name: name, controls: d.controls, mark: mark}, nil
}

func (c Controls) mark(name string) string {
	return filepath.Join(c.path(marksDir), filepath.Base(name))
}

// file is written from its start to its end, as all of Pebble's are.
type file struct {
	vfs.File
	name     string
	controls Controls

	mu              sync.Mutex
	mark            *os.File
	synced, written uint64
}

func (f *file) Write(p []byte) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.controls.get(Full) != "" {
		n, _ = f.File.Write(p[:len(p)/2])
		err = &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	} else {
		n, err = f.File.Write(p)
	}
	f.written += uint64(n)
	return n, errors.Join(err, f.note())
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo only starts a write-back, which promises nothing.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) sync(sync func() error) error {
	f.mu.Lock()
	written := f.written
	f.mu.Unlock()
	time.Sleep(duration(f.controls.get(Slow)))
	if err := sync(); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.synced = max(f.synced, written)
	return f.note()
}

func (f *file) note() error {
	_, err := f.mark.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, f.synced), f.written), 0)
	return err
}

func (f *file) Close() error { return errors.Join(f.File.Close(), f.mark.Close()) }

// LosePower cuts each file of a dead aggregator's store back to what was
// synced. One file in four keeps a part of the rest, as after a torn write.
func (c Controls) LosePower(store string, random *rand.Rand) error {
	entries, err := os.ReadDir(store)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		mark, err := os.ReadFile(c.mark(entry.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		mark = append(mark, make([]byte, 16)...) // It is empty until the first write.
		keep, written := binary.BigEndian.Uint64(mark), binary.BigEndian.Uint64(mark[8:])
		if random.IntN(4) == 0 {
			keep += random.Uint64N(written - keep + 1)
		}
		if err := os.Truncate(filepath.Join(store, entry.Name()), int64(keep)); err != nil {
			return err
		}
	}
	return c.Settle()
}

// Settle makes all that a dead aggregator's store now holds count as synced.
func (c Controls) Settle() error {
	if err := os.RemoveAll(c.path(marksDir)); err != nil {
		return err
	}
	return os.Mkdir(c.path(marksDir), 0o700)
}
