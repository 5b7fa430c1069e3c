package uplink

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestTheFirstSeedIsTriedFirstAndNoneIsLost(t *testing.T) {
	for _, first := range []string{"a", "b", "c", "d", "e", "gone"} {
		u := New(Config{Seeds: order, First: first})
		if len(u.routes) != len(order) || first != "gone" && u.routes[0].address != first {
			t.Errorf("with %s first, %s leads %d routes", first, u.routes[0].address, len(u.routes))
		}
	}
}

func TestInALargeFleetSpareLinksWaitUntilAllCouldHaveAFirst(t *testing.T) {
	const senders = 15_000
	scenario(t, func(c *cluster) { c.senders = senders }, func(t *testing.T, c *cluster) {
		c.locked(func() {
			// The seed that gave the assignment was any one.
			if spares := c.nodes["b"].dials + c.nodes["c"].dials; c.nodes["a"].dials != 1 || spares > 1 {
				t.Errorf("at first, %d dials of the first owner and %d of the others", c.nodes["a"].dials, spares)
			}
		})
		if time.Sleep(wire.Owners * senders * handshakeTime); c.uplink.Linked() != wire.Owners {
			t.Errorf("%d links in the end", c.uplink.Linked())
		}
	})
}
