package collector

import (
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func acceptingL3() *wire.Assignment {
	a := assignment(0, names(0, 20))
	a.Accepted = []wire.Acceptance{{Serial: 5, Lines: []string{"L3"}}}
	return a
}

var oldProfile, newProfile = levels{"sync_rate_kbps": 80000}, levels{"sync_rate_kbps": 30000}

func TestAnAcceptanceWaitsForAPollerThatIsDown(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		restarts bool
		back     levels
		want     string
		quiet    []string
	}{
		"the line has changed":     {false, newProfile, `\.?\?+\.+`, nil},
		"a restart follows":        {true, newProfile, `\.?\?+\.+`, nil},
		"it has not changed":       {false, oldProfile, `\.+`, nil},
		"nobody had seen a change": {false, newProfile, `.{0,5}A+`, []string{"L3"}},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBenchOn(t, data, nil)
				b.feedLevels(60, oldProfile, oldProfile)
				b.feedLevels(5, nil, nil)
				a := acceptingL3()
				a.Accepted[0].Quiet = c.quiet
				b.assign(a)
				if b.feedLevels(5, nil, nil); c.restarts {
					b.stop()
					b = newBenchOn(t, data, nil)
				}
				wantStory(t, b.feedLevels(60, oldProfile, c.back), 3, c.want)
				wantStory(t, b.feedLevels(10, oldProfile, levels{"sync_rate_kbps": 1000}), 3, `.*A`)
			})
		})
	}
}

func TestRemovingAFileRepeatsNoAcceptance(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, files := range [][]string{{memoFile}, {doubtsFile}, {memoFile, doubtsFile}} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b := newBenchOn(t, data, nil)
			b.poll(warmUp)
			b.assign(acceptingL3())
			b.poll(warmUp)
			b.neverPasses(5, -15)
			b.stop()
			for _, file := range files {
				must.Do(os.Remove(disk(data).path(file)))
			}
			b = newBench(t, data, acceptingL3())
			b.tell(troubleOf(l3, nil))
			b.neverPasses(60, -15)
		})
	}
}

// Where routes often shift, a larger shift alerts without ever being a clear fault.
func TestAnAcceptanceEndsAWeakAlert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, longer := newBenchOn(t, "", nil), 0.0
		model := func(line string, window int64) levels {
			if n := int64(must.Get(strconv.Atoi(line[1:]))); n != 3 {
				return levels{"rtt_ms": 50.5 + 3*float64((window+13*n)/(60+n)%2)}
			}
			return levels{"rtt_ms": 50.5 + longer}
		}
		weak := func(reports []wire.Report) bool {
			last := reports[len(reports)-1]
			i := slices.Index(last.Lines, 3)
			return i >= 0 && last.P[i].Float() > 1e-7
		}
		b.feedModel(200, model)
		if longer = 20; !weak(b.feedModel(40, model)) {
			t.Fatal("the change is no weak outlier")
		}
		if b.assign(acceptingL3()); weak(b.feedModel(40, model)) {
			t.Error("it still is one")
		}
	})
}

func TestAnAcceptanceBetweenSlowPollsCoversNoNewFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, well := newBenchOn(t, "", nil), levels{"sync_rate_kbps": 80000, "snr_margin_db": 20.5}
		poll := func(times int, l3 levels) (last []wire.Report) {
			for range times {
				last = b.feedLevels(1, well, l3)
				b.feedLevels(3, nil, nil)
			}
			return last
		}
		poll(40, well)
		wantStory(t, poll(5, levels{"sync_rate_kbps": 30000, "snr_margin_db": 20.5}), 3, `A`)
		b.assign(acceptingL3())
		wantStory(t, poll(30, levels{"sync_rate_kbps": 30000, "snr_margin_db": 6.5}), 3, `A`)
	})
}
