package collector

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Each window's work takes a fifth longer than the window, and then next to no time.
func TestAStarvedCollectorSkipsWindowsAndSaysThatItHasNoData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var work atomic.Int64
		work.Store(int64(window * 6 / 5))
		b := newBench(t, "", assignment(0, names(0, 20)))
		synctest.Wait()
		b.config.OnIdle = func() { time.Sleep(time.Duration(work.Load())) }
		behind := func() time.Duration {
			sent := b.sent()
			return time.Since(b.schedule().Close(sent[len(sent)-1].Window + 1))
		}
		b.poll(warmUp)
		warm := len(b.sent())
		b.poll(warmUp)
		starved := behind()
		work.Store(0)
		b.broken = "L7"
		if b.poll(5 * window); behind() > 0 {
			t.Errorf("with the processor to itself, it is still %v behind", behind())
		}
		b.wantLast([]uint32{7}, nil)
		if skipped := slices.ContainsFunc(b.sent()[warm:], func(r wire.Report) bool { return len(r.NoData) == 20 }); starved > wire.Cutoff || !skipped {
			t.Errorf("after %v, its reports are %v late, and it has skipped a window: %v", warmUp, starved, skipped)
		}
	})
}
