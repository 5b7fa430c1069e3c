package aggregator

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

type countedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c countedConn) Close() error {
	c.open.Add(-1)
	return nil
}

// The peer drops all requests until it wakes, and TCP repeats each every second.
func TestAPeerIsReachedSoonAfterItWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 500 {
			asleep, trip, refuses := time.Duration(random.IntN(5))*time.Duration(random.Int64N(1e9)), time.Duration(random.Int64N(4e8)), random.IntN(5) == 0
			var open, dials atomic.Int32
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			conn, err := connectEagerly(ctx, func(ctx context.Context) (net.Conn, error) {
				dials.Add(1)
				dropped := max(0, asleep-time.Since(began)+time.Second-1).Truncate(time.Second)
				if err := clock.Sleep(ctx, dropped+trip); err != nil {
					return nil, err
				} else if refuses {
					return nil, syscall.ECONNREFUSED
				}
				open.Add(1)
				return countedConn{open: &open}, nil
			})
			cancel()
			took, latest := time.Since(began), (asleep+time.Second-1).Truncate(time.Second)+trip
			if trip < askAgain && !refuses {
				latest = min(latest, asleep+askAgain+trip)
			}
			if err == nil {
				conn.Close()
			}
			switch {
			case took > min(latest, dialTimeout), latest < dialTimeout && (refuses != errors.Is(err, syscall.ECONNREFUSED) || refuses != (err != nil)):
				t.Fatalf("a peer %v away that wakes after %v gave %v after %v", trip, asleep, err, took)
			case open.Load() != 0, took < askAgain && dials.Load() > 1:
				t.Fatalf("%d dials in %v left %d connections open", dials.Load(), took, open.Load())
			}
		}
	})
}
