package collector

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAnHeirCallsNoLineHealthyWithoutTheMetricOfItsFault(t *testing.T) {
	t.Parallel()
	healthy := levels{"snr_margin_db": 20.5, "link_up": 1, "rx_power_dbm": 40.5}
	for name, faulty := range map[string]levels{
		"a level": {"snr_margin_db": 2.5, "link_up": 1, "rx_power_dbm": 40.5},
		"a link":  {"snr_margin_db": 20.5, "link_up": 0, "rx_power_dbm": 40.5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				old, rest := newBenchOn(t, "", nil), levels{"rx_power_dbm": 40.5}
				old.feedLevels(60, healthy, healthy)
				wantStory(t, old.feedLevels(10, healthy, faulty), 3, `.*A`)
				wantStory(t, old.feedLevels(5, healthy, rest), 3, `.*\?`)
				b := heirOf(t, old, nil)
				wantStory(t, b.feedLevels(20, rest, levels{"rx_power_dbm": 4.5}), 3, `\?*A+`) // A second fault passes.
				wantStory(t, b.feedLevels(150, rest, rest), 3, `A?\?+`)
				wantStory(t, b.feedLevels(10, healthy, faulty), 3, `\?*A+`)
				wantStory(t, b.feedLevels(60, healthy, healthy), 3, `.*\.{10}`)
			})
		})
	}
}

// Its first metric has been repaired since the baselines were kept.
func TestAnHeirWaitsForEachMetricThatMayShowTheFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		old, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, "rtt_ms": 10.5}
		old.feedLevels(60, healthy, healthy)
		old.feedLevels(10, healthy, levels{"snr_margin_db": 5.5, "rtt_ms": 10.5})
		b, rest := successorOf(t, old), levels{"snr_margin_db": 20.5}
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.feedLevels(100, rest, rest), 3, `\?+`)
		wantStory(t, b.feedLevels(100, healthy, levels{"snr_margin_db": 20.5, "rtt_ms": 200.5}), 3, `\?*A+`)
	})
}

func TestAnHeirKeepsASlowDecay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := rules{"rx_power": {Bad: detect.Low, Tolerance: detect.Tolerance{Stated: true, Size: 0.5}}}
		old, healthy, decayed := newBenchOn(t, "", config), levels{"rx_power": -18.001}, levels{"rx_power": -18.001}
		old.feedLevels(60, healthy, healthy)
		for range 170 {
			decayed["rx_power"] -= 0.005
			old.feedLevels(1, healthy, decayed)
		}
		wantStory(t, old.feedLevels(10, healthy, decayed), 3, `A+`)
		wantStory(t, heirOf(t, old, config).feedLevels(100, healthy, decayed), 3, `\?{0,10}A+`)
	})
}

func TestAnHeirKeepsAFaultThatWasHandedOverInAGoodSpell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, healthy, bad := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5}, levels{"snr_margin_db": 12.5}
		old.feedLevels(60, healthy, healthy)
		old.feedLevels(15, healthy, bad)
		old.feedLevels(28, healthy, healthy)
		b := heirOf(t, old, nil)
		for range 4 {
			wantStory(t, b.feedLevels(20, healthy, bad), 3, `.*A{5}`)
			b.feedLevels(10, healthy, healthy)
		}
	})
}

func TestAnHeirCountsTheLossOfALineThatHasBaselinesToo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		lossy := false
		model := func(line string, window int64) levels {
			switch {
			case window%6 != 0:
				return levels{"snr_margin_db": 20.5}
			case lossy && line == "L3" && window/6%5 == 0:
				return levels{"snr_margin_db": 20.5, "probe_success": 0}
			}
			return levels{"snr_margin_db": 20.5, "probe_success": 1}
		}
		old := newBenchOn(t, "", nil)
		old.feedModel(60, model)
		lossy = true
		wantStory(t, old.feedModel(500, model), 3, `.*A`)
		wantStory(t, heirOf(t, old, nil).feedModel(500, model), 3, `\?+A.*`)
	})
}

func TestAnHeirReadsACachedCounterAsItsCommitteeDid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// count polls four times a window a counter that is refreshed at every fourth poll.
		polls := 0
		count := func(b *bench, windows int) string {
			from := len(b.sent())
			for range 4 * windows {
				polls++
				b.write("in_octets_total,line=L3 value=%d", 1_000_000_000+polls/4*1_000_000+polls/4*7919%20000)
				time.Sleep(window / 4)
			}
			return story(b.sent()[from:], 3)
		}
		old := newBenchOn(t, "", nil)
		count(old, 60)
		b := heirOf(t, old, nil)
		b.tell(troubleOf(nil, l3))
		b.feedLevels(10, nil, nil)
		b.tell(troubleOf(nil, nil))
		wantLetters(t, count(b, 100), `\?{0,3}\.+`)
		if got := b.offered(3)[0]; got.Kind != anchor.Counter || math.Abs(float64(got.Level)-1e5) > 5e3 {
			t.Errorf("a steady rate reads as %+v", got)
		}
	})
}

// The gauge crept up, so it was taken for a counter, and alerted when it stopped.
func TestStatingAKindEndsTheAlertsOfTheWrongOne(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		old, rate := newBenchOn(t, data, rules{"attainable_rate": {Kind: detect.Counter}}), levels{"attainable_rate": 80e6}
		for range 60 {
			rate["attainable_rate"] += 1e5
			old.feedLevels(1, nil, rate)
		}
		wantStory(t, old.feedLevels(20, nil, rate), 3, `.*A`)
		offered, stated := old.offered(3), rules{"attainable_rate": {Kind: detect.Gauge}}
		old.stop()
		for _, data := range []string{data, ""} {
			b := newBenchOn(t, data, stated)
			b.tell(troubleOf(l3, l3))
			b.answering(offered...)
			wantStory(t, b.feedLevels(60, nil, rate), 3, `\?+\.{30,}`)
			b.stop()
		}
	})
}

func TestIgnoringAMetricLeavesTheOthersTrusted(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, healthy, faulty := newBenchOn(t, data, nil), levels{"snr_margin_db": 20.5, "throughput": 100.5}, levels{"snr_margin_db": 8.5, "throughput": 900.5}
		b.feedLevels(60, healthy, healthy)
		b.feedLevels(10, healthy, faulty)
		b.stop()
		b = newBenchOn(t, data, rules{"throughput": {Ignore: true}})
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.feedLevels(10, healthy, faulty), 3, `A+`)
		wantStory(t, b.feedLevels(50, healthy, levels{"snr_margin_db": 20.5, "throughput": 900.5}), 3, `.*\.{10}`)
	})
}

// The line's committee was evacuated, so its anchor raises no alert.
func TestARepairIsNoAlertWhereverTheOtherLinesAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, others := newBenchOn(t, "", nil), levels{"tx_power_dbm": 1.01}
		b.tell(troubleOf(l3, l3))
		b.answering(marked(gauge("tx_power_dbm", 5.01, 0.02), anchor.Distrusted))
		wantStory(t, b.feedLevels(60, others, levels{"tx_power_dbm": -1.01}), 3, `\?+`)
		b.wantReason("outside_anchor tx_power_dbm")
		wantStory(t, b.feedLevels(100, others, levels{"tx_power_dbm": 5.01}), 3, `\?{0,40}\.+`)
	})
}

func TestAnHeirOfALineThatIsOffTakesEveryBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 30.5}
		b.tell(troubleOf(nil, l3))
		b.answering(gauge("snr_margin_db", 30.5, 0.02))
		b.feedLevels(10, healthy, nil)
		wantStory(t, b.feedLevels(60, healthy, levels{"snr_margin_db": 10.5}), 3, `\?{0,5}A+`)
	})
}

func TestARestartMakesNoFaultOfAMetricThatHasStopped(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, both, left := newBenchOn(t, data, nil), levels{"snr_margin_db": 30.5, "temperature": 40.5}, levels{"snr_margin_db": 30.5}
		b.feedLevels(30, both, both)
		b.feedLevels(30, left, left)
		b.stop()
		b = newBenchOn(t, data, nil)
		b.feedLevels(5, left, left)
		if got := b.offered(3); len(got) != 2 || got[0].Marks != 0 || got[1].Marks != anchor.Stopped {
			t.Errorf("it offers %+v", got)
		}
	})
}

// A new collector would take many polls to find these beats, and would test single polls against their mean meanwhile.
func TestAnHeirKeepsTheBeatOfACache(t *testing.T) {
	t.Parallel()
	for metric, c := range map[string]struct {
		cache       int64 // windows
		rise, fault float64
	}{"ifHCInUcastPkts": {3, 300, 0}, "ifInErrors": {12, 60, 3000}} {
		t.Run(metric, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				totals, rise := map[string]float64{}, c.rise
				model := func(line string, window int64) levels {
					if window%c.cache == 0 {
						totals[line] += math.Round(map[bool]float64{true: rise, false: c.rise}[line == "L3"] * (1 + float64(window%7)/100))
					}
					return levels{metric: 1e6 + totals[line]}
				}
				old := newBenchOn(t, "", nil)
				old.feedModel(300, model)
				rise = c.fault
				wantStory(t, old.feedModel(100, model), 3, `.*A`)
				b := heirOf(t, old, nil)
				wantStory(t, b.feedModel(100, model), 3, `\?+A+`)
				rise = c.rise
				wantStory(t, b.feedModel(200, model), 3, `.{100}\.+`)
			})
		})
	}
}
