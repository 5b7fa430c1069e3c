package volatile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// keptFor is how long a cell that is no longer stored to stays, unless it is open.
	keptFor = 24 * time.Hour
	// A file begins with the time of its store. One that the kernel saw change over storeTime later was put back from a copy.
	timeBytes = 8
	storeTime = time.Second
)

// Open returns this user's cell of that name, which stays open until the process ends.
func Open(name string) (Cell, error) {
	return openIn(fmt.Sprint("/dev/shm/quorvet-", os.Geteuid()), name)
}

func openIn(dir, name string) (Cell, error) {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	var folder unix.Stat_t
	var system unix.Statfs_t
	switch err := errors.Join(unix.Lstat(dir, &folder), unix.Statfs(dir, &system)); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", dir, err)
	case folder.Mode != unix.S_IFDIR|0o700 || int(folder.Uid) != os.Geteuid():
		return nil, fmt.Errorf("%s is not a private folder of this user", dir)
	case system.Type != unix.TMPFS_MAGIC:
		return nil, fmt.Errorf("%s is not held in memory", dir)
	}
	removeIdle(dir)
	file, err := os.OpenFile(filepath.Join(dir, filepath.Base(name)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	_ = unix.Flock(int(file.Fd()), unix.LOCK_SH) // Without it, the cell is only easier to lose.
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		err = shared{file}.Store(nil) // This takes its page, so no later store can lack room.
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return shared{file}, nil
}

// removeIdle ignores failures: a cell that stays takes one page.
func removeIdle(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > keptFor {
			removeUnlessOpen(filepath.Join(dir, entry.Name()))
		}
	}
}

// removeUnlessOpen spares the cell of a running process, which would go on storing where its next run cannot look.
func removeUnlessOpen(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		_ = os.Remove(path)
	}
}

type shared struct{ file *os.File }

func (s shared) Load() []byte {
	var stat unix.Stat_t
	data, err := io.ReadAll(io.NewSectionReader(s.file, 0, int64(os.Getpagesize())))
	if err != nil || len(data) <= timeBytes || unix.Fstat(int(s.file.Fd()), &stat) != nil {
		return nil
	}
	if stored := int64(binary.BigEndian.Uint64(data)); time.Duration(stat.Ctim.Nano()-stored).Abs() > storeTime {
		return nil
	}
	return data[timeBytes:]
}

func (s shared) Store(value []byte) error {
	_, err := s.file.WriteAt(append(binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())), value...), 0)
	return err
}
