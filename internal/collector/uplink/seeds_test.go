package uplink

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestACollectorWithoutALinkTriesNewSeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tried sync.Map
		u := New(Config{Seeds: []string{"a", "b", "c"}, Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			tried.Store(address, true)
			return nil, errors.New("gone")
		}})
		go u.Run(t.Context())
		go u.FollowSeeds(t.Context(), func() ([]string, error) { return []string{"x", "y", "z"}, nil })
		time.Sleep(6 * wire.LinkTimeout)
		for _, address := range []string{"x", "y", "z"} {
			if _, ok := tried.Load(address); !ok {
				t.Errorf("%s was never tried", address)
			}
		}
	})
}

// list has one aggregator announce a new assignment with some addresses.
func (c *cluster) list(by string, addresses ...string) {
	var revision uint64
	c.locked(func() {
		revision = c.uplink.Assignment().Revision + 1
		c.nodes[by].own = &wire.Assignment{Duty: wire.Duty{Epoch: 1, Aggregators: addresses}, WindowMS: 10_000, Revision: revision}
	})
	c.tell(by, wire.Frame(wire.KindStatus, wire.Status{NowMS: time.Now().UnixMilli(), Revision: revision}.Encode()))
}

func TestNoListOfAddressesKeepsACollectorToOneAggregator(t *testing.T) {
	for name, addresses := range map[string]string{"only itself": "a", "its other addresses": "a f g", "those before the true ones": "a f g b c d e", "busy ones before the true ones": "a h i j k b c d e"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := start(t, nil)
				c.locked(func() {
					c.resize(11)
					c.tls["f"], c.tls["g"] = c.tls["a"], c.tls["a"]
					for _, busy := range c.order[7:] {
						c.nodes[busy].starting = true
					}
				})
				c.list("a", "a")
				for range 60 {
					c.list("a", strings.Fields(addresses)...)
					time.Sleep(10 * time.Second)
				}
				if known := c.uplink.Addresses(); !slices.Contains(known, "b") || !slices.Contains(known, "e") {
					t.Errorf("the collector knows of %v", known)
				}
				c.uplink.mu.Lock()
				defer c.uplink.mu.Unlock()
				if !c.uplink.linksTwoBesides(nil) {
					t.Error("all its links lead to one aggregator")
				}
			})
		})
	}
}

func TestAnAddressIsForgottenOnceTwoAggregatorsHaveLeftItOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, nil)
		for _, step := range []struct{ by, want string }{{"a", "abcde"}, {"a", "abcde"}, {"b", "abc"}} {
			c.list(step.by, order[:3]...)
			if known := strings.Join(c.uplink.Addresses(), ""); known != step.want {
				t.Errorf("after a list from %s, the collector knows of %s", step.by, known)
			}
		}
	})
}

// A collector exits at another window's length. It would then dial the liar first, at every start.
func TestItTakesTwoAggregatorsToChangeACollectorsWindow(t *testing.T) {
	for liars, want := range map[string]int64{"a": 10_000, "a b": 20_000} {
		synctest.Test(t, func(t *testing.T) {
			c := start(t, func(c *cluster) {
				for _, name := range strings.Fields(liars) {
					c.nodes[name].own = &wire.Assignment{Duty: wire.Duty{Aggregators: order}, WindowMS: 20_000, Revision: 9}
				}
			})
			if time.Sleep(time.Minute); c.uplink.Assignment().WindowMS != want {
				t.Errorf("with the liars %s, the window is %d ms", liars, c.uplink.Assignment().WindowMS)
			}
		})
	}
}
