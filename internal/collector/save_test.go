package collector

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A line that has never answered has no verdict, so a collector must soon save that it has.
func TestADeadLineStillAlertsAfterAPowerCutInTheFirstMinutes(t *testing.T) {
	t.Parallel()
	data, left := t.TempDir(), t.TempDir()
	ping := func(b *bench, windows, answer int) {
		for range windows * int(window/time.Second) {
			b.write("probe,line=L0 success=1\nprobe,line=L1 success=%d", answer)
			time.Sleep(time.Second)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 2))
		b := newBench(t, data, a)
		ping(b, 3, 1)
		ping(b, 3, 0)
		b.wantLast([]uint32{1}, nil)
		if err := os.CopyFS(left, os.DirFS(data)); err != nil {
			t.Fatal(err)
		}
		b.stop()

		b = newBench(t, left, a)
		ping(b, 3, 0)
		b.wantLast([]uint32{1}, nil)
	})
}
