package collector

import (
	"cmp"
	"math"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A crash comes after a save, some windows with samples and then some without. The collector is then down for some more.
type crash struct {
	fed, unfed, down int
	silentAfter      int    // if set, so many windows come first, and then only another series has samples
	beside           string // a sample of that series
	back             int    // windows for which the gauge then comes back, before the crash
	backAt           float64
	countLost        bool // a power cut empties the file that counts the unsaved windows
}

// storyAfterACrash lets a gauge rise slowly by half. Then the collector crashes.
// Meanwhile the gauge falls to near where it began.
func storyAfterACrash(t *testing.T, c crash) (got string) {
	data, left := disk(t.TempDir()), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 2))
		silent := false
		b := newBench(t, string(data), a)
		send := func(windows int, level float64) {
			for range windows {
				if b.write("%s", cmp.Or(c.beside, "dsl,line=L1 quality=100")); !silent {
					b.write("dsl,line=L0 quality=%g", level+2*b.random.NormFloat64())
				}
				time.Sleep(window)
			}
		}
		const rise = 1500
		for i := range rise {
			send(1, 125-25*math.Cos(math.Pi*float64(i)/rise))
		}
		saved := func() string { return string(must.Get(data.read(baselinesFile))) }
		for before := saved(); saved() == before; {
			send(1, 150)
		}
		if c.silentAfter > 0 {
			send(c.silentAfter, 150)
			silent = true
		}
		send(c.fed, 150)
		silent = false
		send(c.back, c.backAt)
		wantLetters(t, story(b.sent(), 0), `[^A]+`)
		time.Sleep(time.Duration(c.unfed) * window)
		must.Do(os.CopyFS(left, os.DirFS(string(data))))
		b.stop()
		if c.countLost {
			must.Do(os.Truncate(disk(left).path(unsavedFile), 0))
		}

		time.Sleep(time.Duration(c.down) * window)
		b, silent = newBench(t, left, a), false
		send(60, 105)
		got = story(b.sent(), 0)
	})
	return got
}

// So moderate a change takes six windows to alert without a crash too.
func TestAFaultThatBeginsDuringACrashAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	wantLetters(t, storyAfterACrash(t, crash{fed: 18, down: 2}), `\.{0,6}A+`)
}

func TestAFaultThatBeginsDuringACrashJustBeforeASaveAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []crash{{fed: 26, down: 2}, {fed: 28, down: 20}} {
		wantLetters(t, storyAfterACrash(t, c), `\.{0,6}A+`)
	}
}

func TestAFaultAlertsThoughAPowerCutHasLostTheCountOfUnsavedWindows(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	wantLetters(t, storyAfterACrash(t, crash{fed: 26, down: 2, countLost: true}), `\.{0,6}A+`)
}

// After a long silence, a level that the line has had is healthy.
func TestACrashDoesNotHideARealSilence(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]crash{
		"of the collector": {fed: 26, down: 30},
		"of the feed":      {unfed: 26, down: 10},
		"of the line":      {silentAfter: saveWindows - 10, fed: 26, down: 10},
	} {
		t.Run(name, func(t *testing.T) { wantLetters(t, storyAfterACrash(t, c), `[^A]*\.`) })
	}
}

func TestALineThatAloneFellSilentBeforeACrashIsHealthyAtAnotherLevel(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]crash{
		"all of it":                 {silentAfter: 1, fed: 25, down: 10},
		"one of its metrics":        {silentAfter: 1, fed: 25, down: 10, beside: "dsl,line=L0 depth=100"},
		"and had already come back": {silentAfter: 1, fed: 25, back: 2, backAt: 105, down: 2},
	} {
		t.Run(name, func(t *testing.T) { wantLetters(t, storyAfterACrash(t, c), `[^A]*\.`) })
	}
}

func TestAShortSilenceBeforeACrashHidesNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []crash{{silentAfter: 20, fed: 8, down: 10}, {silentAfter: 1, fed: 8, back: 18, backAt: 150, down: 10}} {
		wantLetters(t, storyAfterACrash(t, c), `\.{0,6}A+`)
	}
}

// A gauge that drifted back during a long silence, to a level at which it has been healthy, sends the very samples of one that a fault took there.
// Nothing later tells them apart either. So an alert, or blindness, would last as long on the healthy line as on the faulty one.
func TestLimitAFaultInALongSilenceThatEndsAtAnEarlierLevelIsUnseen(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	wantLetters(t, storyAfterACrash(t, crash{down: 60}), `[^A]*\.`)
}
