package collector

import (
	"math"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// storyAfterACrash lets a gauge rise slowly by half. The collector crashes so many windows after a save, and is down for two.
// Meanwhile the gauge falls to near where it began.
func storyAfterACrash(t *testing.T, unsaved int) (got string) {
	data, left := disk(t.TempDir()), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 1))
		b := newBench(t, string(data), a)
		send := func(windows int, level float64) {
			for range windows {
				b.write("dsl,line=L0 quality=%g", level+2*b.random.NormFloat64())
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
		send(unsaved, 150)
		b.wantLast(nil, nil)
		must.Do(os.CopyFS(left, os.DirFS(string(data))))
		b.stop()

		time.Sleep(2 * window)
		b = newBench(t, left, a)
		send(60, 105)
		got = story(b.sent(), 0)
	})
	return got
}

// So moderate a change takes six windows to alert without a crash too.
func TestAFaultThatBeginsDuringACrashAlerts(t *testing.T) {
	t.Parallel()
	wantLetters(t, storyAfterACrash(t, 18), `\.{0,6}A+`)
}

// The windows that were not saved look like a long silence, after which a level that the line has had is healthy.
func TestKnownIssueAFaultThatBeginsDuringACrashJustBeforeASaveCanBeMissed(t *testing.T) {
	t.Parallel()
	got := storyAfterACrash(t, 26)
	knownbug.Shows(t, strings.HasSuffix(got, "."), "a line that fell by 30%% reads %s", got)
}
