package raftlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// formatVersion covers the data folder and backups, and what the machine keeps in them. Earlier versions are read as they
// are. But a build that reads only those would drop fields of the state that it does not know, or miss its keys.
const formatVersion = 10

// What a data folder holds.
const (
	lockName  = "LOCK"
	labelName = "FORMAT"
	storeName = "store"
	// damagedName is a store that was set aside. It goes once a whole copy has replaced it.
	damagedName = "damaged"
	// restoringName is a store that Restore or a salvage has not finished.
	restoringName = "restoring"
	// salvagedName is a whole copy of a damaged store, which is about to replace it.
	salvagedName = "salvaged"
)

// label says whose data follows, and in what format.
type label struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
}

func (l label) check(cluster string) error {
	if l.Version < 1 || l.Version > formatVersion {
		return fmt.Errorf("its format is version %d, and this build reads up to version %d", l.Version, formatVersion)
	}
	if l.Cluster != cluster {
		return fmt.Errorf("it belongs to cluster %q, not %q", l.Cluster, cluster)
	}
	return nil
}

// folder is a data folder that this process has locked.
type folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
	// aside is full while the store that was set aside is open, or being removed.
	aside chan struct{}

	stillTables bool // See Config.
}

func openFolder(files vfs.FS, dir, cluster string) (*folder, error) {
	f, err := lockFolder(files, dir)
	if err != nil {
		return nil, err
	}
	if err := f.checkLabel(cluster); err != nil {
		_ = f.lock.Close()
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	return f, nil
}

// lockFolder leaves the label as it is, so an older build can still open the folder.
func lockFolder(files vfs.FS, dir string) (*folder, error) {
	if files == nil {
		files = vfs.Default
	}
	f := &folder{fs: files, dir: dir, aside: make(chan struct{}, 1)}
	err := f.make(dir)
	if err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	if f.lock, err = files.Lock(f.path(lockName)); err != nil {
		return nil, fmt.Errorf("lock the data folder %s (is another process using it?): %w", dir, err)
	}
	return f, nil
}

// make creates a folder and its missing parents, durably.
func (f *folder) make(dir string) error {
	parent := f.fs.PathDir(dir)
	if _, err := f.fs.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return nil
	}
	if err := f.make(parent); err != nil {
		return err
	}
	if err := f.fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(f.fs, parent)
}

func (f *folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f *folder) has(name string) bool {
	_, err := f.fs.Stat(f.path(name))
	return err == nil
}

func (f *folder) checkLabel(cluster string) error {
	file, err := f.fs.Open(f.path(labelName))
	if errors.Is(err, fs.ErrNotExist) {
		return f.writeLabel(label{formatVersion, cluster})
	}
	if err != nil {
		return err
	}
	defer file.Close()
	var l label
	if err := json.NewDecoder(file).Decode(&l); err != nil {
		return fmt.Errorf("read %s: %w", labelName, err)
	}
	if err := l.check(cluster); err != nil || l.Version == formatVersion {
		return err
	}
	return f.writeLabel(label{formatVersion, cluster})
}

func (f *folder) writeLabel(l label) error {
	const draft = labelName + ".new"
	file, err := f.fs.Create(f.path(draft), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(l), file.Sync(), file.Close()); err != nil {
		return err
	}
	return f.rename(draft, labelName)
}

func (f *folder) rename(old, name string) error {
	if err := f.fs.Rename(f.path(old), f.path(name)); err != nil {
		return err
	}
	return syncDir(f.fs, f.dir)
}

// setAside leaves the folder without a store. If an earlier damaged one is
// still kept, the present one is an unfinished repair, and the earlier is worth more.
func (f *folder) setAside() error {
	if f.has(damagedName) {
		return f.fs.RemoveAll(f.path(storeName))
	}
	return f.rename(storeName, damagedName)
}

// takeSalvaged puts a salvaged store, if there is one, in the damaged one's place. It removes an unfinished one.
func (f *folder) takeSalvaged() error {
	if !f.has(salvagedName) {
		return f.fs.RemoveAll(f.path(restoringName))
	}
	if f.has(storeName) {
		if err := f.setAside(); err != nil {
			return err
		}
	}
	return f.rename(salvagedName, storeName)
}

func syncDir(files vfs.FS, name string) error {
	dir, err := files.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
