package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// callBack has some owners take reports again, in that order.
func (c *cluster) callBack(names ...string) {
	for _, name := range names {
		c.locked(func() { c.nodes[name].away = false })
		c.tell(name, wire.Frame(wire.KindReopen, nil))
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(2 * wire.StatusDelay)
}

func TestLinksThatReopenTogetherCarryOneReportAndOneCopy(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.kill("d", "e")
		c.keepAway(10 * time.Second)
		window := c.uplink.Assignment().Schedule().LastClosed(time.Now())
		c.send(window)
		c.callBack("c", "b", "a")
		c.wantLinks("abc")
		c.wantWindows("a", window)
		c.wantWindows("b")
		c.wantWindows("c")
		c.locked(func() {
			if got := c.nodes["b"].copies; !slices.Equal(got, []int64{window}) || len(c.nodes["c"].copies) > 0 {
				t.Errorf("the second owner has copies of %v, and the third of %v", got, c.nodes["c"].copies)
			}
		})
	})
}

func TestAParkedConnectionOutlastsItsAggregatorsSilenceWhileItsMachineAnswers(t *testing.T) {
	for _, c := range []struct {
		answers, kept bool
		silence       time.Duration
	}{{true, true, 20 * time.Second}, {true, false, longestSilence + wire.LinkTimeout}, {false, false, wire.LinkTimeout + time.Second}} {
		scenario(t, nil, func(t *testing.T, cluster *cluster) {
			time.Sleep(time.Minute)
			cluster.kill("d", "e")
			cluster.acknowledges.Store(c.answers)
			cluster.keepAway(5 * time.Second)
			cluster.locked(func() {
				for _, n := range cluster.nodes {
					n.frozen, n.starting = true, true
				}
			})
			time.Sleep(c.silence)
			cluster.uplink.mu.Lock()
			defer cluster.uplink.mu.Unlock()
			if kept := cluster.uplink.ownersParked(); kept != c.kept {
				t.Errorf("%+v: kept is %t", c, kept)
			}
		})
	}
}

// The search for a second aggregator once sent a whole fleet to the first seed, just as that began to lead.
func TestAnOutageSendsNoFleetToOneSeed(t *testing.T) {
	prepare := func(c *cluster) {
		c.resize(20)
		c.senders = 30_000
	}
	sought := map[string]bool{}
	for range 8 { // Collectors, each with its own luck.
		scenario(t, prepare, func(t *testing.T, c *cluster) {
			time.Sleep(3 * time.Minute)
			c.wantLinks("abc")
			c.kill(c.order[wire.Owners:]...)
			seeking := func() (address string, begun bool) {
				c.uplink.mu.Lock()
				defer c.uplink.mu.Unlock()
				s := &c.uplink.search
				if s.route != nil {
					address = s.route.address
				}
				return address, !s.began.IsZero()
			}
			c.keepAway(70 * time.Second)
			if _, begun := seeking(); begun {
				t.Error("a collector searches, though three aggregators keep its connections")
			}
			c.kill("b", "c")
			c.callBack("a")
			address := ""
			for began := time.Now(); address == "" && time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
				address, _ = seeking()
			}
			sought[address] = true
		})
	}
	if len(sought) < 2 || sought[""] {
		t.Errorf("eight collectors began their searches at %v", sought)
	}
}

func TestACollectorThatIsCalledBackHangsUpOnTheOthers(t *testing.T) {
	scenario(t, func(c *cluster) { c.senders = 3000 }, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.locked(func() { c.nodes["d"].frozen, c.nodes["e"].frozen = true, true })
		c.keepAway(5 * time.Second)
		waiting := func() (dials int) {
			c.uplink.mu.Lock()
			defer c.uplink.mu.Unlock()
			for _, r := range c.uplink.routes[wire.Owners:] {
				if r.hangUp != nil {
					dials++
				}
			}
			return dials
		}
		before := waiting()
		if c.callBack("a"); before == 0 || waiting() > 0 {
			t.Errorf("%d dials waited in the outage, and %d still do", before, waiting())
		}
	})
}

func TestNoWordOnOtherAggregatorsStrandsACollector(t *testing.T) {
	var all wire.OthersOut
	for _, name := range order {
		all = all.With(name)
	}
	for name, c := range map[string]struct {
		repeated bool
		from, to time.Duration
	}{"that its owners repeat": {true, believedFor - 10*time.Second, 2 * believedFor}, "from owners that then hang": {false, 0, wire.LinkTimeout}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, nil, func(t *testing.T, cluster *cluster) {
				time.Sleep(time.Minute)
				cluster.acknowledges.Store(true)
				cluster.kill("d", "e")
				cluster.keepAway(2 * time.Second)
				for _, owner := range order[:wire.Owners] {
					cluster.tell(owner, wire.Frame(wire.KindOthersOut, all))
				}
				cluster.locked(func() { cluster.nodes["d"].down = false })
				began := time.Now()
				for cluster.uplink.Linked() == 0 && time.Since(began) <= c.to {
					if c.repeated {
						cluster.keepAway(time.Second)
					} else {
						time.Sleep(time.Second)
					}
				}
				if took := time.Since(began); took < c.from || took > c.to {
					t.Errorf("the next aggregator was found after %v, want %v to %v", took, c.from, c.to)
				}
			})
		})
	}
}
