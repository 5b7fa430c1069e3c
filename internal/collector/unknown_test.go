package collector

import (
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// meetFaulty starts a collector while L3 is 15 under its healthy level, and the cluster knows it.
func meetFaulty(t *testing.T, data string, bad detect.Direction) *bench {
	b := newBenchFor(t, data, assignment(0, names(0, 20)), bad)
	b.tell(troubleOf(l3, l3))
	b.cluster.judged = true
	b.neverPasses(warmUp/window, -15)
	b.wantLast(nil, l3)
	return b
}

// meetShelved is meetFaulty for a collector that had found the fault itself, before it ignored the metric.
func meetShelved(t *testing.T, data string) {
	b := newBenchFor(t, data, assignment(0, names(0, 20)), detect.Both)
	b.tell(troubleOf(l3, l3))
	b.cluster.judged = true
	b.neverPasses(warmUp/window, -15)
	b.wantLast(l3, nil)
}

// neverPasses polls with L3 shifted, and checks that no report calls it healthy.
func (b *bench) neverPasses(windows time.Duration, shift float64) {
	b.t.Helper()
	from := len(b.sent())
	b.shift = map[string]float64{"L3": shift}
	b.poll(windows * window)
	for i, r := range b.sent()[from:] {
		if !slices.Contains(r.NoData, 3) && !slices.Contains(r.Lines, 3) {
			b.t.Fatalf("report %d calls L3 healthy: %+v", i, r)
		}
	}
}

func eachDirection(t *testing.T, test func(*testing.T, detect.Direction)) {
	for _, bad := range []detect.Direction{detect.Low, detect.Both} {
		t.Run(string(bad), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, bad) }) })
	}
}

// Nobody has its healthy level. A full repair to this level, and a partial repair of a line that was once better, give the same samples.
func TestLimitALineWithNoAnchorStaysBlindAfterItsRepairUntilItIsAccepted(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	eachDirection(t, func(t *testing.T, bad detect.Direction) {
		b := meetFaulty(t, "", bad)
		from := len(b.sent())
		b.neverPasses(3*detect.WarmUp, 0)
		wantStory(t, b.sent()[from:], 3, `\?+`)
		b.wantReason("no_anchor dsl_snr")
		b.assign(acceptingL3())
		b.poll(2 * warmUp)
		b.wantLast(nil, nil)
		b.neverPasses(3, -15)
		b.wantLast(l3, nil)
	})
}

func TestADoubtOutlastsAnyOtherChange(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	eachDirection(t, func(t *testing.T, bad detect.Direction) {
		b := meetFaulty(t, "", bad)
		if b.neverPasses(40, -28); bad == detect.Low { // A worse fault alerts, if it cannot be a repair.
			b.wantLast(l3, nil)
		}
		b.neverPasses(40, -15)
		b.wantLast(nil, l3)
		for range 3 {
			b.neverPasses(3, 0) // It flaps.
			b.neverPasses(40, -15)
		}
		b.polled = names(4, 20) // It is switched off.
		b.poll(warmUp)
		b.polled = names(0, 20)
		b.neverPasses(40, -15)
		b.wantLast(nil, l3)
	})
}

func TestOnlyASightingOfHealthByOthersEndsADoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, "", detect.Low)
		for _, faults := range []wire.ActiveFaults{
			troubleOf(l3, nil), troubleOf(nil, l3), nil, wire.ActiveFaults(nil).Append(2, nil, nil), {1, 200},
		} {
			b.tell(faults)
			b.neverPasses(3, -15)
		}
		b.tell(troubleOf(nil, nil))
		b.poll(2 * window)
		b.wantLast(nil, nil)
	})
}

func TestTheClusterCannotRaiseADoubtAboutAKnownLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, leave := range map[string]func(disk){
		"as it was saved": func(disk) {},
		"as an older release leaves the folder": func(d disk) {
			must.Do(d.write(doubtsFile, []byte(`{"version":1}`)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				a := assignment(0, names(0, 20))
				b := newBench(t, data, a)
				b.poll(warmUp)
				b.stop()
				leave(disk(data))
				b = newBench(t, data, a)
				b.tell(troubleOf(l3, l3))
				b.poll(warmUp)
				b.wantLast(nil, nil)
			})
		})
	}
}

// Without its doubts, a collector cannot know that it has seen the line well. What the cluster keeps must show that.
func TestAKnownLineIsWellAgainWithoutTheDoubts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 20)))
		b.poll(warmUp)
		kept := b.offered(3)
		b.stop()
		must.Do(os.Remove(disk(data).path(doubtsFile)))
		b = newBench(t, data, assignment(0, names(0, 20)))
		b.tell(troubleOf(l3, l3))
		b.answering(kept...)
		b.poll(40 * window)
		wantStory(t, b.sent(), 3, `\?+\.+`)
	})
}

func TestARestartKeepsADoubtAndAWarmUp(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, windows := range map[string]time.Duration{"in doubt": 60, "warming up": 10} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, data, assignment(0, names(0, 20)))
				b.tell(troubleOf(l3, l3))
				b.neverPasses(windows, -15)
				b.stop()
				meetFaulty(t, data, detect.Both)
			})
		})
	}
}

func TestARunThatIgnoresAFaultsMetricKeepsItsBaseline(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchFor(t, data, assignment(0, names(0, 20)), detect.Low)
		b.poll(warmUp)
		b.shift = map[string]float64{"L3": -15}
		b.poll(5 * window)
		b.wantLast(l3, nil)
		b.stop()
		newBenchFor(t, data, assignment(0, names(0, 20)), unheard).stop()
		meetShelved(t, data)
	})
}

func TestOnlyALaterAcceptanceEndsADoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coming := wire.Duty{Epoch: 1, Cut: 1e-3, Lines: names(0, 20), Accepted: []wire.Acceptance{{Serial: 5, Lines: []string{"L3"}}}}
		spare := assignment(0, nil)
		spare.Epoch, spare.Next = 0, &coming
		b := newBench(t, "", spare)
		b.polled = coming.Lines
		b.tell(troubleOf(l3, l3))
		b.neverPasses(warmUp/window, -15)
		b.assign(&wire.Assignment{Duty: coming, WindowMS: spare.WindowMS})
		b.neverPasses(10, -15)

		again := &wire.Assignment{Duty: coming, WindowMS: spare.WindowMS}
		again.Accepted = []wire.Acceptance{{Serial: 6, Lines: []string{"L3"}}}
		b.assign(again)
		b.poll(window)
		b.wantLast(nil, nil)
	})
}

// The aggregators are down while the collector learns its lines, and L3 fails meanwhile.
func TestOldNewsEndsNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, "", nil)
		last := b.schedule().LastClosed(b.now())
		b.mu.Lock()
		b.faults = func() (wire.ActiveFaults, int64) { return troubleOf(nil, nil), last }
		b.mu.Unlock()
		b.cluster.judged = true
		b.shift = map[string]float64{"L3": -15}
		b.poll(warmUp)
		b.tell(troubleOf(l3, nil))
		b.neverPasses(10, -15)
	})
}

func TestAMetricThatCanNeverWarmUpIsNotWaitedFor(t *testing.T) {
	for metric, value := range (levels{"ifSpeed": 1<<32 - 1, "attainable_snr": 0}) {
		synctest.Test(t, func(t *testing.T) {
			b, all := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, metric: value}
			b.feedLevels(detect.WarmUp+3, all, all)
			b.mu.Lock()
			defer b.mu.Unlock()
			if ready, _ := b.memory.Ready(3); !ready {
				t.Errorf("a line whose %s is %v is still learning", metric, value)
			}
		})
	}
}

// Its link gives verdicts at once, and another collector may have seen its signal fall.
func TestALearnerPassesNoLineBeforeItKnowsItsPast(t *testing.T) {
	for name, c := range map[string]struct {
		silent bool
		want   string
	}{"no answer": {true, "asking "}, "no anchor": {false, "no_anchor snr_margin_db"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, healthy := newBenchWith(t, "", assignment(0, nil), nil), levels{"link_up": 1, "snr_margin_db": 20.5}
				if b.cluster.judged = true; c.silent {
					b.ask = func(wire.Anchors) {}
				}
				b.assign(assignment(0, names(0, 20)))
				b.tell(troubleOf(nil, l3))
				wantStory(t, b.feedLevels(60, healthy, healthy), 3, `\?+`)
				b.wantReason(c.want)
				wantStory(t, b.feedLevels(3, healthy, levels{"link_up": 0, "snr_margin_db": 20.5}), 3, `AAA`)
			})
		})
	}
}

// The line is no worse than a healthy long one, and its route is the longest.
func TestAnotherMetricsImprovementEndsNoFaultWithNoAnchors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, long := newBenchOn(t, "", nil), levels{"snr_margin_db": 8.5, "rtt_ms": 30.5}
		b.tell(troubleOf(l3, l3))
		b.feedLevels(60, long, levels{"snr_margin_db": 8.5, "rtt_ms": 60.5})
		wantStory(t, b.feedLevels(100, long, long), 3, `\?+`)
	})
}

func TestALevelThatWasLearntWithNoAnchorIsOfferedOnlyIfItsLineHadNoFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, "", detect.Low)
		if got := b.offered(3); len(got) != 1 || got[0].Marks != anchor.Pending {
			t.Errorf("of a faulty line it offers %+v", got)
		}
		b = newBench(t, "", assignment(0, names(0, 20)))
		b.cluster.judged = true
		b.poll(warmUp)
		if got := b.offered(3); len(got) != 1 || got[0].Marks != anchor.Unchecked {
			t.Errorf("of any other it offers %+v", got)
		}
	})
}

// In a new cluster, that is every collector that starts after most of its committee. An acceptance would only start all of them afresh.
func TestALatecomerAsksForNoAcceptanceOfLinesThatTheOthersSeeWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchWith(t, "", assignment(0, nil), nil), levels{"link_up": 1, "snr_margin_db": 20.5}
		reasons := func() [wire.MaxBlindReasons]wire.BlindReason {
			b.mu.Lock()
			defer b.mu.Unlock()
			return b.about.Blind
		}
		b.cluster.judged = true
		b.assign(assignment(0, names(0, 20)))
		b.tell(troubleOf(nil, l3))
		b.feedLevels(5, healthy, healthy)
		if got := reasons(); got[0] != (wire.BlindReason{Lines: 19, Why: wire.Learning}) || got[1].Lines != 1 || !strings.Contains(got[1].Why, "accept the line") {
			t.Errorf("only L3 is blind to the others, and the reasons are %v", got)
		}
		b.feedLevels(2*detect.WarmUp, healthy, healthy)
		b.wantLast(nil, l3)
	})
}
