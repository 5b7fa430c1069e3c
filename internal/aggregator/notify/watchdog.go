package notify

import (
	"context"
	"fmt"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	look = time.Second
	// strikes is how many looks in a row must find a window overdue. A process
	// that wakes from a freeze needs a moment to reach its peers.
	strikes = 3
	// startup is the time that a new process gets to find its cluster.
	startup = 30 * time.Second
	// The watchdog's alert ends by itself, unless a leader takes it over.
	outageLifetime = 4 * resend
)

// Watch raises an outage for as long as no window is decided, until ctx ends.
// Every aggregator runs it, since a cluster without a leader can commit nothing.
// latest returns the newest decided window that this aggregator can learn of.
// It is timed by the monotonic clock, as the cluster's time needs a majority.
func (n *Notifier) Watch(ctx context.Context, latest func(context.Context) int64) {
	offer, wait := n.connect(ctx, nil)
	defer wait()
	patience := n.Schedule.Window + wire.Deadline
	last, overdue := int64(0), time.Now().Add(patience+startup)
	var sent time.Time
	missed := 0
	for ticks := time.Tick(look); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if window := latest(ctx); window > last {
			if next := time.Now().Add(patience); next.After(overdue) || window >= n.Schedule.LastClosed(n.Now()) {
				overdue = next // A window that is not the latest leaves the startup time alone.
			}
			last = window
			offer(bulletin{})
		}
		if missed++; time.Now().Before(overdue) {
			missed = 0
		}
		if missed >= strikes && time.Since(sent) >= resend {
			sent = time.Now()
			offer(bulletin{now: n.Now(), alerts: []alert{n.outage(last, time.Since(overdue))}})
		}
	}
}

func (n *Notifier) outage(last int64, age time.Duration) alert {
	now := n.Now()
	return alert{
		Labels: outageLabels(n.Cluster), StartsAt: now.Add(-age), EndsAt: now.Add(outageLifetime), GeneratorURL: n.Console,
		Annotations: map[string]string{
			"summary":     "the cluster is not publishing on time",
			"description": fmt.Sprintf("The aggregator at %s can learn of no window after %d.", n.Console, last),
		},
	}
}
