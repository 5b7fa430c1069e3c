package collector

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASlowDiskConfirmsAWriteOnlyOnceItIsSyncedAndTestsItOnce(t *testing.T) {
	for _, takes := range []time.Duration{time.Second, 5 * time.Second, 40 * time.Second} {
		for _, stamped := range []bool{true, false} {
			if !stamped && takes > 5*time.Second { // So late a repeat may be the next poll.
				continue
			}
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, data, assignment(0, names(0, 1)))
				var synced atomic.Bool
				b.onSync(func(*os.File) error { time.Sleep(takes); synced.Store(true); return nil })
				point, began := "link,line=L0 up=0"+pick(stamped, fmt.Sprint(" ", time.Now().UnixMilli()), ""), time.Now()
				status := b.write("%s", point)
				for ; status == http.StatusServiceUnavailable && time.Since(began) < time.Minute; status = b.write("%s", point) {
					time.Sleep(time.Second)
				}
				if status != http.StatusNoContent || !synced.Load() || time.Since(began) > takes+time.Second {
					t.Errorf("a sync of %v: the write got %d after %v, and is synced: %v", takes, status, time.Since(began), synced.Load())
				}
				if tested := b.tally.of(taken) + b.tally.of(delayed); tested != 1 {
					t.Errorf("a sync of %v: the sample was taken %d times", takes, tested)
				}
			})
		}
	}
}

func TestADiskThatHangsHoldsUpOneWriteOnlyAndHidesNoFault(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, freed := newBench(t, data, assignment(0, names(0, 1))), make(chan error)
		defer close(freed)
		b.onSync(func(*os.File) error { return <-freed })
		for poll := range 10 {
			began := time.Now()
			status := b.write("port,line=L0 link_up=%d", pick(poll < 5, 1, 0))
			if status != http.StatusServiceUnavailable || time.Since(began) != pick(poll == 0, diskPatience, 0) {
				t.Errorf("write %d got %d after %v", poll, status, time.Since(began))
			}
			time.Sleep(window - time.Since(began))
		}
		wantStory(t, b.sent(), 0, `\.{5}A{5}`)
	})
}

// After a failed sync, Linux drops the pages that it could not write, and the next sync succeeds.
func TestAFailedSyncLosesNoSampleThatIsConfirmedBeforeOrAfterIt(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		syncs, sizes := 0, map[string]int64{}
		b.onSync(func(f *os.File) error {
			size := must.Get(f.Stat()).Size()
			if syncs++; syncs != 2 {
				sizes[f.Name()] = size
				return nil
			}
			must.Get(f.WriteAt(make([]byte, size-sizes[f.Name()]), sizes[f.Name()]))
			return syscall.EIO
		})
		var statuses []int
		for _, value := range []int{1, 2, 2, 3} {
			statuses = append(statuses, b.write("noise,line=L0 db=%d", value))
			time.Sleep(time.Second)
		}
		var seconds []int
		for _, path := range must.Get(filepath.Glob(filepath.Join(data, samplesFolder, "*"))) {
			readSamples(path, func(samples []feed.Sample) { seconds = append(seconds, samples[0].Time.Second()) })
		}
		slices.Sort(seconds)
		if !slices.Equal(statuses, []int{204, 503, 204, 204}) || !slices.Equal(seconds, []int{0, 1, 3}) {
			t.Errorf("the writes got %v, and the disk has samples of the seconds %v", statuses, seconds)
		}
	})
}

// After a clean restart the feed's sums begin again from zero, and are moved to go on from their series.
func TestACrashLosesNoConfirmedDeltaAndMakesNoJumpOfIt(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		s := newSumSender(t, t.TempDir(), "rx.bytes")
		s.run(70)
		s.restartCollector()
		s.run(10)
		s.data = copyOf(t, s.data)
		s.restartCollector()
		if retaken := s.tally.of(taken); retaken != uint64(len(s.polled)) {
			t.Errorf("%d deltas of the open window outlast the crash", retaken)
		}
		s.run(8)
		wantStory(t, s.sent(), 2, `\??\.+`)
	})
}

// The poller keeps its writes in order, as Prometheus does: it repeats one until it is answered, and then sends all that has waited.
func TestAFullDiskConfirmsNothingAndBlindsNoLine(t *testing.T) {
	lengthy.Test(t)
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		const fullFrom, cutFrom, polls = 20, 50, 80
		var refused, waiting string
		for poll := range polls {
			if poll == fullFrom {
				b.onSync(func(*os.File) error { return syscall.ENOSPC })
			}
			waiting += fmt.Sprintf("port,line=L0 link_up=%d %d\n", pick(poll < cutFrom, 1, 0), time.Now().UnixMilli())
			for range 5 {
				if refused == "" {
					refused, waiting = waiting, ""
				}
				if refused != "" {
					status := b.write("%s", refused)
					if status == http.StatusNoContent && poll >= fullFrom {
						t.Fatalf("poll %d was confirmed", poll)
					}
					refused = pick(status == http.StatusServiceUnavailable, refused, "")
				}
				time.Sleep(time.Second)
			}
		}
		wantStory(t, b.sent(), 0, `\.{25,27}A+`)
	})
}

func TestAFailingDiskAsksForAWriteAgainUntilItsLastWindowIsReported(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 2)))
		b.onSync(func(*os.File) error { return syscall.EIO })
		now := time.Now()
		var statuses []int
		for range 4 {
			statuses = append(statuses, b.write("port,line=L0 link_up=0 %d\nport,line=L1 link_up=1 %d", now.Add(2*window).UnixMilli(), now.UnixMilli()))
			time.Sleep(window)
		}
		if !slices.Equal(statuses, []int{503, 503, 503, 400}) {
			t.Errorf("the write got %v", statuses)
		}
	})
}

// The poller gives no timestamps, and polls again only once its write is answered.
func TestARepeatedWriteWithNoTimestampsPassesNoDeadLineForLong(t *testing.T) {
	lengthy.Test(t)
	for _, hangs := range []bool{false, true} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b, freed := newBench(t, data, assignment(0, names(0, 1))), make(chan error)
			defer close(freed)
			b.onSync(func(*os.File) error {
				if hangs {
					return <-freed
				}
				return syscall.EIO
			})
			for up, began := 1, time.Now(); time.Since(began) < 20*window; time.Sleep(2 * time.Second) {
				if b.write("port,line=L0 link_up=%d", up) != http.StatusServiceUnavailable {
					up = 0
				}
			}
			wantStory(t, b.sent(), 0, `\.{1,7}A+`)
		})
	}
}

// No poller sends a finding again, so the log must.
func TestAFindingIsWrittenAgainUntilItIsSyncedOrReported(t *testing.T) {
	type story struct {
		failsFor time.Duration
		want     []string
	}
	eachCase(t, map[string]story{
		"the disk is back in the window": {time.Second, names(0, 2)},
		"it is back after the report":    {window + time.Second, nil},
	}, func(t *testing.T, data string, c story) {
		b, began := newBench(t, data, assignment(0, names(0, 2))), time.Now()
		b.onSync(func(*os.File) error {
			time.Sleep(100 * time.Millisecond)
			return pick[error](time.Since(began) < c.failsFor, syscall.EIO, nil)
		})
		for _, line := range names(0, 2) { // The second comes while the first's sync is failing.
			b.logFinding(b.schedule().At(time.Now()), time.Now(), line, finding{p: 1e-12})
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(c.failsFor + 2*findingsRetry)
		var logged []string
		for _, path := range must.Get(filepath.Glob(filepath.Join(b.sampleLog.dir, "*"))) {
			readSamples(path, func(samples []feed.Sample) {
				for _, s := range samples {
					logged = append(logged, s.Line)
				}
			})
		}
		if !slices.Equal(logged, c.want) {
			t.Errorf("the log has findings of %q", logged)
		}
	})
}
