package uplink

import (
	"testing"
	"testing/synctest"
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

// Each Status that is asked for is held up for as long as the one before.
func TestEqualStallsSetNoClockBack(t *testing.T) {
	for _, stall := range []time.Duration{1600 * time.Millisecond, 3 * time.Second} {
		scenario(t, func(c *cluster) { c.kill(order[1:]...) }, func(t *testing.T, c *cluster) {
			time.Sleep(time.Minute)
			c.locked(func() { c.nodes["a"].transit = stall })
			for range 600 {
				if behind := time.Since(c.uplink.Now()); behind > 2*time.Millisecond {
					t.Fatalf("stalls of %v left the clock %v behind", stall, behind)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

// The collector reads one link's Status after a long stall, and another's after a short one.
func TestStatusesFromOneStallDoNotConfirmEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c clock
		c.follow(0, 0, time.Now())
		asked := time.Now()
		for _, stall := range []time.Duration{12 * time.Second, wire.StatusDelay / 2} {
			if time.Sleep(stall); c.follow(-11*time.Second, -11*time.Second, asked) {
				t.Fatal("the clock was set back")
			}
		}
	})
}
