package collector

import (
	"bytes"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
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

func TestCalmBaselinesAreSavedSeldomAndAFaultSoon(t *testing.T) {
	t.Parallel()
	data := disk(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, string(data), assignment(0, names(0, 2)))
		var last []byte
		saves := func(windows, answer int) (count int) {
			for range windows * int(window/time.Second) {
				b.write("probe,line=L0 success=1\nprobe,line=L1 success=%d", answer)
				time.Sleep(time.Second)
				if now := must.Get(data.read(baselinesFile)); !bytes.Equal(now, last) {
					last, count = now, count+1
				}
			}
			return count
		}
		saves(2*calmSaveWindows, 1)
		for saves(1, 1) == 0 {
		}
		if count := saves(calmSaveWindows+2, 1); count != 1 {
			t.Errorf("%d saves while calm, want 1", count)
		}
		for _, answer := range []int{0, 1} {
			if count := saves(saveWindows, answer); count != 1 {
				t.Errorf("%d saves after the answers became %d, want 1", count, answer)
			}
		}
	})
}
