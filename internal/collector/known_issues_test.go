package collector

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// The line was repaired after its baselines were lost, and before the collector's first sample.
func TestKnownIssueALineThatIsRepairedWhileNobodyHasItsBaselinesStaysBlind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchFor(t, "", assignment(0, names(0, 20)), detect.Low)
		b.tell(troubleOf(l3, l3))
		b.poll(2 * warmUp)
		got := story(b.sent(), 3)
		knownbug.Shows(t, !strings.Contains(got, "."), "a healthy line reads %s", got)
	})
}

// Nothing is left of what was known of the line. Its fault is no worse than a healthy long line, and its route is the longest.
func TestKnownIssueAnotherMetricsImprovementEndsAFaultWithNoBaselines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, long := newBenchOn(t, "", nil), levels{"snr_margin_db": 8.5, "rtt_ms": 30.5}
		b.tell(troubleOf(l3, l3))
		b.feedLevels(60, long, levels{"snr_margin_db": 8.5, "rtt_ms": 60.5})
		got := story(b.feedLevels(60, long, long), 3)
		knownbug.Shows(t, strings.HasSuffix(got, ".........."), "a line that had fallen to 8 dB, and gets a shorter route, reads %s", got)
	})
}

// The other lines are as far from this collector as from the old ones, so nothing shows that the delay is not a second fault.
func TestKnownIssueAMovedLineThatAloneIsFurtherAwayAlertsAfterItsRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, "rtt_ms": 10.5}
		old.feedLevels(60, healthy, healthy)
		old.feedLevels(10, healthy, levels{"snr_margin_db": 5.5, "rtt_ms": 10.5})
		got := story(heirOf(t, old, nil).feedLevels(100, healthy, levels{"snr_margin_db": 20.5, "rtt_ms": 40.5}), 3)
		knownbug.Shows(t, strings.HasSuffix(got, "AAAAAAAAAA"), "a repaired line that is 30 ms further from its new collector reads %s", got)
	})
}

// The old collectors are gone, and nothing tells a rise from a longer way to the line. A line with no reserve is no better off.
func TestKnownIssueAFaultIsLearntIfNoReserveOfItsLineCounts(t *testing.T) {
	for name, reserve := range map[string][]wire.Baseline{"another's delay": {{Metric: "rtt_ms", Usual: 10.5, Noise: 0.02}}, "none": nil} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchKeeping(t, "", wire.Expected{Baselines: reserve})
				got := story(b.feedLevels(60, levels{"rtt_ms": 10.5}, levels{"rtt_ms": 200.5}), 3)
				knownbug.Shows(t, strings.HasSuffix(got, ".........."), "a line whose delay rose from 10 ms to 200 reads %s", got)
			})
		})
	}
}

// Its fault was too brief to be handed over. Its reserve only names the delay, and has no level of this collector's.
func TestKnownIssueALineStaysBlindAfterLostDisksIfItsCollectorsDifferOnADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, "rtt_ms": 10.5}
		b.tell(troubleOf(l3, l3))
		b.answering(wire.Expected{Earlier: true, Own: true, Failing: []string{"rtt_ms"}, Baselines: []wire.Baseline{{Metric: "snr_margin_db", Usual: 20.5, Now: 20.5, Noise: 0.02}}})
		got := story(b.feedLevels(150, healthy, healthy), 3)
		knownbug.Shows(t, !strings.Contains(got, "."), "a healthy line reads %s", got)
	})
}

// The old collectors were 20 ms from every line, and this one is 60 ms further. That is just what the fault added.
func TestKnownIssueADelayThatIsRepairedUnseenAlertsAfterAMoveOfItsOwnSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rtt, healthy := wire.Baseline{Metric: "rtt_ms", Usual: 20.5, Now: 20.5, Noise: 0.02}, levels{"rtt_ms": 80.5}
		b := newBenchKeeping(t, "", wire.Expected{Baselines: []wire.Baseline{rtt}})
		rtt.Alerting, rtt.Now = true, 80.5
		b.tell(troubleOf(l3, nil))
		b.handing(wire.Expected{Complete: true, Baselines: []wire.Baseline{rtt}})
		got := story(b.feedLevels(100, healthy, healthy), 3)
		knownbug.Shows(t, strings.HasSuffix(got, "AAAAAAAAAA"), "a line that measures like all others reads %s", got)
	})
}

// The old collectors are dead, and only they ever reached the line.
func TestKnownIssueALineThatDiesWithItsCommitteeIsOnlyBlind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", wire.Expected{Worked: []string{"probe_success"}, Baselines: []wire.Baseline{{Metric: "probe_success", Unknown: true}}})
		got := story(b.feedLevels(100, levels{"probe_success": 1}, levels{"probe_success": 0}), 3)
		knownbug.Shows(t, !strings.Contains(got, "A"), "a dead line reads %s", got)
	})
}

// The line has no reserve, and the others are too few to pass it without this collector.
func TestKnownIssueAFlooderBlindsALineThatNeedsALearnersVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newLearner(t, "", accusingL3), levels{"dsl_snr": 20.5}
		got := story(b.feedLevels(200, healthy, healthy), 3)
		knownbug.Shows(t, !strings.Contains(got, "."), "a healthy line reads %s", got)
	})
}

// The old collectors were 36, 40 and 44 ms from every line. So the hand-over has no delay, and the reserve only names it.
func TestKnownIssueADeadLineComesBackSlowerUnseenIfItsOldCollectorsDiffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", wire.Expected{Baselines: []wire.Baseline{{Metric: "rtt_ms", Unknown: true, Usual: 40.5, Now: 40.5, Noise: 4}}})
		probe := []string{"probe_success"}
		b.tell(troubleOf(l3, nil))
		b.handing(wire.Expected{Complete: true, Worked: probe, Failing: probe})
		wantStory(t, b.feedLevels(40, answeringIn(40), levels{"probe_success": 0}), 3, `[?A]+A`)
		got := story(b.feedLevels(100, answeringIn(40), answeringIn(290)), 3)
		knownbug.Shows(t, strings.HasSuffix(got, ".........."), "a line that came back 250 ms slower reads %s", got)
	})
}

// Nothing says which of the new numbers is the link that was down.
func TestKnownIssueInterfacesWithOnlyNumbersThatChangeInAMoveLoseTheirFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := func(b *bench, windows, first, status int) string {
			from := len(b.sent())
			for range windows {
				b.write("if,line=L3,ifIndex=%d ifOperStatus=%d\nif,line=L3,ifIndex=%d ifOperStatus=1\n", first, status, first+1)
				time.Sleep(window)
			}
			return story(b.sent()[from:], 3)
		}
		old := newBenchOn(t, "", nil)
		feed(old, 30, 1, 1)
		if got := feed(old, 10, 1, 2); !strings.HasSuffix(got, "AAAAA") {
			t.Fatalf("before the move it reads %s", got)
		}
		b := heirOf(t, old, nil)
		time.Sleep(5 * window)
		got := feed(b, 50, 11, 2)
		knownbug.Shows(t, !strings.HasSuffix(got, "A"), "a link that is still down reads %s", got)
	})
}
