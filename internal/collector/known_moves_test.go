package collector

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// The new collector is further from every line. L3's delay has more than doubled besides.
func TestADelayThatDoublesJustBeforeAMoveIsNotLearnt(t *testing.T) {
	t.Parallel()
	for others, own := range map[float64]float64{30.5: 65.5, 27.5: 60.5, 40.5: 88.5} {
		wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", others, own), `[^.]+`)
	}
}

// The old collectors are dead, and the new one is 10 ms further from the other lines. Either it is 30 ms further from L3,
// which `distance` allows, or 10 ms and L3 has a fault of 20 that nobody measured. Anchors, news and samples are the same for ever.
// Lines at such distances are usual after every move, and must be healthy. So the faulty one is too, until `distance` says less.
func TestLimitASmallRiseInDelayJustBeforeAMoveIsLearnt(t *testing.T) {
	type world struct{ further, fault float64 }
	eachCase(t, map[string]world{"healthy": {further: 30}, "faulty": {further: 10, fault: 20}}, func(t *testing.T, _ string, w world) {
		b := newBenchKeeping(t, "", gauge("rtt_ms", 20.5, 0.1))
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(80, rtt(30), rtt(20+w.further+w.fault)), 3, `\?{0,40}\.+`)
	})
}

// The old collectors are dead. Either L3 has died with them, or it works and a filter keeps its new collectors' probes from it alone.
// Anchors, news and samples are the same for ever. A dead line that has worked is a clear fault, and must alert. So the other does too.
func TestLimitASuccessorBlamesALineThatItCannotReach(t *testing.T) {
	type world struct{ works, reachable float64 }
	eachCase(t, map[string]world{"dead": {0, 1}, "filtered": {1, 0}}, func(t *testing.T, _ string, w world) {
		b := newBenchKeeping(t, "", worked("probe_success"))
		b.tell(troubleOf(nil, b.everyLine()))
		wantStory(t, b.feedLevels(40, levels{"probe_success": 1}, levels{"probe_success": w.works * w.reachable}), 3, `\?{0,20}A+`)
	})
}

// The old collectors were 40 ms from the line, and are dead. No other line has an anchor, so none shows how far this collector is from them.
// Either it is 60 ms further away, or the line has a fault of 60 ms. Anchors, news and samples are the same for ever, so any verdict is wrong in one world.
func TestLimitADistantSuccessorLeavesAHealthyLineBlind(t *testing.T) {
	type world struct{ further, fault float64 }
	eachCase(t, map[string]world{"healthy": {further: 60}, "faulty": {fault: 60}}, func(t *testing.T, _ string, w world) {
		b := newBenchOn(t, "", nil)
		b.tell(troubleOf(nil, l3))
		b.answering(gauge("rtt_ms", 40.5, 0.02))
		wantStory(t, b.feedLevels(100, rtt(100), rtt(40+w.further+w.fault)), 3, `\?+`)
	})
}

// The committee was evacuated. Loss needs no baseline, so a collector that has found it can find its end too.
func TestTheEndOfALossIsSeenAfterAnEvacuation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, "percent_packet_loss": 0}
		b.tell(troubleOf(l3, l3))
		b.answering(marked(gauge("snr_margin_db", 20.5, 0.02), anchor.Distrusted), marked(gauge("percent_packet_loss", 0, 0), anchor.Distrusted|anchor.Worked))
		wantStory(t, b.feedLevels(12, healthy, levels{"snr_margin_db": 20.5, "percent_packet_loss": 80}), 3, `\?*A+`)
		wantStory(t, b.feedLevels(120, healthy, healthy), 3, `.{30}\.+`)
	})
}

func TestAFaultThatBeginsUnderAMistakenConfigIsNotLearnt(t *testing.T) {
	eachCase(t, map[string]string{
		"tolerated": "metrics: {snr_margin_db: {tolerance: 15}}",
		"ignored":   "metrics: {snr_margin_db: {ignore: true}}",
	}, func(t *testing.T, _, mistake string) {
		b := newBenchOn(t, "", nil)
		b.feedLevels(40, margin(20.5), margin(20.5))
		b.keeping(b.offered(3)...)
		b.takeMetricConfig(mistake)
		b.feedLevels(80, margin(20.5), margin(8.5))
		b.takeMetricConfig("")
		wantStory(t, b.feedLevels(80, margin(20.5), margin(8.5)), 3, `.?A+`)
	})
}

// The cluster has ended the fault, since the line read well while its metric was ignored.
func TestAnIgnoredFaultThatMovesAlertsAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const mistake = "metrics: {snr_margin_db: {ignore: true}}"
		healthy, faulty := levels{"link_up": 1, "snr_margin_db": 20.5}, levels{"link_up": 1, "snr_margin_db": 8.5}
		old := newBenchOn(t, "", nil)
		old.feedLevels(40, healthy, healthy)
		wantStory(t, old.feedLevels(10, healthy, faulty), 3, `.{0,2}A+`)
		stored := old.offered(0)
		old.keeping(stored...)
		old.answering(old.offered(3)...)
		old.takeMetricConfig(mistake)
		wantStory(t, old.feedLevels(40, healthy, faulty), 3, `\.+`)
		offered := old.offered(3)
		old.stop()
		b := newBenchKeeping(t, "", slices.DeleteFunc(stored, func(a anchor.Anchor) bool {
			return !slices.ContainsFunc(offered, func(o anchor.Anchor) bool { return o.Key == a.Key })
		})...)
		b.takeMetricConfig(mistake)
		wantStory(t, b.feedLevels(40, healthy, faulty), 3, `\??\.+`)
		b.takeMetricConfig("")
		b.tell(troubleOf(nil, l3))
		reports := b.feedLevels(80, healthy, faulty)
		wantStory(t, reports, 3, `\?{0,8}A+`)
		wantStory(t, reports, 2, `\.+`)
	})
}

// The other members pass the line, as they would if they had learnt the fault. Its anchor still has the healthy level.
func TestOnlyARenewedAnchorExcusesAWorseLevel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", gauge("snr_margin_db", 20.5, 0.02))
		wantStory(t, b.feedLevels(200, margin(20.5), margin(8.5)), 3, `\?+`)
		b.answering(gauge("snr_margin_db", 8.5, 0.02))
		wantStory(t, b.feedLevels(60, margin(20.5), margin(8.5)), 3, `\?{0,10}\.+`)
	})
}
