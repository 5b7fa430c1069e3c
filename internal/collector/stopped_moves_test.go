package collector

import (
	"testing"
	"testing/synctest"
)

func TestALineWhoseLightHasStoppedIsBlindAfterAMove(t *testing.T) {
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
		b := newBenchKeeping(t, "", old.offered(0)...)
		wantStory(t, b.feedModel(100, model), 3, `\?+`)
		stopped = false
		wantStory(t, b.feedModel(40, model), 3, `\?*\.+`)
	})
}
