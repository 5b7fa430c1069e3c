package aggregator

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// contactEvery is how often an aggregator makes sure that it has missed nothing.
	contactEvery = 5 * time.Second
	// stalledAfter is how many such attempts in a row fail before status warns, and the aggregator is not ready.
	stalledAfter = 2
	// aloneFor is how long an administrator's word that the majority is down holds.
	aloneFor = 24 * time.Hour
)

// contact records when this aggregator last had all that was committed, and which peers it refuses.
type contact struct {
	last atomic.Pointer[time.Time]
	// failures counts the attempts since then.
	failures atomic.Int32
	// removed says that another aggregator has told this one so, since then.
	removed atomic.Bool
	// aloneFile is touched by an administrator to say that no majority is running elsewhere.
	aloneFile string
	// superseded has when each peer of an older lineage was last refused, by id.
	superseded sync.Map
	// slow has the ids of the voters that operators' changes do not wait for.
	slow sync.Map
}

// keep passes a barrier now and then, until ctx ends.
func (c *contact) keep(ctx context.Context, barrier func(context.Context) error) {
	for ctx.Err() == nil {
		asked := time.Now()
		attempt, cancel := context.WithTimeout(ctx, contactEvery)
		if barrier(attempt) == nil {
			c.last.Store(&asked)
			c.failures.Store(0)
			c.removed.Store(false)
		} else {
			c.failures.Add(1)
		}
		cancel()
		_ = clock.Sleep(ctx, min(clock.UntilTick(contactEvery), contactEvery-time.Since(asked))) // The loop's condition sees its error.
	}
}

// stalled says that the aggregator has long failed to catch up.
func (c *contact) stalled() bool { return c.failures.Load() >= stalledAfter }

// within reports whether no revocation older than limit can have been missed.
func (c *contact) within(limit time.Duration) bool {
	if last := c.last.Load(); last != nil && time.Since(*last) < limit {
		return true
	}
	word, err := os.Stat(c.aloneFile)
	return err == nil && time.Since(word.ModTime()).Abs() < aloneFor
}
