package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// lockWait lets a collector that is stopping finish its last save.
const lockWait = 5 * time.Second

// lockData keeps other collectors out of a data folder.
func lockData(ctx context.Context, data string) (unlock func(), _ error) {
	return lockDataWith(ctx, data, syscall.Flock)
}

func lockDataWith(ctx context.Context, data string, flock func(fd, how int) error) (unlock func(), _ error) {
	_ = os.MkdirAll(data, 0o755)
	// The folder itself may be the collector's, whose lock joins and renewals wait for.
	path := filepath.Join(data, "collector.lock")
	lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644) // NFS locks only a file that is open for writing.
	if err != nil {
		lock, err = os.Open(path)
	}
	if err != nil {
		return func() {}, nil //nolint:nilerr // No collector holds a file that cannot be made, and one goes on reporting without its disk.
	}
	for began := time.Now(); ; {
		switch err := flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
		case err == nil:
			return func() { lock.Close() }, nil
		case !errors.Is(err, syscall.EWOULDBLOCK) && !errors.Is(err, syscall.EINTR):
			lock.Close()
			return nil, fmt.Errorf("cannot lock %s (%w), so another collector may be running on it: give --data a folder on a local disk", path, err)
		case time.Since(began) >= lockWait || clock.Sleep(ctx, 20*time.Millisecond) != nil:
			lock.Close()
			return nil, fmt.Errorf("a collector is already running on %s: stop it first", data)
		}
	}
}
