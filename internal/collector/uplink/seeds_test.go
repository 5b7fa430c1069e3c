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
