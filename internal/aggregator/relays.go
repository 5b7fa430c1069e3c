package aggregator

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/relaying"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// relayKeysEvery gathers the relays that join together into one revision of the assignments.
const relayKeysEvery = time.Second

func (s *node) relayDuties() *relaying.Server {
	return &relaying.Server{Head: s.store.Head, Ready: func() bool { return s.pin != nil && s.ready() }, Revoked: s.isRevoked, Directory: &s.relayDirectory}
}

// announceRelayKeys runs on every replica, since a second announcement changes nothing.
func (s *Server) announceRelayKeys(ctx context.Context) {
	for clock.Tick(ctx, relayKeysEvery) == nil {
		if s.ready() && s.store.Head().RelayKeysDue() {
			attempt, cancel := context.WithTimeout(ctx, 5*relayKeysEvery)
			_, _ = s.Submit(attempt, new(state.AnnounceRelayKeys)) // The next tick tries again.
			cancel()
		}
	}
}
