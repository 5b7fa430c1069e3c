package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASecondCollectorLeavesTheFolderOfARunningOneAlone(t *testing.T) {
	t.Setenv("GOGC", "100") // With these set, a collector leaves the runtime of the other tests alone.
	t.Setenv("GOMAXPROCS", "2")
	fleet := filepath.Join(t.TempDir(), "fleet")
	terminal{t: t}.expect("init "+fleet+" --lines 2 --collectors 3 --aggregators 127.0.0.1:1", "", "Created")
	command, quiet := collectorCommand{Dir: folder.CollectorDir(fleet, "collector-0"), Feeds: feedFlags{Listen: "127.0.0.1:0"}}, slog.New(slog.DiscardHandler)
	address := func() string {
		text, _ := os.ReadFile(filepath.Join(command.Dir, "data", "address"))
		return string(text)
	}
	running, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error)
	go func() { ended <- command.Run(running, quiet) }()
	for address() == "" {
		select {
		case err := <-ended:
			t.Fatal(err)
		case <-time.After(10 * time.Millisecond):
		}
	}
	first := address()
	brief, cancel := context.WithCancel(t.Context())
	cancel()
	if err := command.Run(brief, quiet); err == nil || !strings.Contains(err.Error(), "already running") || address() != first {
		t.Errorf("the second gave %v, and the address went from %q to %q", err, first, address())
	}
	stop()
	must.Do(<-ended)
	must.Do(command.Run(brief, quiet))
}

func TestACollectorWaitsForOneThatIsStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := filepath.Join(t.TempDir(), "data")
		unlock := must.Get(lockData(t.Context(), data))
		if _, err := lockData(t.Context(), data); err == nil {
			t.Fatal("two hold the lock")
		}
		time.AfterFunc(lockWait/2, unlock)
		must.Get(lockData(t.Context(), data))()
		must.Get(lockData(t.Context(), filepath.Join(os.DevNull, "data")))()
	})
}

// Joins and renewals lock the collector's folder, which --data may name too.
func TestARunningCollectorHoldsUpNoRenewal(t *testing.T) {
	home := t.TempDir()
	defer must.Get(lockData(t.Context(), home))()
	dir := must.Get(os.Open(home))
	defer dir.Close()
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		t.Errorf("a renewal would wait for ever: %v", err)
	}
}

// NFS takes flock for a lock on the file's bytes, which needs a file that is open for writing. Some file systems have no locks.
func TestNoCollectorPassesALockThatFails(t *testing.T) {
	nfs := func(fd, how int) error {
		if _, err := syscall.Write(fd, nil); err != nil {
			return err
		}
		return syscall.Flock(fd, how)
	}
	synctest.Test(t, func(t *testing.T) {
		data := t.TempDir()
		defer must.Get(lockDataWith(t.Context(), data, nfs))()
		if _, err := lockDataWith(t.Context(), data, nfs); err == nil || !strings.Contains(err.Error(), "already running") {
			t.Errorf("on NFS, the second gave %v", err)
		}
		for _, failure := range []error{syscall.EBADF, syscall.ENOLCK} {
			if _, err := lockDataWith(t.Context(), data, func(int, int) error { return failure }); err == nil || !strings.Contains(err.Error(), "cannot lock") {
				t.Errorf("with %v, the second gave %v", failure, err)
			}
		}
	})
}
