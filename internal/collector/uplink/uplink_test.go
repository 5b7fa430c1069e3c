package uplink

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func scenario(t *testing.T, prepare func(*cluster), play func(*testing.T, *cluster)) {
	// The compressor makes channels on first use, which must not belong to one bubble.
	if _, err := wire.EncodeAssignment(&wire.Assignment{}); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) { play(t, start(t, prepare)) })
}

func TestReportsGoToTheFirstOfThreeLinks(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		time.Sleep(time.Hour) // Pings keep idle links open.
		c.wantLinks("abc")
		c.send(7)
		c.uplink.SendTo(1, wire.Report{Window: 8})
		synctest.Wait()
		c.wantWindows("a", 7)
		c.wantWindows("b", 8)
		c.wantWindows("c")
		c.wantWindows("d")
		c.locked(func() {
			if c.fetches != 1 || c.nodes["a"].dials != 1 {
				c.t.Errorf("%d fetches and %d dials of a, want one of each", c.fetches, c.nodes["a"].dials)
			}
		})
	})
}

func TestFailoverResendsAndReturns(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.locked(func() { c.decided = 5 })
		c.send(5, 7, 6)
		time.Sleep(2 * time.Second)
		c.kill("b")
		synctest.Wait()
		c.wantLinks("acd")
		c.wantWindows("d", 7, 6)

		time.Sleep(time.Minute)
		c.locked(func() {
			if dials := c.nodes["b"].dials; dials < 30 || dials > 65 {
				c.t.Errorf("%d dials in a minute, want one every 1 to 2 s", dials)
			}
			*c.nodes["b"] = node{}
		})
		time.Sleep(maxBackoff + time.Millisecond)
		c.wantLinks("abc")
		c.wantWindows("b", 7, 6)
	})
}

func TestAStuckLinkDelaysNoOtherAndIsReplaced(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.locked(func() { c.nodes["a"].frozen = true })
		c.send(1, 2, 3)
		c.tell("b", wire.WindowFrame(wire.KindRequest, 2))
		c.wantWindows("b", 2)
		time.Sleep(overdue)
		c.locked(func() { slices.Sort(c.nodes["b"].windows); slices.Sort(c.nodes["c"].windows) })
		c.wantWindows("b", 1, 2, 3)
		c.wantWindows("c", 1, 2, 3)
		time.Sleep(wire.LinkTimeout - overdue)
		c.wantLinks("bcd")
		c.wantWindows("d", 3, 2)
	})
}

func TestStartsPastAggregatorsThatNeverAnswer(t *testing.T) {
	freeze := func(c *cluster) { c.nodes["a"].frozen, c.nodes["c"].frozen = true, true }
	scenario(t, freeze, func(_ *testing.T, c *cluster) { c.wantLinks("bde") })
}

func TestAnOutageKeepsReportsWhileTheClusterCanNeedThem(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.kill(order...)
		synctest.Wait()
		c.wantLinks("")
		var kept []int64
		for w := range int64(8860) {
			c.send(w + 1)
			kept = append(kept, w+1)
		}
		c.locked(func() { c.nodes["e"].down = false })
		time.Sleep(maxBackoff + time.Millisecond)
		c.wantWindows("e", 8860, 8859)
		for w := range int64(8860) {
			c.tell("e", wire.WindowFrame(wire.KindPull, w+1))
		}
		c.wantWindows("e", append([]int64{8860, 8859}, kept...)...)
	})
}

func TestReportsBeyondTheHorizonHaveABudget(t *testing.T) {
	u, schedule, frame := New(Config{}), wire.Schedule{Window: 10 * time.Second}, make([]byte, agedBytes/10-pendingBytes)
	for window := range int64(200) {
		u.pending = append(u.pending, &pending{window: window, frame: frame})
		u.trim(schedule, window)
	}
	if len(u.pending) != 100 || u.pending[0].window != 100 {
		t.Errorf("it keeps %d, from %d", len(u.pending), u.pending[0].window)
	}
}

func TestOnlyRetryableRefusalsAreRetried(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		c.locked(func() { c.nodes["a"].refuse, c.nodes["b"].refuse = http.StatusTooEarly, http.StatusConflict })
		c.send(4)
		c.tell("b", wire.WindowFrame(wire.KindRequest, 4))
		time.Sleep(time.Minute)
		c.wantWindows("a", 4)
		c.wantWindows("b")
		if got := c.uplink.Refused(); got != 1 {
			t.Errorf("Refused() = %d, want 1", got)
		}
	})
}

func TestFollowsRevisions(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		setFor := func(revision uint64, d time.Duration) {
			c.locked(func() { c.revision = revision })
			time.Sleep(d)
		}
		setFor(5, time.Minute)
		setFor(4, wire.PingInterval) // Replicas that lag.
		setFor(5, time.Minute)
		setFor(2, time.Minute) // A restored backup.
		c.locked(func() {
			if want := []uint64{1, 5, 2}; !slices.Equal(c.seen, want) || c.fetches != 3 {
				t.Errorf("saw revisions %v in %d fetches, want %v in 3", c.seen, c.fetches, want)
			}
		})
	})
}

func TestTimeComesFromMostAggregators(t *testing.T) {
	setAll := func(c *cluster, ahead time.Duration) {
		for _, n := range c.nodes {
			n.ahead = ahead
		}
	}
	scenario(t, func(c *cluster) { setAll(c, time.Hour) }, func(t *testing.T, c *cluster) {
		want := func(ahead time.Duration) {
			t.Helper()
			time.Sleep(time.Minute)
			if behind := time.Now().Add(ahead).Sub(c.uplink.Now()); behind < 0 || behind > time.Millisecond {
				t.Fatalf("the clock is %v behind the cluster's", behind)
			}
		}
		want(time.Hour)
		c.locked(func() { c.nodes["a"].ahead = 5 * time.Hour })
		want(time.Hour)
		c.kill("c", "d", "e")
		want(time.Hour)
		c.locked(func() { setAll(c, -time.Hour) })
		want(-time.Hour)
	})
}

func TestACollectorThatWakesInAnOutageKnowsTheTime(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		c.kill(order...)
		time.Sleep(time.Minute)
		c.slept.Store(int64(time.Hour))
		for _, down := range []bool{true, false} {
			c.locked(func() { c.nodes["a"].down, c.nodes["a"].ahead = down, time.Hour })
			time.Sleep(time.Minute)
			if behind := time.Hour - time.Until(c.uplink.Now()); behind.Abs() > time.Millisecond {
				t.Errorf("its clock is %v behind; the cluster is down: %v", behind, down)
			}
		}
	})
}

func TestEqualAssignmentsAreShared(t *testing.T) {
	body, err := wire.EncodeAssignment(&wire.Assignment{WindowMS: 1})
	if err != nil {
		t.Fatal(err)
	}
	first, _ := assignments.decode(body)
	if second, _ := assignments.decode(body); first == nil || first != second {
		t.Errorf("got %p and %p, want one assignment", first, second)
	}
}

// Its answers get no Status, so they must not stand in for its pings.
func TestASilentCollectorThatIsAskedQuestionsStillHearsOfAChange(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		ask := func() {
			for _, name := range order[:wire.Owners] {
				c.tell(name, wire.Why{ID: 1, Window: 1, Line: "line-0"}.Frame())
			}
		}
		ask()
		c.locked(func() { c.revision++ })
		for range 2 {
			time.Sleep(10 * time.Second)
			ask()
		}
		if got := c.uplink.Assignment().Revision; got != 2 {
			t.Errorf("after 20 s, the collector has revision %d", got)
		}
	})
}
