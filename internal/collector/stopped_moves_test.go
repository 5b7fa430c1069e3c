package collector

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueALineWhoseLightHasStoppedReadsHealthyAfterAMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		stopped := false
		model := func(line string, _ int64) levels {
			return pick(stopped && line == "L3", levels{"link_up": 1}, levels{"link_up": 1, "rx_power_dbm": -20})
		}
		old := newBenchOn(t, "", nil)
		old.feedModel(100, model)
		stopped = true
		wantStory(t, old.feedModel(20, model), 3, `\.*\?+`)
		old.stop()
		got := story(newBenchKeeping(t, "", old.offered(0)...).feedModel(100, model), 3)
		knownbug.Shows(t, strings.HasSuffix(got, "."), "a line whose light is unknown reads %s", got)
	})
}
