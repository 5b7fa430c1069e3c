package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// The release tested these names as levels, and so hands over a baseline where later builds say that the metric has worked.
func TestALinkThatIsHandedOverAsALevelHasWorked(t *testing.T) {
	for _, c := range []struct {
		metric   string
		up, down float64
	}{{"link_up_eth0", 1, 0}, {"net_ping_up", 1, 0}, {"ifOperStatus_dsl0", 1, 2}} {
		t.Run(c.metric, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, healthy := newBenchOn(t, "", nil), levels{c.metric: c.up}
				b.tell(troubleOf(l3, nil))
				b.answering(wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: c.metric, Usual: c.up, Now: c.down, Alerting: true}}})
				wantStory(t, b.feedLevels(40, healthy, levels{c.metric: c.down}), 3, `\?{0,15}A+`)
				wantStory(t, b.feedLevels(60, healthy, healthy), 3, `A?\?*\.{20,}`)
			})
		})
	}
}
