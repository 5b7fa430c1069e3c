package raftlog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// write hands the store all the writes that have queued up, and leaves them to sync.
func (r *replica) write(writes []core.Write) error {
	for len(writes) > 0 {
		n := slices.IndexFunc(writes, func(w core.Write) bool { return w.Install != nil })
		var err error
		switch n {
		case 0:
			n, err = 1, r.install(writes[0])
		case -1:
			n = len(writes)
			fallthrough
		default:
			err = r.store.writeLog(r.store.db.NewBatchWithSize(batchSize(writes[:n])), writes[:n], false)
		}
		if err != nil {
			return err
		}
		r.tell(r.node.Buffered, writes[:n])
		r.syncs.push(writes[:n])
		writes = writes[n:]
	}
	return nil
}

// sync makes writes durable, with one sync at most. Votes and acknowledgements wait for it.
func (r *replica) sync(writes []core.Write) error {
	if slices.ContainsFunc(writes, func(w core.Write) bool { return w.Sync }) {
		r.keepSoon.Stop()
		end := r.store.chainEnd()
		if err := r.store.sync(); err != nil {
			return err
		}
		if err := r.leaveTrace(end); err != nil {
			return err
		}
	}
	r.tell(r.node.Written, writes)
	return nil
}

func (r *replica) tell(news func(core.Write), writes []core.Write) {
	r.post(func() {
		for _, w := range writes {
			news(w)
		}
	})
}

func (r *replica) install(w core.Write) error {
	r.machineMu.Lock()
	defer r.machineMu.Unlock()
	r.raftLog.remember(*w.Install, 0)
	if err := r.store.writeLog(r.staged.Swap(nil), []core.Write{w}, true); err != nil {
		return err
	}
	r.head, r.patches = *w.Install, nil
	r.post(r.installed)
	return r.loadMachine()
}

func (r *replica) apply(steps []core.Step) error {
	for _, step := range steps {
		if err := context.Cause(r.life); err != nil {
			return err
		}
		o, err := r.applyStep(step)
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", step.Index, err)
		}
		r.keepSoon.Reset(keepAfter)
		r.post(func() { r.applied(step, o) })
	}
	return nil
}

// applyStep does not sync. Its batch follows its entry's, which a majority holds, so it can be applied again.
func (r *replica) applyStep(step core.Step) (o outcome, err error) {
	r.machineMu.Lock()
	defer r.machineMu.Unlock()
	if step.Partial || step.Index <= r.head.Applied.Index {
		return outcome{err: ErrOutcomeUnknown}, nil
	}
	t, machine := r.store.begin(), r.raftLog.cfg.Machine
	if step.Command != nil {
		o.result, err = machine.Apply(t, bytes.Join(step.Command, nil))
		if err = t.outcome(err); err != nil {
			return o, err
		}
	}
	r.head.Applied = step.Point
	if step.Membership != nil {
		r.head.Membership = *step.Membership
		r.raftLog.remember(r.head, 0)
	}
	eachWrite(t.batch, r.mirror.ranges, r.mirror.set)
	for _, p := range r.patches {
		p.note(t.batch)
	}
	setJSON(t.batch, headKey, r.head)
	if err := r.store.commit(t.batch, false); err != nil {
		return o, err
	}
	if t.trimmed {
		r.store.expired.Store(true)
	}
	if step.Command != nil {
		machine.Publish()
	}
	return o, nil
}

// queue passes work to one consumer, and never blocks the producer. Raft's
// flow control bounds its length.
type queue[T any] struct {
	mu      sync.Mutex
	pending []T
	ready   chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(work []T) {
	if len(work) == 0 {
		return
	}
	q.mu.Lock()
	q.pending = append(q.pending, work...)
	q.mu.Unlock()
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// consume calls do with all that is pending, until ctx ends or do fails.
func (q *queue[T]) consume(ctx context.Context, do func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.ready:
		}
		q.mu.Lock()
		work := q.pending
		q.pending = nil
		q.mu.Unlock()
		if err := do(work); err != nil {
			return err
		}
	}
}
