package collector

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// To a collector that has been paused, the new assignment is of windows that it has yet to reach.
func TestACollectorThatIsBehindReportsUnderTheDutyOfTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.poll(warmUp)
		b.broken = "L7"
		b.poll(5 * window)
		before := b.sent()
		edited := assignment(0, names(1, 20))
		edited.Epoch, edited.FirstWindow = 2, before[len(before)-1].Window+3
		b.assign(edited)
		b.poll(2 * window)
		if got := b.wantLast([]uint32{7}, []uint32{0}); got.Epoch != 1 || len(b.sent()) != len(before)+2 {
			t.Errorf("%d more reports, and the last is %+v", len(b.sent())-len(before), got)
		}
		b.poll(window)
		b.wantLast([]uint32{6}, nil)
	})
}

const polledLink = `port,line=L0 ifOperStatus="%s"`

func outliersAfterRestart(t *testing.T, crashes, powerCut bool, down time.Duration) (reported int) {
	reported, _ = outliersAfterStop(t, polledLink, crashes, powerCut, down)
	return reported
}

// outliersAfterStop has a link down for part of one window, in which the collector restarts. A power cut leaves only the samples that were synced.
func outliersAfterStop(t *testing.T, point string, crashes, powerCut bool, down time.Duration) (reported int, late int64) {
	folders := map[bool]string{false: t.TempDir(), true: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 1))
		b := newBench(t, folders[false], a)
		for range 2 * warmUp / time.Second {
			b.write(point, "UP")
			time.Sleep(time.Second)
		}
		time.Sleep(time.Until(a.Schedule().End(a.Schedule().At(time.Now()))))
		synced, open := fstest.MapFS{}, a.Schedule().At(time.Now())
		b.onSync(func(f *os.File) error {
			synced[filepath.Base(f.Name())] = &fstest.MapFile{Data: must.Get(os.ReadFile(f.Name()))}
			return nil
		})
		for range 60 {
			time.Sleep(window / 100)
			b.write(point, "DOWN")
		}
		must.Do(os.CopyFS(folders[true], os.DirFS(folders[false])))
		b.stop()
		if samples := disk(folders[true]).path(samplesFolder); powerCut {
			must.Do(os.RemoveAll(samples))
			must.Do(os.CopyFS(samples, synced))
		}
		time.Sleep(down)
		b = newBench(t, folders[crashes], a)
		time.Sleep(window)
		reported, late = len(b.sent()[0].Lines), b.sent()[0].Window-open
	})
	return reported, late
}

func TestACrashLosesNoSamplesOfTheOpenWindow(t *testing.T) {
	lengthy.Test(t)
	for _, crashes := range []bool{false, true} {
		if reported := outliersAfterRestart(t, crashes, false, 0); reported != 1 {
			t.Errorf("with a crash %v, %d outliers are reported", crashes, reported)
		}
	}
}

func TestAPowerCutLosesNoSamplesOfTheOpenWindow(t *testing.T) {
	lengthy.Test(t)
	if reported := outliersAfterRestart(t, true, true, 0); reported != 1 {
		t.Errorf("%d outliers are reported", reported)
	}
}

func TestACollectorThatIsDownForMinutesReportsItsOpenWindow(t *testing.T) {
	lengthy.Test(t)
	for _, point := range []string{polledLink, `interface,line=L0 oper_status="%s"`} {
		for _, crashes := range []bool{false, true} {
			for _, down := range []time.Duration{75 * time.Second, 3 * time.Hour} {
				if reported, late := outliersAfterStop(t, point, crashes, crashes, down); reported != 1 || late != 0 {
					t.Errorf("%s, with a crash %v, down for %v: %d outliers are reported, %d windows late", point, crashes, down, reported, late)
				}
			}
		}
	}
}
