package uplink

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector that wakes from a stall reads the Statuses that were on their way.
func TestStatusesThatWaitedSetNoClockBack(t *testing.T) {
	for _, links := range []int{1, 2, 3} {
		scenario(t, func(c *cluster) { c.kill(order[links:]...) }, func(t *testing.T, c *cluster) {
			time.Sleep(time.Minute)
			for _, stall := range []time.Duration{12 * time.Second, 12 * time.Second, time.Hour} {
				for _, age := range []time.Duration{stall, stall - time.Second} {
					for _, name := range order[:links] {
						old := wire.Status{NowMS: time.Now().Add(-age).UnixMilli(), Revision: 1}
						c.tell(name, wire.Frame(wire.KindStatus, old.Encode()))
					}
				}
				for range 100 {
					if behind := time.Since(c.uplink.Now()); behind > 2*time.Millisecond {
						t.Fatalf("with %d links, a stall of %v left the clock %v behind", links, stall, behind)
					}
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
}

func TestATimeThatIsSetBackIsFollowedAfterOneMoreStatus(t *testing.T) {
	scenario(t, func(c *cluster) { c.kill(order[1:]...) }, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.locked(func() { c.nodes["a"].ahead = -time.Hour })
		c.send(1)
		time.Sleep(2*wire.StatusDelay + 10*time.Millisecond)
		if off := time.Since(c.uplink.Now()) - time.Hour; off.Abs() > 2*time.Millisecond {
			t.Errorf("the clock is %v behind the cluster's", off)
		}
	})
}
