package raftlog

import (
	"context"
	"time"
)

// A replica does not sync what it applies, since its peers can tell it again what was committed.
// A last survivor has no peers, and cannot go by its log, whose end may never have been committed.
// So the applied state is synced soon, unless the log is, and at once on request.

// keepAfter lets the next entry go first, whose sync does for both.
const keepAfter = 20 * time.Millisecond

// Keep returns once a Backup of this disk alone would have all entries up to an index, even after a power cut.
// The index must be one that another replica of this lineage has applied. 0 stands for all that was committed before the call.
func (l *Log) Keep(ctx context.Context, index uint64) error {
	r := l.replica.Load()
	if !r.serving.Load() {
		return ErrRecovering
	}
	if err := l.reach(ctx, index); err != nil {
		return err
	}
	_, err := r.request(ctx, r.keepNow)
	return err
}

// reach waits for an index to be applied. Unlike a barrier, that takes no message.
func (l *Log) reach(ctx context.Context, index uint64) error {
	if index == 0 {
		return l.Barrier(ctx)
	}
	for {
		s := l.published.Load()
		switch {
		case !s.Serving:
			return ErrRecovering
		case s.Applied >= index:
			return nil
		}
		select {
		case <-s.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *replica) keepNow(reply chan<- outcome) { r.keeps.push([]chan<- outcome{reply}) }

func (r *replica) keep(replies []chan<- outcome) error {
	r.keepSoon.Stop()
	err := r.store.sync()
	for _, reply := range replies {
		reply <- outcome{err: err}
	}
	return err
}
