package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestALineWhoseLightHasStoppedIsBlindAfterAMove(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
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
		start := func() *bench {
			b := newBenchKeeping(t, data, old.offered(0)...)
			b.answering(old.offered(3)...)
			return b
		}
		b := start()
		wantStory(t, b.feedModel(100, model), 3, `\?+`)
		b.stop()
		b = start()
		wantStory(t, b.feedModel(30, model), 3, `\?+`)
		stopped = false
		wantStory(t, b.feedModel(40, model), 3, `\?*\.+`)
	})
}
