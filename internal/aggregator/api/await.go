package api

import (
	"cmp"
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// probeInterval is how often a long poll checks that this replica is not cut off.
const probeInterval = 2 * time.Second

// await returns true as soon as this replica has applied something that makes
// ready true. It returns false only when, at the end of the wait, a barrier has
// shown that no replica has. If this one cannot know, that is an error.
func (s *server) await(c *call, wait time.Duration, ready func(*state.Head) bool) (bool, error) {
	head, changed := s.Store.Watch()
	if ready(head) {
		return true, nil
	}
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	over := make(chan error, 1)
	go func() { over <- s.probe(ctx, wait) }() // Apart, so that a slow barrier delays no answer.
	for {
		select {
		case <-changed:
			if head, changed = s.Store.Watch(); ready(head) {
				return true, s.unrevoked(c)
			}
		case err := <-over:
			if ready(s.Store.Head()) {
				return true, s.unrevoked(c)
			}
			return false, cmp.Or(err, s.unrevoked(c))
		}
	}
}

// probe passes a barrier now and then, the last one after the wait. All polls share the earlier ones.
func (s *server) probe(ctx context.Context, wait time.Duration) error {
	for end := time.Now().Add(wait); ; {
		left, pause := time.Until(end), clock.UntilTick(probeInterval)
		select {
		case <-ctx.Done():
			return unavailable("this aggregator is stopping")
		case <-time.After(min(left, pause)):
		}
		if left <= pause {
			return s.barrier(ctx)
		}
		if _, err, _ := s.probes.Do("", func() (any, error) { return nil, s.barrier(context.WithoutCancel(ctx)) }); err != nil {
			return err
		}
	}
}
