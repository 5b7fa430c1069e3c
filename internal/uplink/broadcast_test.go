package uplink

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/wire"
)

func TestOwnersTakeTurnsToAcknowledge(t *testing.T) {
	for _, old := range []bool{false, true} {
		scenario(t, func(c *cluster) { c.nodes["c"].old = old }, func(t *testing.T, c *cluster) {
			c.reportAtTheClose()
			time.Sleep(wire.LinkTimeout)
			c.locked(func() { c.nodes["a"].statuses, c.nodes["b"].statuses, c.nodes["c"].statuses = 0, 0, 0 })
			for range 30 {
				c.reportAtTheClose()
			}
			time.Sleep(wire.LinkTimeout)
			c.locked(func() {
				want := map[bool][3]int{false: {10, 10, 10}, true: {15, 15, 30}}[old]
				for i, name := range order[:3] {
					if n := c.nodes[name]; n.statuses != want[i] || len(n.windows) != 31 {
						t.Errorf("%s took %d reports and sent %d statuses, want 31 and %d", name, len(n.windows), n.statuses, want[i])
					}
				}
			})
		})
	}
}

func TestAReportGetsPastOwnersThatHaveAllGoneSilent(t *testing.T) {
	for _, size := range []struct {
		aggregators, frozen int
		within              time.Duration
	}{{5, 3, wire.LinkTimeout}, {20, 3, wire.LinkTimeout}, {5, 4, 7 * time.Second}, {20, 4, 7 * time.Second}} {
		scenario(t, func(c *cluster) { c.resize(size.aggregators) }, func(_ *testing.T, c *cluster) {
			c.reportAtTheClose()
			time.Sleep(wire.LinkTimeout)
			c.locked(func() {
				for _, name := range order[:size.frozen] {
					c.nodes[name].frozen = true
				}
			})
			window := c.reportAtTheClose()
			time.Sleep(size.within + time.Millisecond)
			c.wantWindows(order[size.frozen], window-1, window)
		})
	}
}
