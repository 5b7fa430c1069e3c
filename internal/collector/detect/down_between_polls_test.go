package detect_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALineThatIsNeverAnsweredAgainIsNotHealthyOnceItsPowerIsBack(t *testing.T) {
	for _, every := range []int{1, 2, 3, 6, 12} {
		got := tellCauses("uxxxxppppppppppxxxxxxxxxxxxxxxxxxxx", polledAs(ztePhase.metric, 30, "upx", 4, 5, 4), polledAs("probe_success", every, "upx", 1, 0, 0))
		if !regexp.MustCompile(`^[^o]+o+\?*A[A.]*A$`).MatchString(got) {
			t.Errorf("with a ping every %d windows: %s", every, got)
		}
	}
}

func TestAShortPowerCutAwaitsItsCauseThoughItsPingsAreBack(t *testing.T) {
	if got := tellCauses("UPUUU", huaweiUp, huaweiWhy, quickPings); !regexp.MustCompile(`^\.{6}w+o?\.+$`).MatchString(got) {
		t.Error(got)
	}
}

func TestALevelThatFallsAwaitsOnePollOfASlowerState(t *testing.T) {
	phase := polledAs(ztePhase.metric, 30, "upx", 4, 5, 4)
	huawei := []causePoller{polledAs(huaweiUp.metric, 30, "upx", 1, 2, 1), polledAs(huaweiWhy.metric, 30, "upx", 2, 13, 2)}
	for _, states := range [][]causePoller{{phase}, huawei} {
		for _, dark := range []float64{0, -35, -99} {
			pollers := append([]causePoller{polledAs("rx_power_dbm", 6, "upx", -17, dark, dark)}, states...)
			for story, want := range map[string]string{"upppppppp": `^\.+w+o+$`, "uxxxxxxxx": `^\.+w+A{21}$`} {
				if got := tellCauses(story, pollers...); !regexp.MustCompile(want).MatchString(got) {
					t.Errorf("%s, with a light of %g: %s, want %s", states[0].metric, dark, got, want)
				}
			}
		}
	}
}

func TestALightOfZeroIsNoSignOfLifeBesideALastCause(t *testing.T) {
	got := tellCauses("UPPPPPPUUU", polledAs("rx_power_dbm", 6, "UP", -17, 0), huaweiWhy)
	if !regexp.MustCompile(`^\.+w*o+\??\.+$`).MatchString(got) {
		t.Error(got)
	}
}

func TestAYoungFlagDoesNotLearnItsFaultFromAnotherLinesEarlyFall(t *testing.T) {
	t.Parallel()
	const lines, first = 100, 18_000_000
	random := rand.New(rand.NewPCG(78, 3))
	for _, falls := range []int{45, 41 + random.IntN(20), 60 + random.IntN(60), 120 + random.IntN(200)} {
		d := detect.New(detect.Config{}, 10*time.Second)
		for line := range lines {
			d.AddLine(fmt.Sprint("L", line))
		}
		streams, p := slices.Repeat([]detect.Stream{{Metric: "wan_ok"}}, lines), 0.0
		for poll := range falls + 75 {
			for line := range lines {
				fallen := line == 0 && poll >= falls || line == 1 && poll >= 12
				d.Take(line, &streams[line], detect.Sample{Time: time.Unix(int64(10*(first+poll)), 0), Value: pickOf(fallen, 0, 1)})
			}
			p = d.Close(int64(first + poll))[0]
		}
		if !(p <= 1e-12) {
			t.Errorf("its flag fell at poll %d, and 75 polls later the line has p = %g", falls, p)
		}
	}
}

func TestAStateThatGivesCausesOnlyAsUndeclaredWordsIsAwaitedForOnePoll(t *testing.T) {
	wordedONU := causePoller{wordedONU.metric, 6, maps.Clone(wordedONU.values)}
	wordedONU.values['x'] = wordedONU.values['u']
	port := causePoller{"ifOperStatus", 6, map[byte]detect.Sample{'u': {Word: "up"}, 'c': {Word: "down"}}}
	for _, c := range []struct {
		state       causePoller
		story, want string
	}{
		{wordedONU, "uppp", `\.{6}w{3}o+`},
		{wordedONU, "uccc", `\.{6}w{3}S+`},
		{wordedONU, "uxxx", `\.{6}w{3}A+`},
		{port, "uccc", `\.{6}A+`},
	} {
		if got := tellCauses(c.story, c.state, quickPings); !regexp.MustCompile("^" + c.want + "$").MatchString(got) {
			t.Errorf("%s, %s: %s, want %s", c.state.metric, c.story, got, c.want)
		}
	}
}

func TestALineThatWasOffIsUnpolledOnlyOnceItsSamplesStop(t *testing.T) {
	const first = 18_000_000
	d := detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second)
	d.SetLines([]string{"its node goes dark", "it starts"})
	streams := slices.Repeat([]detect.Stream{{Metric: ztePhase.metric}}, 2)
	for w := range 130 {
		for line := range streams {
			if w < 110 || line == 1 {
				d.Take(line, &streams[line], detect.Sample{Time: time.Unix(int64(10*(first+w)), 0), Value: pickOf(w < 100, 4, pickOf(w < 110, 5, 1))})
			}
		}
		d.Close(int64(first + w))
		if early, late := w < 110 && d.Unpolled(0), w > 112 && !d.Unpolled(0); early || late || d.Unpolled(1) {
			t.Fatalf("in window %d, the lines are unpolled: %t and %t", w, d.Unpolled(0), d.Unpolled(1))
		}
	}
}

func TestOneLostWalkLeavesNoLineUnpolled(t *testing.T) {
	const first = 18_000_000
	for _, poll := range []int{6, 24, 30, 60} {
		d, state := detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second), detect.Stream{Metric: ztePhase.metric}
		d.SetLines([]string{"off"})
		for w := range 43 * poll {
			if walk := w / poll; w%poll == 0 && walk != 35 && walk < 40 {
				d.Take(0, &state, detect.Sample{Time: time.Unix(int64(10*(first+w)), 0), Value: pickOf(walk < 30, 4, 5)})
			}
			d.Close(int64(first + w))
			if early, late := w < 41*poll && d.Unpolled(0), w >= 42*poll && !d.Unpolled(0); early || late {
				t.Fatalf("at polls of %d windows, it is unpolled in window %d: %t", poll, w, early)
			}
		}
	}
}

func TestALastCauseThatChangedInABacklogCountsOnlyIfItsLineHasNotAnsweredSince(t *testing.T) {
	const first, gasp, joined = 18_000_000, 5, 20
	for _, cameBack := range []bool{false, true} {
		d := detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second)
		d.SetLines([]string{"L"})
		d.Close(first + joined - 1)
		why, pings := &detect.Stream{Metric: huaweiWhy.metric}, &detect.Stream{Metric: "probe_success"}
		for w := range 2 * joined {
			at, answers := time.Unix(int64(10*(first+w)), 0), w < gasp || cameBack && w >= 7 && w < 10
			d.Take(0, why, detect.Sample{Time: at, Value: pickOf(w < gasp, 2, 13)})
			d.Take(0, pings, detect.Sample{Time: at, Value: pickOf(answers, 1, 0)})
			if w >= joined {
				d.Close(int64(first + w))
			}
		}
		if off := d.Cause(0) == wire.PowerLost; off == cameBack {
			t.Errorf("it came back: %t, and is off: %t", cameBack, off)
		}
	}
}

func TestARelaysWordOfAnEarlierPollIsNoChangeOfCause(t *testing.T) {
	const first = 18_000_000
	d := detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second)
	d.SetLines([]string{"L"})
	d.Close(first)
	why, pings := &detect.Stream{Metric: huaweiWhy.metric}, &detect.Stream{Metric: "probe_success"}
	d.Take(0, why, detect.Sample{Time: time.Unix(10*first, 0), Freshness: stream.ReadBack})
	for w := int64(first + 1); w < first+10; w++ {
		d.Take(0, why, detect.Sample{Time: time.Unix(10*w, 0), Value: 13})
		d.Take(0, pings, detect.Sample{Time: time.Unix(10*w, 0)})
		d.Close(w)
	}
	if d.Cause(0) == wire.PowerLost {
		t.Error("a line with dead pings is off on an old cause")
	}
}
