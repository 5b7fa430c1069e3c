package aggregator

import (
	"context"
	"net"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Voters that all start together need over a second to agree on the log and a leader, and their processors are idle meanwhile.
// The fleet's first handshakes take about as long. So those are done in that time, and their links wait until reports are taken.
// They begin only once the voters have met, since they would fill the cores and the queue that the voters' own connections must pass.

// longestOpening is for how long after that an aggregator expects to take reports soon. A collector waits longer for its first answer.
const longestOpening = 5 * time.Second

// An opening is the time before a new aggregator takes reports.
type opening struct {
	// met is closed once it has heard from the voters, and over once it takes reports or has been given up on.
	met, over chan struct{}
}

func awaitOpening(ctx context.Context, met, ready func() bool) opening {
	o := opening{make(chan struct{}), make(chan struct{})}
	await := func(ctx context.Context, holds func() bool) {
		for !holds() && clock.Sleep(ctx, 10*time.Millisecond) == nil {
		}
	}
	go func() {
		defer close(o.over)
		await(ctx, met)
		close(o.met)
		ctx, cancel := context.WithTimeout(ctx, longestOpening)
		defer cancel()
		await(ctx, ready)
	}()
	return o
}

func (o opening) soon() bool { return isClosed(o.met) && !isClosed(o.over) }

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// hasMetVoters reports whether no voter keeps this aggregator's recovery waiting.
func (s *node) hasMetVoters() bool {
	status := s.source.Status()
	return status.Serving || len(status.Members) > 0 && len(status.WaitingFor) == 0
}

// before has links wait for the end of the opening.
func (o opening) before(serve func(net.Conn, principal.Identity)) func(net.Conn, principal.Identity) {
	return func(conn net.Conn, who principal.Identity) {
		<-o.over
		serve(conn, who)
	}
}
