package aggregator

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// leastPause is the shortest stop of this process that counts. What came meanwhile is read within as long again.
const leastPause = time.Second

// pauses notices when this process has been stopped or starved.
type pauses struct{ running, woke atomic.Pointer[time.Time] }

func (p *pauses) watchPauses(ctx context.Context) {
	for clock.Tick(ctx, leastPause/2) == nil {
		now := time.Now()
		if last := p.running.Load(); last != nil && now.Sub(*last) > leastPause {
			p.woke.Store(&now)
		}
		p.running.Store(&now)
	}
}

// JustWoke implements api.Cluster.
func (p *pauses) JustWoke() bool {
	last, woke := p.running.Load(), p.woke.Load()
	return last != nil && time.Since(*last) > leastPause || woke != nil && time.Since(*woke) < leastPause
}
