package aggregator

import (
	"context"
	"net"
	"time"

	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Voters that all start together need over a second to agree on the log and a leader, and their processors are idle meanwhile.
// The fleet's first handshakes take about as long. So those are done in that time, and their links wait until reports are taken.

// longestOpening is for how long after its start an aggregator expects to take reports soon. A collector waits longer for its first answer.
const longestOpening = 5 * time.Second

// An opening is closed once a new aggregator takes reports, or has been given up on.
type opening chan struct{}

func awaitOpening(ctx context.Context, ready func() bool) opening {
	over := make(opening)
	go func() {
		defer close(over)
		ctx, cancel := context.WithTimeout(ctx, longestOpening)
		defer cancel()
		for !ready() {
			if clock.Sleep(ctx, 10*time.Millisecond) != nil {
				return
			}
		}
	}()
	return over
}

func (o opening) soon() bool {
	select {
	case <-o:
		return false
	default:
		return true
	}
}

// before has links wait for the end of the opening.
func (o opening) before(serve func(net.Conn, identity.Identity)) func(net.Conn, identity.Identity) {
	return func(conn net.Conn, who identity.Identity) {
		<-o
		serve(conn, who)
	}
}
