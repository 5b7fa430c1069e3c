package detect

import (
	"testing"
	"time"
)

// The window in which a link failed had some samples of each state, which moved its mean.
func TestALinkThatWasDownInVersion2HasWorked(t *testing.T) {
	for _, c := range []struct {
		metric      string
		level, down float64
		held        bool
		want        reach
	}{
		{"ifOperStatus", 1.02, 2, true, reached},
		{"link_up", 0.98, 0, true, reached},
		{"link_up", 0.98, 0, false, reached},
		{"ifOperStatus", 2, 2, false, untried},
	} {
		old := seriesV2{Age: 100, Held: c.held, LastValue: c.down}
		old.Tracks[high].Level, old.Tracks[low].Level = c.level, -c.level
		if got := old.migrate(New(Config{}, time.Second).newMetric(c.metric), Both).Reach; got != c.want {
			t.Errorf("%+v has the reach %d", c, got)
		}
	}
}
