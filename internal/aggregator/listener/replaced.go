package listener

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// replacedGrace lets a collector that has just joined save its new key before it dials again.
const replacedGrace = 200 * time.Millisecond

// closeReplaced ends collectors' connections soon after their keys are replaced. A read would end them too,
// but that is mostly of a report, so all would dial again just when a window waits for them.
func (d *server) closeReplaced(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.KeysReplaced:
		}
		_ = clock.Sleep(ctx, replacedGrace) // The loop ends with ctx.
		for _, c := range d.connections.ofCollectors() {
			if c.valid() != nil {
				go c.Close() // It waits for the socket's reader.
			}
		}
	}
}

func (g *connections) ofCollectors() (conns []*conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, v := range g.collectors {
		conns = append(conns, v.conns...)
	}
	return conns
}
