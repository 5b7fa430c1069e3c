package collector

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func endsOff(reports []wire.Report, position uint32) bool {
	return slices.Contains(reports[len(reports)-1].Off, position)
}

// RADIUS sends a cause once, so only the cluster can tell a line's next collectors.
func TestALineThatHasHungUpStaysOffThroughAMove(t *testing.T) {
	t.Parallel()
	up, down := levels{"link_up": 1}, levels{"link_up": 0}
	var whileOff, afterwards []anchor.Anchor
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", worked("link_up"))
		b.tell(troubleOf(nil, nil))
		b.feedLevels(30, up, up)
		b.feedLevels(1, up, levels{"link_up": 0, "Acct-Terminate-Cause": 1})
		if !endsOff(b.feedLevels(3, up, down), 3) {
			t.Fatal("the line is not off")
		}
		whileOff = b.offered(3)
		b.feedLevels(3, up, up)
		afterwards = b.offered(3)
	})
	for name, c := range map[string]struct {
		stored []anchor.Anchor
		faulty []uint32
		first  levels
		off    bool
	}{
		"it is off":                           {whileOff, nil, down, true},
		"it had come back":                    {afterwards, nil, down, false},
		"it has been found faulty since":      {whileOff, l3, down, false},
		"the new collector has seen it alive": {whileOff, nil, up, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", worked("link_up"))
			b.tell(troubleOf(c.faulty, l3))
			b.answering(c.stored...)
			b.feedLevels(5, up, c.first)
			reports := b.feedLevels(10, up, down)
			if got := story(reports, 3); endsOff(reports, 3) != c.off || (got[len(got)-1] == 'A') == c.off {
				t.Errorf("%s: it reads %s, and is off: %t", name, got, endsOff(reports, 3))
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", worked("link_up"))
		b.tell(troubleOf(nil, l3))
		b.answering(whileOff...)
		if !endsOff(b.feedLevels(10, up, down), 3) {
			t.Fatal("the line is not off")
		}
		b.tell(troubleOf(l3, nil))
		if got := story(b.feedLevels(10, up, down), 3); got[len(got)-1] != 'A' {
			t.Errorf("once its last collectors have found it faulty, it reads %s", got)
		}
	})
}

func TestALineThatHasLostItsSignalAlertsFromItsFirstPollsUnlessOthersHadItAsUnused(t *testing.T) {
	t.Parallel()
	const status, why = "hwGponDeviceOntControlRunStatus", "hwGponDeviceOntControlLastDownCause"
	for name, c := range map[string]struct{ up, cut levels }{
		"zxAnGponSrvOnuPhaseStatus": {levels{"zxAnGponSrvOnuPhaseStatus": 4}, levels{"zxAnGponSrvOnuPhaseStatus": 2}},
		status:                      {levels{status: 1, why: 2}, levels{status: 2, why: 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 20)))
			wantStory(t, b.feedLevels(20, c.up, c.cut), 3, `\?{0,5}A+`)
			wantStory(t, b.feedLevels(5, c.up, c.up), 3, `A?\.+`)
		})
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", anchor.Anchor{Key: anchor.Key{Metric: name}})
			b.tell(troubleOf(nil, l3))
			wantStory(t, b.feedLevels(20, c.up, c.cut), 3, `\?+`)
		})
	}
}

// All of this happens after the last save. L3 had hung up before it, and L4 hangs up, comes back and is cut with no cause.
func TestACrashNeitherLosesACauseThatWasSentOnceNorRevivesOne(t *testing.T) {
	t.Parallel()
	data, left := disk(t.TempDir()), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, string(data), assignment(0, names(0, 20)))
		feed := func(windows int, causes map[string]float64, down ...string) []wire.Report {
			return b.feedModel(windows, func(line string, _ int64) levels {
				sent := levels{"link_up": pick(slices.Contains(down, line), 0.0, 1.0)}
				if code, ended := causes[line]; ended {
					sent["Acct-Terminate-Cause"] = code
				}
				return sent
			})
		}
		feed(70, nil)
		feed(1, map[string]float64{"L3": 1}, "L3")
		saved := func() string { return string(must.Get(data.read(baselinesFile))) }
		for before := saved(); saved() == before; {
			feed(1, nil, "L3")
		}
		feed(1, map[string]float64{"L4": 1}, "L4")
		feed(3, nil)
		feed(1, map[string]float64{"L5": 1}, "L3", "L4", "L5")
		feed(8, nil, "L3", "L4", "L5")
		must.Do(os.CopyFS(left, os.DirFS(string(data))))
		b.stop()

		b = newBench(t, left, assignment(0, names(0, 20)))
		reports := feed(10, nil, "L3", "L4", "L5")
		wantStory(t, reports, 3, `\??A+`)
		wantStory(t, reports, 4, `\??A+`)
		if wantStory(t, reports, 5, `\?+`); !endsOff(reports, 5) {
			t.Error("the line that hung up is not off")
		}
	})
}

// A last-down cause that was already power is believed a poll late, so its line has alerted, and has an active fault as it moves.
func TestKnownIssueALineThatMovesInARepeatedPowerCutIsBlindOnceItIsBack(t *testing.T) {
	t.Parallel()
	const status, why = "hwGponDeviceOntControlRunStatus", "hwGponDeviceOntControlLastDownCause"
	up, down := levels{status: 1, why: 13, lightMetric: -20.5}, levels{status: 2, why: 13, lightMetric: math.MaxInt32}
	blind := func(faulty []uint32) (windows int) {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", worked(status), gauge(lightMetric, -20.5, 0.02))
			b.tell(troubleOf(faulty, nil))
			b.feedLevels(20, up, down)
			got := story(b.feedLevels(40, up, up), 3)
			windows = len(got) - strings.Count(got, ".")
		})
		return windows
	}
	if windows := blind(nil); windows > 3 {
		t.Errorf("with no active fault, it has no verdict for %d windows", windows)
	}
	windows := blind(l3)
	knownbug.Shows(t, windows > 10, "it has no verdict for %d windows after its power is back", windows)
}
