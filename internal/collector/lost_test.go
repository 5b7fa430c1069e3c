package collector

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The committee was evacuated, and the collector is restarted before its levels are warm.
func TestTheEndOfALossEndsNoFaultInALevelWhoseBaselineIsLost(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, dead := range []bool{false, true} {
		for own, want := range map[float64]string{8.5: `A{0,9}\?+`, 20.5: pick(dead, `.{90}\.+`, `.{30}\.+`)} {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				start := func() *bench {
					b := newBenchOn(t, data, nil)
					b.tell(troubleOf(l3, l3))
					b.answering(marked(gauge("snr_margin_db", 20.5, 0.02), anchor.Distrusted), marked(gauge("percent_packet_loss", 0, 0), anchor.Distrusted|anchor.Worked))
					return b
				}
				b, healthy := start(), levels{"snr_margin_db": 8.5, "percent_packet_loss": 0}
				if dead {
					wantStory(t, b.feedLevels(12, healthy, levels{"percent_packet_loss": 100}), 3, `\?+`)
				} else {
					wantStory(t, b.feedLevels(12, healthy, levels{"snr_margin_db": own, "percent_packet_loss": 80}), 3, `\?*A+`)
					b.stop()
					b = start()
				}
				wantStory(t, b.feedLevels(120, healthy, levels{"snr_margin_db": own, "percent_packet_loss": 0}), 3, want)
				wantStory(t, b.feedLevels(60, healthy, levels{"snr_margin_db": 20.5, "percent_packet_loss": 0}), 3, `.*\.{10}`)
			})
		}
	}
}

// Nobody else can judge the lines that come, and each has fallen by 12 dB.
func TestNewLinesThatAreAllFaultyDoNotOutvoteTheirAnchors(t *testing.T) {
	for name, c := range map[string]struct {
		metric string
		coming []uint32
	}{
		"one line":                   {"snr_margin_db", l3},
		"a port's lines":             {"snr_margin_db", []uint32{3, 4, 5, 6, 7, 8}},
		"the only lines of its kind": {"rx_power_dbm", []uint32{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchOn(t, "", nil)
				all, coming := b.currentLineTable().assignment, names(3, 3+len(c.coming))
				others := *all
				others.Lines = slices.Delete(names(0, 20), 3, 3+len(coming))
				b.assign(&others)
				model := func(line string, _ int64) levels {
					if slices.Contains(coming, line) {
						return levels{c.metric: 8.5}
					}
					return levels{"snr_margin_db": 20.5}
				}
				b.feedModel(40, model)
				b.store(c.coming, []anchor.Anchor{gauge(c.metric, 20.5, 0.02)})
				b.assign(all)
				b.tell(troubleOf(nil, c.coming))
				reports := b.feedModel(60, model)
				wantStory(t, reports, 3, `.{25}A+`)
				if i := slices.IndexFunc(reports, func(r wire.Report) bool { return !slices.Contains(slices.Concat(r.Lines, r.NoData), 3) }); i >= 0 {
					t.Errorf("report %d calls it healthy", i)
				}
			})
		})
	}
}

// The line's fault begins in the collector's warm-up, and is smaller than the allowance for distance. The others find it.
func TestAnHeirThatSeesNoFaultAsksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, slower := newBenchKeeping(t, "", gauge("rtt_ms", 10.5, 0.02)), levels{"rtt_ms": 40.5}
		b.feedLevels(10, slower, slower)
		b.tell(troubleOf(l3, nil))
		b.feedLevels(3, slower, slower)
		b.answering(blamed(gauge("rtt_ms", 10.5, 0.02), 30))
		wantStory(t, b.feedLevels(80, slower, slower), 3, `.{12}A+`)
		wantStory(t, b.feedLevels(60, slower, levels{"rtt_ms": 10.5}), 3, `.{8}\.+`)
	})
}

func evacuated(anchors ...anchor.Anchor) []anchor.Anchor {
	for i := range anchors {
		anchors[i].Marks |= anchor.Distrusted
	}
	return anchors
}

// traffic returns a model in which each line counts 1,000 packets a window, and L3 some share of that.
func traffic(metric string, share *float64) func(string, int64) levels {
	totals := map[string]float64{}
	return func(line string, window int64) levels {
		if step := float64(970 + window*37%61); line == "L3" {
			totals[line] += math.Round(*share * step)
		} else {
			totals[line] += step
		}
		return levels{metric: 1e6 + totals[line], "probe_success": 1}
	}
}

func TestAnEvacuatedLineRecoversFromAFaultThatHasNoLevel(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, fault := range map[string]func(window int64) levels{
		"partial loss": func(window int64) levels { return levels{"probe_success": float64(min(1, window%5%3))} },
		"zero":         func(int64) levels { return levels{"snr_margin_db": 0} },
		"no reading":   func(int64) levels { return levels{"snr_margin_db": 65535} },
		"no traffic":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, share, faulty := newBenchOn(t, "", nil), 1.0, true
				if fault == nil {
					share = 0
				}
				counting := traffic("ifHCInOctets", &share)
				model := func(line string, window int64) levels {
					all := counting(line, window)
					if all["snr_margin_db"] = 20.5; line == "L3" && faulty && fault != nil {
						maps.Copy(all, fault(window))
					}
					return all
				}
				b.tell(troubleOf(l3, l3))
				b.answering(evacuated(worked("probe_success"), gauge("snr_margin_db", 20.5, 0.02), counter("ifHCInOctets", 100, 2))...)
				wantStory(t, b.feedModel(150, model), 3, `[?A]+`)
				share, faulty = 1, false
				wantStory(t, b.feedModel(100, model), 3, `.{80}\.+`)
			})
		})
	}
}

// The line is as bad as some healthy ones, and nobody knows which metric its fault is in.
func TestALaterOutageEndsNoFaultWhoseBaselinesAreLost(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		up, down := levels{"snr_margin_db": 8.5, "probe_success": 1}, levels{"snr_margin_db": 8.5, "probe_success": 0}
		for _, windows := range []int{60, 1} {
			b := newBenchOn(t, data, nil)
			b.tell(troubleOf(l3, l3))
			b.feedLevels(windows, up, up)
			wantStory(t, b.feedLevels(20, up, down), 3, `\?*A+`)
			wantStory(t, b.feedLevels(100, up, up), 3, `A*\?+`)
			b.stop()
		}
	})
}

// 0.3.0 did not say whether a baseline is a counter's, and nor does this name.
func TestACountersFaultIsHandedOverWithoutItsUnits(t *testing.T) {
	for _, share := range []float64{0, 0.1} {
		synctest.Test(t, func(t *testing.T) {
			b, rate := newBenchOn(t, "", nil), 1000/window.Seconds()
			b.tell(troubleOf(l3, nil))
			stored := blamed(counter("ifHCInUcastPkts", float32(rate), float32(rate/50)), float32((1-share)*rate))
			stored.Kind = anchor.Unstated
			b.answering(stored, worked("probe_success"))
			model := traffic("ifHCInUcastPkts", &share)
			b.feedModel(5, func(string, int64) levels { return nil })
			wantStory(t, b.feedModel(100, model), 3, `\?{0,31}A+`)
			share = 1
			wantStory(t, b.feedModel(60, model), 3, `.{10}\.+`)
		})
	}
}

// The old collectors are dead.
func TestASuccessorHoldsCountersAndSignalsToTheirAnchors(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0, 0.1} {
		for _, metric := range []string{"ifHCInOctets", "ifHCInUcastPkts", "dsl_snr"} {
			t.Run(fmt.Sprint(metric, share), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					stored, model := counter(metric, 100, 2), traffic(metric, &share)
					if metric == "dsl_snr" {
						stored = gauge(metric, 20.5, 0.02)
						model = func(line string, _ int64) levels {
							return levels{metric: 20.5 * map[bool]float64{false: 1, true: share}[line == "L3"]}
						}
					}
					b := newBenchKeeping(t, "", stored)
					b.tell(troubleOf(nil, l3))
					wantStory(t, b.feedModel(80, model), 3, `.{40}A+`)
				})
			})
		}
	}
}

func TestTheEndOfErrorsThatVariedIsARepair(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, total, mean := newBenchOn(t, "", nil), 100.0, 500.0
		model := func(line string, _ int64) levels {
			if line != "L3" {
				return levels{"ifInErrors": 100, "snr_margin_db": 20.5}
			}
			total += math.Round(mean * b.random.ExpFloat64())
			return levels{"ifInErrors": total, "snr_margin_db": 20.5}
		}
		b.tell(troubleOf(l3, l3))
		b.answering(evacuated(counter("ifInErrors", 0, 0), gauge("snr_margin_db", 20.5, 0.02))...)
		wantStory(t, b.feedModel(400, model), 3, `[?A]+`)
		mean = 0
		wantStory(t, b.feedModel(100, model), 3, `.{60}\.+`)
	})
}

// The old collectors are dead, and their probes of L3 took a third as long, or came a third as often.
func TestASuccessorHoldsNoProbersCounterToItsAnchor(t *testing.T) {
	t.Parallel()
	for _, metric := range []string{"ping_time_us_total", "smokeping_response_duration_seconds_sum", "ping_packets_transmitted_total"} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", counter(metric, 100, 2))
			b.tell(troubleOf(nil, l3))
			wantStory(t, b.feedModel(80, traffic(metric, new(3.0))), 3, `[^A]+`)
		})
	}
}

// The line has drifted a little during its fault.
func TestARepairNearAnAlertingAnchorCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.2}
		b.tell(troubleOf(l3, l3))
		b.answering(blamed(gauge("snr_margin_db", 20.5, 0.0001), 12))
		wantStory(t, b.feedLevels(42, healthy, healthy), 3, `\?{30,38}\.+`)
	})
}

// The line's committee was evacuated. It is repaired while the collector is down.
func TestARestartHidesNoFirstSignOfLife(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	healthy := levels{"probe_success": 1, "snr_margin_db": 20.5}
	for name, fault := range map[string]levels{
		"dead":       {"probe_success": 0},
		"zero":       {"probe_success": 1, "snr_margin_db": 0},
		"no reading": {"probe_success": 1, "snr_margin_db": 65535},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				start := func() *bench {
					b := newBenchOn(t, data, nil)
					b.tell(troubleOf(l3, l3))
					b.answering(evacuated(worked("probe_success"), gauge("snr_margin_db", 20.5, 0.02))...)
					return b
				}
				b := start()
				wantStory(t, b.feedLevels(40, healthy, fault), 3, `\?+`)
				b.stop()
				wantStory(t, start().feedLevels(100, healthy, healthy), 3, `\?{0,80}\.+`)
			})
		})
	}
}
