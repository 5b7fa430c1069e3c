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

// Keep is Barrier, but returns only once a Backup of this disk alone would have all that, even after a power cut.
func (l *Log) Keep(ctx context.Context) error {
	r := l.replica.Load()
	if !r.serving.Load() {
		return ErrRecovering
	}
	if err := l.Barrier(ctx); err != nil {
		return err
	}
	_, err := r.request(ctx, r.keepNow)
	return err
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
