package collector

import (
	"io"
	"os"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The file is a pipe that holds less than the baselines, so the save hangs until the test reads on.
func TestASaveThatHangsInAWriteHoldsUpNoReport(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 100_000)))
		b.stop()
		draft := b.disk.path(baselinesFile) + ".new"
		must.Do(unix.Mkfifo(draft, 0o600))
		go b.save() //nolint:errcheck // A pipe cannot be synced.
		pipe := must.Get(os.Open(draft))
		defer pipe.Close()
		room := must.Get(unix.FcntlInt(pipe.Fd(), unix.F_GETPIPE_SZ, 0))
		must.Get(pipe.Read(make([]byte, 1)))
		if b.mu.TryLock() {
			b.mu.Unlock()
		} else {
			t.Error("the save holds the lock that a report needs")
		}
		if size := must.Get(io.Copy(io.Discard, pipe)); size <= int64(room) {
			t.Errorf("%d bytes did not fill the pipe", size)
		}
	})
}
