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
	for frozen, within := range map[int]time.Duration{3: wire.LinkTimeout, 4: wire.LinkTimeout + overdue + headStart} {
		scenario(t, nil, func(_ *testing.T, c *cluster) {
			c.reportAtTheClose()
			time.Sleep(wire.LinkTimeout)
			c.locked(func() {
				for _, name := range order[:frozen] {
					c.nodes[name].frozen = true
				}
			})
			window := c.reportAtTheClose()
			time.Sleep(within + time.Millisecond)
			c.wantWindows(order[frozen], window-1, window)
		})
	}
}
