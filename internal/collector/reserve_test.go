package collector

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// newBenchBy starts a collector that has lost its disk, and had measured one metric of each line.
func newBenchBy(t *testing.T, data string, reserve wire.Baseline) *bench {
	return newBenchKeeping(t, data, wire.Expected{Own: true, Baselines: []wire.Baseline{reserve}})
}

// newBenchKeeping starts a collector whose cluster has one reserve for every line.
func newBenchKeeping(t *testing.T, data string, reserve wire.Expected) *bench {
	b := newBenchWith(t, data, keepingReserves(), nil)
	b.tell(troubleOf(nil, nil))
	b.keeping(reserve)
	return b
}

func keepingReserves() *wire.Assignment {
	a := assignment(0, names(0, 20))
	a.Reserves = true
	return a
}

func (b *bench) keeping(reserve wire.Expected) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ask = func(question wire.Handover) {
		if answer := question.Reply(); question.Reserve {
			for _, position := range question.Asked {
				answer.Answers[position] = reserve
			}
			go b.onHandover(*answer)
		} else if question.Accusations != nil {
			answer.Accusations = &wire.Accusations{Heard: everyLine, Final: question.Window - 3}
			go b.onHandover(*answer)
		}
	}
}

func TestARestartDoesNotEndAComparisonWithAReserve(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		reserve, healthy, low := wire.Baseline{Metric: "snr_margin_db", Usual: 20.5, Noise: 0.02}, levels{"snr_margin_db": 20.5}, levels{"snr_margin_db": 8.5}
		b := newBenchBy(t, data, reserve)
		wantStory(t, b.feedLevels(28, healthy, low), 3, `\?+`)
		b.stop()
		b = newBenchBy(t, data, reserve)
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(20, healthy, low), 3, `\?+A+`)
	})
}

func TestARandomWalkMayHaveGoneFarFromItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, walked := newBenchBy(t, "", wire.Baseline{Metric: "phase", Usual: 0.5, Noise: 0.1, Wander: 0.1}), levels{"phase": 3.5}
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(40, walked, walked), 3, `\?+\.+`)
	})
}

func TestAReserveClearsNoLineThatHasGotAnotherMetric(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"rtt_ms": 10.5, "snr_margin_db": 20.5}
		b.tell(troubleOf(l3, l3))
		b.answering(wire.Expected{Complete: true, Earlier: true, Baselines: []wire.Baseline{{Metric: "rtt_ms", Usual: 10.5, Now: 10.5, Noise: 0.02}}})
		wantStory(t, b.feedLevels(100, healthy, levels{"rtt_ms": 10.5, "snr_margin_db": 8.5}), 3, `\?+`)
	})
}

func TestAFaultThatStartsNoTrueBaselineAlertsByItsReserve(t *testing.T) {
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
				b := newBenchBy(t, "", wire.Baseline{Metric: c.metric, Usual: c.usual, Noise: 0.02, Reading: "gauge"})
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

func TestADeadLineAlertsIfItsReserveSaysThatItWorked(t *testing.T) {
	for _, c := range []struct {
		metric string
		down   float64
		own    bool
		want   string
	}{
		{"probe_success", 0, true, `.{20}A+`},
		{"ifOperStatus", 2, false, `.{20}A+`},
		{"probe_success", 0, false, `\?+`}, // Only this collector may be unable to reach it.
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", wire.Expected{Own: c.own, Worked: []string{c.metric}, Baselines: []wire.Baseline{{Metric: c.metric, Unknown: true}}})
			wantStory(t, b.feedLevels(40, levels{c.metric: 1}, levels{c.metric: c.down}), 3, c.want)
		})
	}
}

// Nobody else is left to judge the lines.
func TestASuccessorHoldsOnlyALinesOwnLevelsToItsReserve(t *testing.T) {
	for name, c := range map[string]struct {
		metric      string
		others, odd float64
		want        string
	}{
		"a longer way to all lines": {"hop_limit", 40.5, 40.5, `[^A]{25}\.+`},
		"a longer way to one":       {"hop_limit", 60.5, 40.5, `[^A]{25}\.+`},
		"another poller's units":    {"snr_margin_db", 6.5, 6.5, `[^A]{25}\.+`},
		"a fault":                   {"snr_margin_db", 60.5, 6.5, `\?+A+`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchKeeping(t, "", wire.Expected{Baselines: []wire.Baseline{{Metric: c.metric, Usual: 60.5, Noise: 0.02}}})
				b.tell(troubleOf(nil, l3))
				wantStory(t, b.feedLevels(60, levels{c.metric: c.others}, levels{c.metric: c.odd}), 3, c.want)
			})
		})
	}
}

// The others may see the line well only because they have no poller yet.
func TestOnlyARenewedReserveExcusesAWorseLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reserve, healthy, low := []wire.Baseline{{Metric: "snr_margin_db", Usual: 20.5, Noise: 0.02}}, levels{"snr_margin_db": 20.5}, levels{"snr_margin_db": 8.5}
		b := newBenchKeeping(t, "", wire.Expected{Own: true, Baselines: reserve})
		wantStory(t, b.feedLevels(200, healthy, low), 3, `\?+`)
		b.mu.Lock()
		reserve[0].Usual = 8.5
		b.mu.Unlock()
		wantStory(t, b.feedLevels(60, healthy, low), 3, `\?{0,40}\.+`)
	})
}

func TestDriftExcusesNoFallOfTrafficToATenth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchBy(t, "", wire.Baseline{Metric: "in_octets_total", Usual: 1e5, Noise: 5e3, Wander: 4e3, Reading: "counter"})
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
		b.answering(wire.Expected{Blamed: []wire.Baseline{{Metric: "snr_margin_db", Usual: 20.5, Now: 8.5}, {Metric: "rtt_ms", Usual: 10.5, Now: 90.5}}})
		wantStory(t, b.feedLevels(60, healthy, levels{"snr_margin_db": 8.5, "rtt_ms": 10.5}), 3, `\?+`)
		wantStory(t, b.feedLevels(60, healthy, healthy), 3, `\?{0,25}\.+`)
	})
}

// The old collectors were 10 ms from every line, and this one is 40 ms away.
func TestAHandedOverDelayRaisesNoAlertFurtherAway(t *testing.T) {
	snr, rtt := wire.Baseline{Metric: "snr_margin_db", Usual: 20.5, Now: 20.5, Noise: 0.02}, wire.Baseline{Metric: "rtt_ms", Usual: 10.5, Now: 10.5, Noise: 0.02}
	fallen, spare := snr, rtt
	fallen.Alerting, fallen.Now, spare.Spare = true, 8.5, true
	healthy, low := levels{"snr_margin_db": 20.5, "rtt_ms": 40.5}, levels{"snr_margin_db": 8.5, "rtt_ms": 40.5}
	for name, c := range map[string]struct {
		expected wire.Expected
		faulty   []uint32
		before   levels
		want     string
	}{
		"a step after the others": {wire.Expected{Baselines: []wire.Baseline{spare, fallen}}, l3, low, `\?*A+`},
		"beside a fault":          {wire.Expected{Baselines: []wire.Baseline{spare, fallen}}, l3, low, `\?*A+`},
		"in a fault's reserve":    {wire.Expected{Baselines: []wire.Baseline{rtt, snr}, Earlier: true}, l3, low, `\?*A+`},
		"of a line that is off":   {wire.Expected{Baselines: []wire.Baseline{rtt, snr}}, nil, nil, `\?+`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchKeeping(t, "", wire.Expected{Baselines: []wire.Baseline{rtt, snr}})
				if name == "a step after the others" {
					all := b.currentLineTable().assignment
					others := *all
					others.Lines = slices.Delete(names(0, 20), 3, 4)
					b.assign(&others)
					b.feedLevels(40, healthy, nil)
					b.assign(all)
				}
				b.tell(troubleOf(c.faulty, l3))
				c.expected.Complete = true
				b.handing(c.expected)
				wantStory(t, b.feedLevels(40, healthy, c.before), 3, c.want)
				wantStory(t, b.feedLevels(60, healthy, healthy), 3, `.{5}\?*\.+`)
			})
		})
	}
}
