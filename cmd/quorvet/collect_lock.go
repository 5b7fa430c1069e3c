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

// lockData keeps other collectors out of a data folder. One that cannot be made or locked at all is
// left unguarded, since a collector goes on reporting without its disk.
func lockData(ctx context.Context, data string) (unlock func(), _ error) {
	_ = os.MkdirAll(data, 0o755)
	// The folder itself may be the collector's, whose lock joins and renewals wait for.
	lock, err := os.OpenFile(filepath.Join(data, "collector.lock"), os.O_RDONLY|os.O_CREATE, 0o644)
	unlock = func() { lock.Close() }
	for began := time.Now(); err == nil && errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK); {
		if time.Since(began) >= lockWait || clock.Sleep(ctx, 20*time.Millisecond) != nil {
			unlock()
			return nil, fmt.Errorf("a collector is already running on %s: stop it first", data)
		}
	}
	return unlock, nil
}
