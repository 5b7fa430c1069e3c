package chaos

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// The machine is starved while a little work, done now and then, takes over five times as long as it needs.
const (
	gaugeWork, gaugeRest    = 10 * time.Millisecond, 250 * time.Millisecond
	gaugeRounds, starvation = 8, 5
)

// gauge lists the times at which the machine is starved, as faults of some aggregators, until ctx ends.
func gauge(ctx context.Context, nodes []int) (starved record.Faults) {
	for ctx.Err() == nil {
		began := time.Now()
		for range gaugeRounds {
			pace.Sleep(ctx, gaugeRest)
			work(gaugeWork)
		}
		if time.Since(began) > gaugeRounds*(gaugeRest+starvation*gaugeWork) {
			starved = append(starved, record.Fault{Start: record.At(began), End: record.At(time.Now()), Name: record.Starved, Effect: record.Slow, Nodes: nodes})
		}
	}
	return starved
}

// work uses so much processor time. A gap between two readings of the clock was another thread's.
func work(left time.Duration) {
	for last := time.Now(); left > 0; {
		now := time.Now()
		if gap := now.Sub(last); gap < 200*time.Microsecond {
			left -= gap
		}
		last = now
	}
}

// startGauge returns the function that ends it, and adds what it saw to the faults.
func (r *run) startGauge() (stop func()) {
	if !r.Shared {
		return func() {}
	}
	ctx, cancel := context.WithCancel(r.ctx)
	nodes, starved := r.except(nil), make(chan record.Faults, 1)
	go func() { starved <- gauge(ctx, nodes) }()
	return func() {
		cancel()
		r.faults = append(r.faults, <-starved...)
	}
}
