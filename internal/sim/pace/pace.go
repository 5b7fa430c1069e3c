// Package pace holds the waits that the simulator's processes make.
package pace

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	return clock.Sleep(ctx, d) == nil && ctx.Err() == nil
}

// Until asks every 50 ms until done says yes. It fails only when ctx ends.
func Until(ctx context.Context, done func() bool) error {
	for !done() {
		if !Sleep(ctx, 50*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return nil
}
