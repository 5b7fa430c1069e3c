package collector

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestARestartDoesNotEndACheck(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		stored, healthy, low := gauge("snr_margin_db", 20.5, 0.02), levels{"snr_margin_db": 20.5}, levels{"snr_margin_db": 8.5}
		b := newBenchKeeping(t, data, stored)
		wantStory(t, b.feedLevels(28, healthy, low), 3, `\?+`)
		b.stop()
		b = newBenchKeeping(t, data, stored)
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(20, healthy, low), 3, `\?+A+`)
	})
}

func TestARandomWalkMayHaveGoneFarFromItsAnchor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, walked := newBenchKeeping(t, "", sized(gauge("phase", 0.5, 0.1), 0.1, anchor.Wander)), levels{"phase": 3.5}
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(40, walked, walked), 3, `\?+\.+`)
	})
}

// The cluster knows of its signal, but has yet to store a level for it.
func TestAnAnchorClearsNoLineThatHasGotAnotherMetric(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"rtt_ms": 10.5, "snr_margin_db": 20.5}
		b.tell(troubleOf(l3, l3))
		b.answering(gauge("rtt_ms", 10.5, 0.02), anchor.Anchor{Key: anchor.KeyOf("snr_margin_db"), Marks: anchor.Pending})
		wantStory(t, b.feedLevels(100, healthy, levels{"rtt_ms": 10.5, "snr_margin_db": 8.5}), 3, `\?+`)
	})
}

func TestAFaultThatStartsNoTrueBaselineAlertsByItsAnchor(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		metric string
		usual  float64
		cycle  []float64
	}{
		"three windows in four": {"snr_margin_db", 20.5, []float64{8.5, 8.5, 8.5, 20.5}},
		"every other window":    {"snr_margin_db", 20.5, []float64{20.5, 8.5}},
		"two windows in six":    {"snr_margin_db", 20.5, []float64{20.5, 20.5, 20.5, 20.5, 8.5, 8.5}},
		"no reading":            {"snr_margin_db", 20.5, []float64{1<<31 - 1}},
		"zero":                  {"snr_margin_db", 4.5, []float64{0}},
		"no light":              {"rx_power_dbm", -20.5, []float64{-40}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchKeeping(t, "", gauge(c.metric, float32(c.usual), 0.02))
				b.tell(troubleOf(nil, l3))
				got := story(b.feedModel(160, func(line string, window int64) levels {
					if line == "L3" {
						return levels{"probe_success": 1, c.metric: c.cycle[int(window)%len(c.cycle)]}
					}
					return levels{"probe_success": 1, c.metric: c.usual}
				}), 3)
				wantLetters(t, got, `.{20}(\.{0,5}[A?])*([^A]{0,5}A){5}[^A]{0,5}`) // Lone samples alert only once the test has seen many.
			})
		})
	}
}

func TestADeadLineAlertsIfItsAnchorSaysThatItWorked(t *testing.T) {
	for _, c := range []struct {
		stored anchor.Anchor
		down   float64
	}{
		{blamed(worked("probe_success"), 0), 0},
		{worked("ifOperStatus"), 2},
		// An early release tested these as levels.
		{blamed(gauge("link_up_eth0", 1, 0), 1), 0}, {blamed(gauge("net_ping_up", 1, 0), 1), 0}, {blamed(gauge("ifOperStatus_dsl0", 1, 0), 1), 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, healthy := newBenchOn(t, "", nil), levels{c.stored.Metric: 1}
			b.tell(troubleOf(l3, l3))
			b.answering(c.stored)
			wantStory(t, b.feedLevels(40, healthy, levels{c.stored.Metric: c.down}), 3, `\?{0,15}A+`)
			wantStory(t, b.feedLevels(60, healthy, healthy), 3, `A?\?*\.{20,}`)
		})
	}
}

// The old collectors are dead. If no line answers, this one may be the only one that cannot reach them.
func TestALineThatDiesWithItsCommitteeAlertsIfOtherLinesAnswer(t *testing.T) {
	for others, want := range map[float64]string{1: `\?{0,20}A+`, 0: `\?+`} {
		synctest.Test(t, func(t *testing.T) {
			b, up := newBenchKeeping(t, "", worked("probe_success")), levels{"probe_success": 1}
			b.tell(troubleOf(nil, b.everyLine()))
			wantStory(t, b.feedLevels(100, levels{"probe_success": others}, levels{"probe_success": 0}), 3, want)
			wantStory(t, b.feedLevels(40, up, up), 3, `.{5}\.+`)
		})
	}
}

// Nobody else is left to judge the line.
func TestASuccessorAlertsOnlyOnALinesOwnLevels(t *testing.T) {
	for metric, want := range map[string]string{"hop_limit": `\?+`, "snr_margin_db": `\?+A+`} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", gauge(metric, 60.5, 0.02))
			b.tell(troubleOf(nil, l3))
			wantStory(t, b.feedLevels(60, levels{metric: 60.5}, levels{metric: 6.5}), 3, want)
		})
	}
}

// The others may see the line well only because their poller has stopped.
func TestOnlyThoseWhoAreSentASeriesCanExcuseAWorseLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", marked(gauge("snr_margin_db", 20.5, 0.02), anchor.Stopped))
		wantStory(t, b.feedLevels(100, levels{"snr_margin_db": 20.5}, levels{"snr_margin_db": 8.5}), 3, `\?+A+`)
	})
}

// Others who see a line well excuse a series that this collector lacks, unless it is due.
func TestALineIsBlindUntilEachOfItsSeriesHasCome(t *testing.T) {
	eachCase(t, map[string]string{"snr": `\?{0,3}\.+`, "snr_margin_db": `\?+`}, func(t *testing.T, _ string, seenWell string) {
		metric := path.Base(t.Name())
		b, link := newBenchKeeping(t, "", worked("link_up"), gauge(metric, 20.5, 0.02)), levels{"link_up": 1}
		b.tell(troubleOf(nil, l3))
		reports := b.feedLevels(60, link, link)
		wantStory(t, reports, 3, `\?+`)
		b.wantReason("series_missing " + metric)
		wantStory(t, reports, 2, seenWell)
		wantStory(t, b.feedLevels(30, link, levels{"link_up": 1, metric: 8.5}), 3, `\?+A+`)
	})
}

func TestDriftExcusesNoFallOfTrafficToATenth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", sized(counter("in_octets_total", 1e5, 5e3), 4e3, anchor.Wander))
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedModel(80, func(line string, window int64) levels {
			return levels{"in_octets_total": float64(window%1000) * map[bool]float64{false: 1e6, true: 1e5}[line == "L3"]}
		}), 3, `\?+A+`)
	})
}

// The delay had fallen back before the evacuation, and the signal is repaired after it.
func TestABlamedMetricThatWasAlreadyWellHoldsNoRepairBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, "rtt_ms": 10.5}
		b.tell(troubleOf(l3, l3))
		b.answering(marked(gauge("snr_margin_db", 20.5, 0.02), anchor.Distrusted), marked(gauge("rtt_ms", 10.5, 0.02), anchor.Distrusted))
		wantStory(t, b.feedLevels(60, healthy, levels{"snr_margin_db": 8.5, "rtt_ms": 10.5}), 3, `\?+`)
		wantStory(t, b.feedLevels(60, healthy, healthy), 3, `\?{0,25}\.+`)
	})
}

// Nothing says which of the new numbers is the link that was down.
func TestInterfacesWithOnlyNumbersThatChangeInAMoveLeaveAFaultyLineBlind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := func(b *bench, windows, first, status int) []wire.Report {
			from := len(b.sent())
			for range windows {
				b.write("if,line=L3,ifIndex=%d ifOperStatus=%d\nif,line=L3,ifIndex=%d ifOperStatus=1\n", first, status, first+1)
				time.Sleep(window)
			}
			return b.sent()[from:]
		}
		old := newBenchOn(t, "", nil)
		feed(old, 30, 1, 1)
		wantStory(t, feed(old, 10, 1, 2), 3, `.?A+`)
		b := heirOf(t, old, nil)
		wantStory(t, feed(b, 50, 11, 2), 3, `\?+`)
		b.wantReason("series_missing if_ifOperStatus")
		if text := request(b.handler, http.MethodGet, "/explain", "").Body.String(); !strings.Contains(text, "start its poller, or accept the line") {
			t.Errorf("it explains:\n%s", text)
		}
	})
}

// The cluster's first word is from before the loss, and calls the line well. The series that comes first has no labels until the other does.
func TestAProbeThatDiesWithTheLossOfADiskNeverReadsHealthy(t *testing.T) {
	for _, jobs := range [][]string{{"data", "voice"}, {"voice", "data"}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", anchor.Sort([]anchor.Anchor{worked("probe_success{job=data}"), worked("probe_success{job=voice}")})...)
			for i := range 20 {
				for _, job := range jobs {
					b.write("probe_success,line=L3,job=%s value=%d\nprobe_success,line=L4,job=%[1]s value=1", job, map[string]int{"data": 1}[job])
				}
				if time.Sleep(window); i == 0 {
					slices.Reverse(jobs)
					b.tell(troubleOf(nil, l3))
				}
			}
			wantStory(t, b.sent(), 3, `\?+`)
			wantStory(t, b.sent(), 4, `\?{0,3}\.+`)
		})
	}
}
