package uplink

import (
	"testing"
	"time"
)

func (c *cluster) dials() (all int) {
	c.locked(func() {
		for _, n := range c.nodes {
			all += n.dials
		}
	})
	return all
}

func TestANewCollectorOfALargeClusterWaitsAtOneSeedAfterAnother(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.resize(20)
		for _, n := range c.nodes {
			n.starting = true
		}
	}, func(t *testing.T, c *cluster) {
		c.forgetDials()
		if time.Sleep(time.Minute); c.dials() < 6 || c.dials() > 14 {
			t.Fatalf("%d dials in a minute", c.dials())
		}
		c.locked(func() { c.nodes["t"].starting = false })
		if time.Sleep(20 * longestQueue); c.uplink.Assignment() == nil {
			t.Fatal("the one seed that serves was not found")
		}
	})
}

func TestABusyOwnerOfALargeClusterIsReplacedOnlyAfterSomeRebuffs(t *testing.T) {
	scenario(t, func(c *cluster) { c.resize(20) }, func(_ *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.kill("a")
		c.locked(func() { *c.nodes["a"] = node{starting: true} })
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
