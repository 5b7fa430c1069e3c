package uplink

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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

// The list of addresses is unsigned, and the seeds are tried again only when there is no link at all.
func TestKnownIssueAStolenAggregatorKeepsACollectorToItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, nil)
		go c.uplink.FollowSeeds(t.Context(), func() ([]string, error) { return order, nil })
		c.locked(func() { c.order, c.revision = order[:1], 2 })
		c.tell("a", wire.Frame(wire.KindStatus, wire.Status{NowMS: time.Now().UnixMilli(), Revision: 2}.Encode()))
		time.Sleep(10 * time.Minute)
		known := c.uplink.Addresses()
		knownbug.Shows(t, len(known) == 1, "after one aggregator listed only itself, the collector knows of %v", known)
	})
}
