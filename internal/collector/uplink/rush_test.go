package uplink

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func (c *cluster) dials() (all int) {
	c.locked(func() {
		for _, n := range c.nodes {
			all += n.dials
		}
	})
	return all
}

// overloaded is an aggregator that takes reports, and has no room for a handshake.
var overloaded = node{starting: true, says: []byte{wire.Queued, wire.Full}}

func (c *cluster) makeAll(like node) {
	c.locked(func() {
		for _, n := range c.nodes {
			*n = like
		}
	})
}

func TestANewCollectorOfALargeClusterWaitsAtOneSeedAfterAnother(t *testing.T) {
	for _, size := range []int{5, 20} {
		scenario(t, func(c *cluster) {
			c.resize(size)
			c.makeAll(node{starting: true, says: []byte{wire.Full}})
		}, func(t *testing.T, c *cluster) {
			c.forgetDials()
			if time.Sleep(time.Minute); c.dials() < 6 || c.dials() > 14 {
				t.Fatalf("%d dials in a minute", c.dials())
			}
			c.locked(func() { *c.nodes[c.order[size-1]] = node{} })
			if time.Sleep(20 * longestQueue); c.uplink.Assignment() == nil {
				t.Fatal("the one seed that serves was not found")
			}
		})
	}
}

func TestACollectorInAQueueDialsOnlyItsOwners(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.locked(func() {
			for _, n := range c.nodes {
				for _, conn := range n.conns {
					conn.Close()
				}
				*n = node{says: []byte{wire.Queued}, queue: 8 * time.Second}
			}
		})
		time.Sleep(time.Minute)
		if c.wantLinks("abc"); c.dials() != wire.Owners {
			t.Errorf("%d dials", c.dials())
		}
	})
}

func TestAnOverloadedClusterIsAskedLessAndLessOften(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		c.kill(c.order...)
		c.makeAll(overloaded)
		time.Sleep(time.Minute)
		c.forgetDials()
		if time.Sleep(time.Minute); c.dials() > 8*len(c.order) {
			t.Errorf("%d dials in the second minute", c.dials())
		}
		c.makeAll(node{})
		if time.Sleep(maxBackoff << mostFull); c.uplink.Linked() == 0 {
			t.Error("no link after the rush")
		}
		time.Sleep(longestQueue << mostFull)
		c.wantLinks("abc")
	})
}

// In a long partition the whole fleet waits at every aggregator. The first owner stays cut off.
func TestAggregatorsThatAreFullButIdleAreFoundSoonWhenTheyOpen(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		c.kill(c.order...)
		c.makeAll(node{starting: true, says: []byte{wire.Full}})
		c.locked(func() { *c.nodes["a"] = node{starting: true, queue: 8 * time.Second} })
		time.Sleep(5 * time.Minute)
		c.locked(func() { *c.nodes["b"] = node{} })
		if time.Sleep(longestQueue + headStart); c.uplink.Linked() == 0 {
			t.Error("no link")
		}
	})
}

func TestAggregatorsThatAreSlowEvenToRefuseAreLeftToStart(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		c.kill(c.order...)
		c.makeAll(node{starting: true, says: []byte{wire.Full}, queue: time.Second})
		c.locked(func() { *c.nodes["a"] = node{starting: true, queue: 8 * time.Second} })
		time.Sleep(time.Minute)
		c.forgetDials()
		if time.Sleep(time.Minute); c.dials() > 8+4*2 {
			t.Errorf("%d dials in the second minute", c.dials())
		}
	})
}

func TestAFullOwnerThatTakesNoReportsIsReplacedAtOnce(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.locked(func() {
			c.nodes["a"].starting, c.nodes["a"].says = true, []byte{wire.Full}
			c.nodes["a"].link.NetConn().Close()
		})
		time.Sleep(time.Second)
		c.wantLinks("bcd")
	})
}

func TestABusyOwnerOfALargeClusterIsReplacedOnlyAfterSomeRebuffs(t *testing.T) {
	scenario(t, func(c *cluster) { c.resize(20) }, func(_ *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.locked(func() {
			c.nodes["a"].link.NetConn().Close()
			*c.nodes["a"] = overloaded
		})
		time.Sleep(30 * time.Second)
		c.wantLinks("bc")
		time.Sleep(90 * time.Second)
		c.wantLinks("bcd")
		c.kill("b", "c", "d")
		time.Sleep(time.Second)
		if c.uplink.Linked() == 0 {
			t.Fatal("the last link was not replaced at once")
		}
	})
}
