package collector

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// The disk was lost, and the level fell before it had been learnt again. No collector alerts, so the cluster knows no fault.
func TestKnownIssueAFaultThatBeginsWhileALineIsRelearntIsLearntAsNormal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5}
		b.feedLevels(2, healthy, healthy)
		got := story(b.feedLevels(60, healthy, levels{"snr_margin_db": 8.5}), 3)
		knownbug.Shows(t, strings.HasSuffix(got, ".........."), "a line that fell from 20 dB to 8 reads %s", got)
	})
}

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

// The baselines are lost, and the fault's level is no worse than that of a healthy long line.
func TestKnownIssueAnotherMetricsImprovementEndsAFaultWithNoBaselines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, long := newBenchOn(t, "", nil), levels{"snr_margin_db": 8.5, "rtt_ms": 30.5}
		b.tell(troubleOf(l3, l3))
		b.feedLevels(60, long, long)
		got := story(b.feedLevels(60, long, levels{"snr_margin_db": 8.5, "rtt_ms": 20.5}), 3)
		knownbug.Shows(t, strings.HasSuffix(got, ".........."), "a line that had fallen to 8 dB, and gets a shorter route, reads %s", got)
	})
}

// The old collector needs longer than a warm-up to find the fault, so the cluster knows of none when the line moves.
func TestKnownIssueAFaultThatIsSlowerToFindThanAMoveIsLearntAsNormal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each line has an error in 8 windows, and L3 ten times as many from some window on.
		since := int64(math.MaxInt64)
		model := func(line string, window int64) levels {
			if line == "L3" && window > since {
				return levels{"crc_errors_total": float64(since/8 + (window-since)*5/4)}
			}
			return levels{"crc_errors_total": float64(window / 8)}
		}
		old := newBenchOn(t, "", nil)
		old.feedModel(400, model)
		since = old.schedule().At(old.now())
		wantStory(t, old.feedModel(150, model), 3, `\.{40,}.*A`)
		old.stop()
		got := story(newBenchOn(t, "", nil).feedModel(150, model), 3)
		knownbug.Shows(t, strings.HasSuffix(got, ".........."), "at its new collector, a line with ten times its errors reads %s", got)
	})
}
