package collector

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// eachCase runs each in a bubble of its own, with a data folder.
func eachCase[C any](t *testing.T, cases map[string]C, test func(t *testing.T, data string, c C)) {
	t.Parallel()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) { test(t, data, c) })
		})
	}
}

func TestALineThatComesBackFromACommitteeThatSeesItWellIsLearntAfresh(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := loseLine(t, data, margin(20.5))
		b.answering(gauge("snr_margin_db", 5.5, 0.02))
		staged := *b.currentLineTable().assignment
		staged.Next = &wire.Duty{Epoch: 2, Cut: 1e-3, Lines: names(0, 20)}
		b.tell(troubleOf(nil, nil).Append(2, nil, nil))
		b.assign(&staged)
		b.feedLevels(40, margin(20.5), margin(5.5))
		b.tell(troubleOf(nil, nil))
		b.assign(assignment(0, names(0, 20)))
		b.feedLevels(2, margin(20.5), margin(5.5))
		b.wantLast(nil, nil)
	})
}

// The old collectors were 20 ms from every line. The first sample of L3 is low by chance, and nobody else can judge it.
func TestOneSampleThatFitsAnAnchorHoldsNoLineToAnothersDelay(t *testing.T) {
	type story struct {
		others, own float64
		want        string
	}
	eachCase(t, map[string]story{
		"a little further": {20, 23.8, `[^A]{25}\.+`},
		"all further":      {30, 30, `[^A]{25}\.+`},
		"a fault":          {20, 35, `\?+A+`},
		"a fault, further": {30, 90, `\?+A+`},
	}, func(t *testing.T, _ string, c story) {
		b := newBenchOn(t, "", rules{"rtt_ms": {Bad: detect.High, Tolerance: detect.Tolerance{Stated: true, Size: 2}}})
		b.tell(troubleOf(nil, l3))
		b.keeping(gauge("rtt_ms", 20.5, 0.1))
		b.feedLevels(1, rtt(c.others), rtt(21))
		wantStory(t, b.feedLevels(80, rtt(c.others), rtt(c.own)), 3, c.want)
	})
}

// heirOfADeadLine meets L3 while it is dead. The old collectors were 40 ms from every line.
func heirOfADeadLine(t *testing.T, data string) *bench {
	probe, delay := worked("probe_success"), gauge("rtt_ms", 40.5, 0.02)
	b := newBenchKeeping(t, data, probe, delay)
	b.tell(troubleOf(l3, nil))
	b.answering(marked(probe, anchor.Blamed), delay)
	return b
}

func TestADeadLinesStandInForADelayIsNotItsDistance(t *testing.T) {
	eachCase(t, map[string]float64{"a timeout": 5000, "all ones": 65535}, func(t *testing.T, _ string, standIn float64) {
		b := heirOfADeadLine(t, "")
		wantStory(t, b.feedLevels(40, answeringIn(90), levels{"probe_success": 0, "rtt_ms": standIn}), 3, `[?A]+A`)
		wantStory(t, b.feedLevels(60, answeringIn(90), answeringIn(90)), 3, `.{25}\.+`)
	})
}

// The collector is 50 ms further from every line. It is restarted after it has the anchors, and before its first sample of L3.
func TestARestartEarlyInAMoveLeavesNoFaultyDelayAtItsOldDistance(t *testing.T) {
	lengthy.Test(t)
	type before struct {
		windows int
		others  levels
	}
	eachCase(t, map[string]before{
		"before any sample":       {3, nil},
		"after the other lines'":  {3, rtt(90)},
		"after their comparisons": {40, rtt(90)},
	}, func(t *testing.T, data string, c before) {
		start := func() *bench {
			stored := gauge("rtt_ms", 40.5, 0.02)
			b := newBenchKeeping(t, data, stored)
			b.tell(troubleOf(l3, nil))
			b.answering(blamed(stored, 190))
			return b
		}
		b := start()
		b.feedLevels(c.windows, c.others, nil)
		b.stop()
		b = start()
		wantStory(t, b.feedLevels(40, rtt(90), rtt(280)), 3, `\?{0,6}A+`)
		wantStory(t, b.feedLevels(60, rtt(90), rtt(90)), 3, `.{5}\?*\.+`)
	})
}

const overAnHour = 370 // windows

// The first lines are as far from this collector as from their old ones, and one of them is off, so its comparison never ends.
// An hour later L0 to L4 come, and are all 50 ms further away.
func TestEachMoveIsJudgedByItsOwnLines(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		stored, first := gauge("rtt_ms", 40.5, 0.02), names(5, 64)
		b, fault := newBenchWith(t, "", assignment(0, first), nil), 190.0
		b.tell(troubleOf(nil, nil))
		b.keeping(stored)
		model := func(line string, _ int64) levels {
			switch {
			case line == "L5":
				return nil
			case line == "L3":
				return rtt(90 + fault)
			case slices.Contains(first, line):
				return rtt(40)
			}
			return rtt(90)
		}
		b.feedModel(overAnHour, model)
		b.assign(assignment(0, names(0, 64)))
		b.tell(troubleOf(l3, nil))
		b.keeping(stored)
		b.answering(blamed(stored, 190))
		wantStory(t, b.feedModel(40, model), 3, `\?{0,6}A+`)
		fault = 0
		wantStory(t, b.feedModel(60, model), 3, `.{5}\?*\.+`)
	})
}

// The later lines have not moved at all.
func TestALaterMoveSaysNothingOfADeadLinesDistance(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, far, dead := heirOfADeadLine(t, ""), answeringIn(90), levels{"probe_success": 0}
		wantStory(t, b.feedLevels(overAnHour, far, dead), 3, `[?A]+A`)
		b.assign(assignment(0, append(names(0, 4), names(20, 45)...)))
		b.store(b.everyLine()[4:], []anchor.Anchor{worked("probe_success"), gauge("rtt_ms", 40.5, 0.02)})
		wantStory(t, b.feedModel(30, delays(far, dead, answeringIn(40))), 3, `A+`)
		wantStory(t, b.feedModel(50, delays(far, far, answeringIn(40))), 3, `[.?]{25}\.+`)
	})
}

// The old collectors were 10 ms from every line, and this one is 40 ms away.
func TestAHandedOverDelayRaisesNoAlertFurtherAway(t *testing.T) {
	snr, delay := gauge("snr_margin_db", 20.5, 0.02), gauge("rtt_ms", 10.5, 0.02)
	healthy, low := levels{"snr_margin_db": 20.5, "rtt_ms": 40.5}, levels{"snr_margin_db": 8.5, "rtt_ms": 40.5}
	type story struct {
		later  bool
		signal anchor.Anchor
		faulty []uint32
		before levels
		want   string
	}
	eachCase(t, map[string]story{
		"a step after the others": {true, blamed(snr, 12), l3, low, `\?*A+`},
		"beside a fault":          {false, blamed(snr, 12), l3, low, `\?*A+`},
		"in an unexplained fault": {false, snr, l3, low, `\?*A+`},
		"of a line that is off":   {false, snr, nil, nil, `\?+`},
	}, func(t *testing.T, _ string, c story) {
		b := newBenchKeeping(t, "", delay, snr)
		if c.later {
			b.assign(assignment(0, slices.Delete(names(0, 20), 3, 4)))
			b.feedLevels(40, healthy, nil)
			b.assign(assignment(0, names(0, 20)))
		}
		b.tell(troubleOf(c.faulty, l3))
		b.answering(delay, c.signal)
		wantStory(t, b.feedLevels(40, healthy, c.before), 3, c.want)
		wantStory(t, b.feedLevels(60, healthy, healthy), 3, `.{5}\?*\.+`)
	})
}

// passesAfterAFall hands on a line whose noise is 2 dB, 40 windows after it fell.
// It returns in how many of the next 150 its old collector passes it, and its heir.
func passesAfterAFall(t *testing.T, fall float64) (old, heir int) {
	synctest.Test(t, func(t *testing.T) {
		b, fallen := newBenchOn(t, "", nil), 0.0
		passes := func(windows int) (count int) {
			for _, r := range b.feedModel(windows, func(line string, _ int64) levels {
				return margin(40 + 2*b.random.NormFloat64() - map[string]float64{"L3": fallen}[line])
			}) {
				if !slices.Contains(r.Lines, 3) && !slices.Contains(r.NoData, 3) {
					count++
				}
			}
			return count
		}
		passes(200)
		fallen = fall
		passes(40)
		offered := b.offered(3)
		old = passes(150)
		b.stop()
		b = newBenchOn(t, "", nil)
		b.tell(troubleOf(l3, nil))
		b.answering(offered...)
		heir = passes(150)
	})
	return old, heir
}

// The heir needs some windows to gather evidence of its own. The old collector learns the two smallest falls too.
func TestAnHeirLosesNoFaintFaultThatItsOldCollectorKeeps(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, fall := range []float64{6, 7, 8, 10, 13, 15} {
		if old, heir := passesAfterAFall(t, fall); heir > old+10 || fall >= 8 && old > 1 || fall >= 15 && heir > 0 {
			t.Errorf("a fall of %v dB is passed in %d windows, and by the old collector in %d", fall, heir, old)
		}
	}
}

// The old collectors' noise was 8 dB, so only the fault's size shows that a fall of 13 dB is still there.
func TestAnHeirNeverPassesABlamedFaultThatIsWithinItsAnchorsNoise(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, "", nil)
		b.tell(troubleOf(l3, l3))
		b.answering(blamed(gauge("snr_margin_db", 28.5, 8), 13))
		wantStory(t, b.feedLevels(150, margin(30.5), margin(15.5)), 3, `[^.]+`)
	})
}

// Every line is lower by the same amount, and the others see all but L3 well. So the cause is the place of the collector. One line alone may have a fault.
func TestAnUndeclaredMetricThatASuccessorMeasuresLowerOnAllLinesIsHealthy(t *testing.T) {
	type story struct {
		others, own float64
		blind       bool // the other lines have nobody to judge them either
		want        string
	}
	eachCase(t, map[string]story{
		"on all lines":      {40.5, 40.5, false, `\?+\.+`},
		"on one":            {60.5, 40.5, false, `\?+`},
		"further on one":    {40.5, 20.5, false, `\?+`},
		"it may be a storm": {40.5, 40.5, true, `\?+`},
	}, func(t *testing.T, _ string, c story) {
		b := newBenchKeeping(t, "", gauge("hop_limit", 60.5, 0.02))
		if b.tell(troubleOf(nil, l3)); c.blind {
			b.tell(troubleOf(nil, b.everyLine()))
		}
		wantStory(t, b.feedLevels(60, levels{"hop_limit": c.others}, levels{"hop_limit": c.own}), 3, c.want)
	})
}

// The others see every line well but L3, which they cannot judge.
func TestAnotherPollersUnitsRaiseNoAlert(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]int{"at once": 0, "once the line is switched on": 70}, func(t *testing.T, data string, off int) {
		start := func() *bench {
			b := newBenchKeeping(t, data, gauge("snr_margin_db", 60.5, 0.02))
			b.tell(troubleOf(nil, l3))
			return b
		}
		b := start()
		if off > 0 {
			b.feedLevels(off, margin(6.5), nil)
			b.stop()
			b = start()
		}
		wantStory(t, b.feedLevels(60, margin(6.5), margin(6.5)), 3, `\?+`)
		b.tell(troubleOf(nil, nil))
		wantStory(t, b.feedLevels(60, margin(6.5), margin(6.5)), 3, `\?+\.+`)
	})
}

// Every line fails just as the collector meets it. The others pass them for a while, and then need its vote.
func TestAStormThatOthersSeeLateIsNotTakenForOtherUnits(t *testing.T) {
	eachCase(t, map[string]bool{"running": false, "restarted": true}, func(t *testing.T, data string, restarts bool) {
		stored := gauge("snr_margin_db", 60.5, 0.02)
		b := newBenchKeeping(t, data, stored)
		b.tell(troubleOf(nil, l3))
		if b.feedLevels(15, margin(6.5), margin(6.5)); restarts {
			b.stop()
			b = newBenchKeeping(t, data, stored)
		}
		b.tell(troubleOf(nil, b.everyLine()))
		wantStory(t, b.feedLevels(40, margin(6.5), margin(6.5)), 3, `\?{0,16}A+`)
	})
}

// A fault parted the two at the old collector. At the new one they read alike.
func TestAMoveDoesNotWaitForASiblingThatPassesForAStandby(t *testing.T) {
	healthy, ends := levels{"near": 28, "far": 28}, []string{"near", "far"}
	synctest.Test(t, func(t *testing.T) {
		old := newBenchOn(t, "", nil)
		old.feedWays(30, "end", ends, healthy, healthy)
		old.feedWays(3, "end", ends, healthy, levels{"near": 28, "far": 8})
		old.feedWays(30, "end", ends, healthy, healthy)
		offered := old.offered(3)
		if old.stop(); len(offered) != 2 {
			t.Fatalf("it offers %+v", offered)
		}
		for i := range offered { // The cluster keeps no blame for a line that is well.
			offered[i].Mark(anchor.Blamed, false)
		}
		b := newBenchOn(t, "", nil)
		b.answering(offered...)
		wantStory(t, b.feedWays(30, "end", ends, healthy, healthy), 3, `\?+\.+`)
		b.stop()
		if ready, _ := b.memory.Ready(3); !ready {
			t.Error("the move would wait for the line")
		}
	})
}

func TestALinkThatIsDownIsReportedWhateverTheDoubt(t *testing.T) {
	eachCase(t, map[string][]uint32{"blind": nil, "faulty": l3}, func(t *testing.T, _ string, faulty []uint32) {
		b, up := newBenchOn(t, "", nil), levels{"dsl_snr": 20.5, "link_up": 1}
		b.cluster.judged = true
		b.tell(troubleOf(faulty, l3))
		wantStory(t, b.feedLevels(30, up, up), 3, `\?+`)
		wantStory(t, b.feedLevels(3, up, levels{"dsl_snr": 20.5, "link_up": 0}), 3, `A+`)
	})
}
