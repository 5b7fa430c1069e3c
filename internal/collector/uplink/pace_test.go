package uplink

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// reportAtTheClose waits for the next window to close, reports on it, and returns its number.
func (c *cluster) reportAtTheClose() int64 {
	schedule := c.uplink.Assignment().Schedule()
	window := schedule.At(time.Now())
	time.Sleep(time.Until(schedule.Close(window)))
	c.send(window)
	synctest.Wait()
	return window
}

func (c *cluster) forgetDials() {
	c.locked(func() {
		for _, n := range c.nodes {
			n.dials, n.hinted = 0, nil
		}
	})
}

func TestALostOwnerIsReplacedAfterTheLull(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		window := c.reportAtTheClose()
		c.kill("a", "b")
		time.Sleep(3*time.Second - time.Millisecond)
		c.wantLinks("c")
		time.Sleep(time.Second + 2*time.Millisecond)
		c.wantLinks("cde")
		c.wantWindows("e", window)
	})
}

func TestTheLastLinkIsReplacedAtOnce(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		window := c.reportAtTheClose()
		c.forgetDials()
		c.kill("a", "b", "c")
		synctest.Wait()
		c.wantWindows("d", window)
		time.Sleep(wire.LinkTimeout)
		c.locked(func() {
			if d, e := c.nodes["d"].hinted, c.nodes["e"].hinted; !slices.Equal(d, []bool{false}) || !slices.Equal(e, []bool{true}) {
				t.Errorf("the hints of d were %v and of e %v: want one first link, then one spare", d, e)
			}
		})
	})
}

func TestCutLinksCostOneHandshakeEach(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.forgetDials()
		c.locked(func() {
			for _, n := range c.nodes {
				for _, conn := range n.conns {
					conn.Close()
				}
			}
		})
		time.Sleep(time.Second)
		c.wantLinks("abc")
		c.locked(func() {
			for name, want := range map[string]int{"a": 1, "b": 1, "c": 1, "d": 0, "e": 0} {
				if dials := c.nodes[name].dials; dials != want {
					t.Errorf("%s was dialled %d times", name, dials)
				}
			}
		})
	})
}

func TestAfterAnOutageOfALargeClusterReportsAreInTimeAndAtOneOwner(t *testing.T) {
	for outage := time.Second / 2; outage < 3*time.Minute; outage += 7 * time.Second {
		scenario(t, func(c *cluster) { c.resize(20) }, func(_ *testing.T, c *cluster) {
			c.kill(c.order...)
			c.send(1)
			time.Sleep(outage)
			c.locked(func() {
				for _, n := range c.nodes {
					n.down = false
				}
			})
			time.Sleep(wire.LinkTimeout - time.Second + time.Millisecond)
			c.wantWindows("a", 1)
			time.Sleep(wire.Cutoff)
			c.wantLinks("abc")
		})
	}
}

func TestABusyAggregatorIsAskedOftenOnlyForAFirstLink(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		dialsOfA := func() (dials int) {
			time.Sleep(time.Minute)
			c.forgetDials()
			time.Sleep(time.Minute)
			c.locked(func() { dials = c.nodes["a"].dials })
			return dials
		}
		c.kill("a")
		c.locked(func() { *c.nodes["a"] = node{starting: true} })
		if dials := dialsOfA(); dials < 6 || dials > 14 {
			t.Errorf("%d dials in a minute for a spare link", dials)
		}
		c.kill("b", "c", "d", "e")
		if dials := dialsOfA(); dials < 30 {
			t.Errorf("%d dials in a minute for a first link", dials)
		}
	})
}

// The two that are up have no leader, and keep the collector waiting in their queues.
func TestAfterAnOutageTheFirstLinkGoesToTheFirstOwner(t *testing.T) {
	for outage := 20 * time.Second; outage < 40*time.Second; outage += 3 * time.Second {
		scenario(t, nil, func(t *testing.T, c *cluster) {
			c.locked(func() { c.nodes["d"].frozen, c.nodes["e"].frozen = true, true })
			c.kill("a", "b", "c")
			time.Sleep(outage)
			c.forgetDials()
			c.locked(func() { c.nodes["a"].down = false })
			time.Sleep(wire.LinkTimeout)
			c.locked(func() {
				if hinted := c.nodes["a"].hinted; !slices.Equal(hinted, []bool{false}) {
					t.Errorf("after %v, the hints of a were %v: want one first link", outage, hinted)
				}
			})
		})
	}
}
