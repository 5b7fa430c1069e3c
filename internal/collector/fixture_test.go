package collector

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The folder is what that release left three windows into a fault on L3. Never change it.
func TestAFaultSurvivesAnUpgrade(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const savedAfter = 630 * time.Second
	data := t.TempDir()
	must.Do(os.CopyFS(data, os.DirFS("testdata/9e89247")))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(savedAfter)
		b := newBench(t, data, assignment(0, names(0, 20)))
		b.broken = "L3"
		for range 50 {
			b.poll(window)
			b.wantLast([]uint32{3}, nil)
		}
		b.broken = ""
		b.poll(2 * window)
		b.wantLast(nil, nil)
	})
}

// That release did not save which of a line's series it tested.
func TestAnUpgradeGivesABaselineToTheSeriesThatItWasLearntFrom(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	tested, other := poller{"way=down", 30, 0}, poller{"way=up", 15, 0}
	for _, pollers := range [][]poller{{tested, other}, {other, tested}} {
		data := t.TempDir()
		must.Do(os.CopyFS(data, os.DirFS("testdata/9e89247")))
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(630 * time.Second)
			b := newBench(t, data, assignment(0, names(0, 20)))
			b.polled = names(4, 20)
			if alerting, _ := b.play(300, pollers...); alerting > 0 {
				t.Errorf("%v: %d of 30 windows alerted", pollers, alerting)
			}
		})
	}
}

// Each release left its folder three windows into a fault on L3. It had met L5 during a fault, and learnt that as its level.
func TestAnUpgradeKeepsEachFaultAndEachDoubt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, release := range []string{"0.2.0", "0.3.0", "0.4.0"} {
		for want, stored := range map[string][]anchor.Anchor{`\?+`: nil, `\?{0,3}A+`: {blamed(gauge("dsl_snr", 30, 0.3), 15)}} {
			data := copyOf(t, "testdata/"+release)
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(640 * time.Second)
				b := newBench(t, data, assignment(0, names(0, 20)))
				b.tell(troubleOf([]uint32{3, 5}, nil))
				b.store([]uint32{5}, stored)
				b.broken, b.shift = "L3", map[string]float64{"L5": -15}
				b.poll(50 * window)
				wantStory(t, b.sent(), 3, `A+`)
				wantStory(t, b.sent(), 4, `\.+`)
				wantStory(t, b.sent(), 5, want)
				if got := b.offered(3); len(got) != 1 || got[0].Marks != anchor.Blamed || got[0].Level < 29.5 {
					t.Errorf("after %s it offers %+v", release, got)
				}
			})
		}
	}
}
