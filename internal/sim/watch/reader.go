package watch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/wire"
)

const (
	defaultPatience = 3 * wire.Deadline

	longPoll = 20 * time.Second
	retry    = 50 * time.Millisecond
	// lastChance is what a reader gives a window that is overdue when it gets to it.
	lastChance = time.Second
)

// FirstWindow returns the window from which to score a fleet that has just become
// ready. It first lets one window pass unscored, so that the cluster has begun
// and is done with those that the fleet missed. It fails if the cluster cannot
// be read at all.
func FirstWindow(ctx context.Context, access client.Config, schedule wire.Schedule) (int64, error) {
	reader, err := client.New(access)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	var clock clock
	if err := clock.set(ctx, reader); err != nil {
		return 0, err
	}
	for number := schedule.LastClosed(clock.now()) + 1; ; number++ {
		closed := schedule.Close(number)
		window, err := await(ctx, reader, number, defaultPatience-clock.since(closed))
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return 0, err
		}
		if window != nil || clock.since(closed) >= defaultPatience {
			const readersConnect = time.Second // They also set the clock.
			return schedule.LastClosed(clock.now().Add(readersConnect)) + 1, nil
		}
	}
}

// A read is what one reader got for one window. Without a window or an error, it was missing.
type read struct {
	number  int64
	window  *client.Window
	latency time.Duration
	err     error
}

// read is one reader: it asks for each window in turn, as soon as it has the one before.
func (w *Watcher) read(ctx context.Context, reader *client.Client, reads chan<- read) {
	defer reader.Close()
	for number := w.config.From; w.wants(number) && ctx.Err() == nil; number++ {
		closed := w.config.Schedule.Close(number)
		window, err := await(ctx, reader, number, max(w.config.Patience-w.clock.since(closed), lastChance))
		r := read{number: number, window: window, latency: w.clock.since(closed), err: err}
		if ctx.Err() != nil {
			return
		}
		select {
		case reads <- r:
		case <-ctx.Done():
		}
	}
}

// await returns a window, or nil if it does not come within the limit.
func await(ctx context.Context, reader *client.Client, number int64, limit time.Duration) (*client.Window, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		window, err := reader.Await(ctx, number, longPoll)
		switch {
		case err == nil:
			return window, nil
		case errors.Is(err, client.ErrGone):
			return nil, nil
		case ctx.Err() == nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnavailable):
			return nil, err
		case !pace.Sleep(ctx, retry):
			return nil, nil
		}
	}
}

// A tally gathers the reads of one window.
type tally struct {
	window    *client.Window // the first to arrive
	latencies []time.Duration
}

// add reports whether the read agrees with those before it.
func (t *tally) add(r read) bool {
	t.latencies = append(t.latencies, r.latency)
	if t.window == nil {
		t.window = r.window
		return true
	}
	return r.window == nil ||
		r.window.Digest == t.window.Digest && r.window.Status == t.window.Status && slices.Equal(r.window.Alerts, t.window.Alerts)
}
