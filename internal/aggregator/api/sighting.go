package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// A request that names no position may have been held up in the network for any time. But its
// sender was still waiting when it got this replica's half of the TLS handshake, since the request
// cannot be sent before that. On HTTP/1 the same goes for the previous answer on the connection.
// So the request is dated from that moment, and takes the position that this replica had then.

// sighting is a moment at which a caller had not given up its next request.
type sighting struct {
	at time.Time
	// position is zero if this replica had none, which any change overtakes.
	position state.Position
}

func sight(store *state.Store) *sighting { return &sighting{time.Now(), store.Position()} }

type sightingKey struct{}

// Greet must be called for each connection before its TLS handshake is answered, and never blocks.
// It returns what adds that moment to the connection's context.
func Greet(store *state.Store) func(context.Context) context.Context {
	last := new(atomic.Pointer[sighting])
	last.Store(sight(store))
	return func(ctx context.Context) context.Context { return context.WithValue(ctx, sightingKey{}, last) }
}

// lastSighting dates a request. One that came by no connection is new.
func (s *server) lastSighting(c *call) sighting {
	if last, ok := c.Context().Value(sightingKey{}).(*atomic.Pointer[sighting]); ok {
		return *last.Load()
	}
	return *sight(s.Store)
}

// sightAgain is called before a request is answered. HTTP/2 need not wait for one answer to send the next request.
func (s *server) sightAgain(c *call) {
	if last, ok := c.Context().Value(sightingKey{}).(*atomic.Pointer[sighting]); ok && c.ProtoMajor == 1 {
		last.Store(sight(s.Store))
	}
}

// reconnect has the caller's next request come on a new connection, and so be dated anew.
func (c *call) reconnect() { c.writer.Header().Set("Connection", "close") }
