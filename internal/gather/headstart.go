package gather

import (
	"context"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/state"
)

// candidacy is how long a head start runs if its aggregator is not elected.
const candidacy = time.Second

// HeadStart lets a candidate gather the oldest undecided window during its
// election. Until it leads, it awaits every collector and knows no cutoff, so
// only what the reports say can end the wait. The zero value is ready.
type HeadStart struct {
	mu     sync.Mutex
	latest *attempt
}

type attempt struct {
	*run
	cancel context.CancelFunc
	expiry *time.Timer
	done   chan struct{}
	set    *Set
}

// Anticipate begins a head start, if a window is waiting and none is under way. It does not block.
func (g *Gatherer) Anticipate(head *state.Head) {
	h, window := g.HeadStart, head.Last+1
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.latest != nil || head.Current == nil || head.Pending || g.Clock.Now().Before(head.Schedule.Close(window)) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	a := &attempt{run: g.newRun(head, window), cancel: cancel, done: make(chan struct{})}
	a.expiry = time.AfterFunc(candidacy, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.latest = nil
		cancel()
	})
	h.latest = a
	go func() {
		defer close(a.done)
		a.set, _ = a.gather(ctx)
	}()
}

// claim hands over the head start on a window, unless the state has changed since it began.
func (h *HeadStart) claim(head *state.Head, window int64) *attempt {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	a := h.latest
	if a == nil || a.head != head || a.key.Window != window || !a.expiry.Stop() {
		return nil
	}
	h.latest = nil
	return a
}

// finish carries on under a leader's limits.
func (a *attempt) finish(ctx context.Context, leader *Gatherer) (*Set, error) {
	defer a.cancel()
	a.leader.Store(leader)
	select {
	case <-a.done:
		return a.set, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
