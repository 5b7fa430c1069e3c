package uplink

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestABusyClusterIsTriedAFewAggregatorsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tried sync.Map
		count := func() (n int) {
			for range tried.Range {
				n++
			}
			return n
		}
		go New(Config{Seeds: strings.Split("abcdefghijklmnopqrst", ""), Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			tried.Store(address, true)
			return nil, errors.New("busy")
		}}).Run(t.Context())
		if time.Sleep(wire.LinkTimeout - time.Millisecond); count() != 1+spares {
			t.Fatalf("%d tried at first", count())
		}
		if time.Sleep(20 * wire.LinkTimeout); count() != 20 {
			t.Fatalf("only %d tried in the end", count())
		}
	})
}

func TestAReportHasItsCopyThoughFourOfTheFirstFiveAreDown(t *testing.T) {
	scenario(t, func(c *cluster) { c.resize(9) }, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.kill("a", "b", "d", "e", "f")
		time.Sleep(time.Minute)
		c.wantLinks("cg")
		c.locked(func() { c.nodes["a"].down, c.nodes["b"].down = false, false })
		time.Sleep(time.Minute)
		c.wantLinks("abc")
	})
}

// They take connections and answer none, which is no sign of a rush.
func TestAReportHasItsCopyThoughFourOfTheFirstFiveArePaused(t *testing.T) {
	scenario(t, func(c *cluster) { c.resize(9) }, func(_ *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.locked(func() {
			for _, name := range []string{"a", "b", "d", "e"} {
				c.nodes[name].frozen = true
			}
		})
		time.Sleep(2 * time.Minute)
		c.wantLinks("cf")
		c.kill("f")
		time.Sleep(time.Minute)
		c.wantLinks("cg")
	})
}

// Two owners are silent. The third's last word is no sign that the links which are left work.
func TestACollectorThatIsSentAwayStillLooksPastItsSilentOwners(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		schedule := c.uplink.Assignment().Schedule()
		window := schedule.At(time.Now())
		time.Sleep(time.Until(schedule.Close(window)))
		c.locked(func() { c.nodes["a"].frozen, c.nodes["c"].frozen = true, true })
		c.send(window)
		time.Sleep(overdue / 2)
		c.tell("b", wire.Frame(wire.KindRefusal, wire.Refuse(0, http.StatusServiceUnavailable, "cut off").Encode()))
		c.locked(func() { c.nodes["b"].frozen = true }) // It keeps new handshakes waiting.
		time.Sleep(overdue/2 + 100*time.Millisecond)
		c.locked(func() {
			if got := c.nodes["d"].windows; !slices.Contains(got, window) || c.nodes["d"].hinted[len(c.nodes["d"].hinted)-1] {
				c.t.Errorf("the next aggregator has %v, on links that were spare: %v", got, c.nodes["d"].hinted)
			}
		})
	})
}

func TestALargeFleetSeldomDialsFarAggregatorsWhileItsOwnersKeepItsConnections(t *testing.T) {
	prepare := func(c *cluster) {
		c.resize(20)
		c.senders = 3000
	}
	scenario(t, prepare, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		c.wantLinks("abc")
		far := func() (dials int) {
			c.locked(func() {
				for _, name := range c.order[wire.Owners+spares:] {
					dials += c.nodes[name].dials
				}
			})
			return dials
		}
		c.kill(c.order[wire.Owners:]...)
		c.keepAway(time.Second) // Until the last owner has spoken, any may be tried.
		before := far()
		if c.keepAway(time.Minute); far() > before+3 {
			t.Errorf("far aggregators were dialled %d times in a minute", far()-before)
		}
		c.locked(func() { c.nodes["g"].down = false })
		c.keepAway(2*time.Minute + time.Second)
		c.locked(func() {
			if c.nodes["g"].statuses == 0 {
				t.Error("the one aggregator that takes reports was not found")
			}
		})
	})
}

// keepAway has all owners refuse reports for so many whole seconds, and keep their connections.
func (c *cluster) keepAway(d time.Duration) {
	for range d / time.Second {
		for _, name := range c.order[:wire.Owners] {
			c.locked(func() { c.nodes[name].away = true })
			c.tell(name, wire.Frame(wire.KindRefusal, wire.Refuse(0, http.StatusServiceUnavailable, "cut off").Encode()))
		}
		time.Sleep(time.Second)
	}
}

func TestALargeFleetSoonFindsAClusterThatReturnsWithoutItsOwners(t *testing.T) {
	prepare := func(c *cluster) {
		c.resize(20)
		c.senders = 3000
	}
	var slowest time.Duration
	for range 8 { // Collectors, each with its own luck.
		scenario(t, prepare, func(t *testing.T, c *cluster) {
			time.Sleep(time.Minute)
			c.wantLinks("abc")
			c.kill(c.order[wire.Owners:]...)
			c.keepAway(5 * time.Second)
			next, returned := c.nodes[c.order[wire.Owners]], time.Now()
			c.locked(func() { next.down = false })
			for found := false; !found; c.locked(func() { found = next.statuses > 0 }) {
				if c.keepAway(time.Second); time.Since(returned) > 30*time.Second {
					t.Fatal("the next aggregator was not found")
				}
			}
			slowest = max(slowest, time.Since(returned))
		})
	}
	if slowest > 3*time.Second {
		t.Errorf("the next aggregator was found up to %v after the outage", slowest)
	}
}
