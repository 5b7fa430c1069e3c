package raftlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// replica drives a core.Node on one store. One goroutine owns the node, and
// never waits for a disk, a peer or the machine. Four more write, sync and
// apply the log, and sync what is applied. All that they have to tell the node is posted to the first.
type replica struct {
	raftLog *Log
	store   *store
	log     *slog.Logger

	// life ends when the replica stops, with the reason as its cause.
	life    context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
	// open is held for reading while the store is read, and for writing to close it.
	open    sync.RWMutex
	serving atomic.Bool

	events chan func()
	writes *queue[core.Write]
	syncs  *queue[core.Write]
	steps  *queue[core.Step]
	// keeps wait for the applied state to be synced. keepSoon adds one.
	keeps    *queue[chan<- outcome]
	keepSoon *time.Timer
	// staged installs the state that was last fetched.
	staged atomic.Pointer[pebble.Batch]

	// machineMu is held while the machine is called, and guards head, patches and mirror.
	machineMu sync.Mutex
	head      core.Head
	patches   []*patch
	mirror    mirror

	// The rest belongs to the goroutine that owns the node.
	node      *core.Node
	echo      *echo
	proposals map[uint64]proposal
	// appliedTerm is that of the last entry applied. Terms never fall along the log.
	appliedTerm uint64
	barriers    []barrier
	salvage     *salvage
	// meshMembers are those that the mesh was last given.
	meshMembers []Member
}

const eventBacklog = 256

func newReplica(l *Log, s *store) (*replica, error) {
	stored, err := s.loadLog()
	if err != nil {
		return nil, err
	}
	r := &replica{
		raftLog: l, store: s, log: l.cfg.Logger, head: stored.Head,
		events: make(chan func(), eventBacklog), writes: newQueue[core.Write](), syncs: newQueue[core.Write](), steps: newQueue[core.Step](),
		keeps: newQueue[chan<- outcome](), proposals: map[uint64]proposal{},
	}
	switch outline := l.cfg.LoadOutline; {
	case l.IsLoaded(): // During a repair the machine keeps what it holds until a copy is installed.
	case outline != nil:
		err = s.read(func(v *view) error { return v.load(outline) })
	default:
		if err = r.loadMachine(); err == nil {
			close(l.loaded)
		}
	}
	if err != nil {
		return nil, err
	}
	cfg := core.Config{
		ID: l.cfg.ID, Previous: r.previousRun(), Loading: !l.IsLoaded(),
		Now: time.Now, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: r.log,
	}
	cfg.KeepBytes = 2 * int(memTableSize(l.folder))
	l.recollect(&cfg)
	if r.node, err = core.New(cfg, stored); err != nil {
		return nil, s.classify(err)
	}
	s.run = r.node.Start()
	if err := r.leaveTrace(s.chainEnd()); err != nil {
		return nil, err
	}
	if r.echo, err = newEcho(l.cfg.Pipe); err != nil {
		return nil, err
	}
	r.life, r.stop = context.WithCancelCause(context.Background())
	return r, nil
}

func (r *replica) loadMachine() error {
	machine := r.raftLog.cfg.Machine
	if err := r.store.read(func(v *view) error { return v.load(machine.Load) }); err != nil {
		return fmt.Errorf("load the applied state: %w", err)
	}
	r.loadMirror()
	machine.Publish()
	return nil
}

// finishLoading loads the machine, if Open has loaded only its outline.
func (r *replica) finishLoading() error {
	if r.raftLog.IsLoaded() {
		return nil
	}
	began := time.Now()
	r.machineMu.Lock()
	err := r.loadMachine()
	r.machineMu.Unlock()
	if err != nil {
		return err
	}
	r.log.Debug("loaded the state", "took", time.Since(began))
	close(r.raftLog.loaded)
	r.post(r.node.Loaded)
	return nil
}

// run drives the node until ctx ends or the replica fails, and closes the store.
func (r *replica) run(ctx context.Context) error {
	defer context.AfterFunc(r.store.fs.failed, func() { r.stop(context.Cause(r.store.fs.failed)) })()
	r.keepSoon = time.AfterFunc(keepAfter, func() { r.keepNow(make(chan outcome, 1)) })
	r.keepSoon.Stop()
	r.work(func() error { return r.keeps.consume(r.life, r.keep) })
	r.work(func() error { return r.writes.consume(r.life, r.write) })
	r.work(func() error { return r.syncs.consume(r.life, r.sync) })
	r.work(func() error {
		if err := r.finishLoading(); err != nil {
			return err
		}
		return r.steps.consume(r.life, r.apply)
	})
	r.work(r.scrub)
	r.work(r.watchRoom)
	r.work(r.reclaim)
	r.workers.Go(r.echo.listen)
	r.loop(ctx)
	r.echo.close()

	r.serving.Store(false)
	last := r.raftLog.Status()
	last.Phase, last.Serving, last.Leader = PhaseStopped, false, 0
	if errors.Is(context.Cause(r.life), ErrDamaged) {
		last.Phase = PhaseRecovering
	}
	r.raftLog.publish(last, false)
	closeErr := r.store.fs.await(func() error {
		r.workers.Wait()
		if errors.Is(context.Cause(r.life), errSalvaged) {
			if err := r.finishSalvage(ctx); err != nil {
				r.log.Error("could not finish the whole copy, so the damaged store stays", "error", err)
			}
		}
		r.open.Lock()
		defer r.open.Unlock()
		return r.store.closeDB()
	})
	if err := context.Cause(r.life); !errors.Is(err, ErrStopped) {
		return err
	}
	return closeErr
}

// work runs a job in the background. An error stops the replica.
func (r *replica) work(job func() error) {
	r.workers.Go(func() {
		if err := job(); err != nil {
			r.stop(err)
		}
	})
}

// post has an event run by the goroutine that owns the node, unless it has stopped.
func (r *replica) post(event func()) {
	select {
	case r.events <- event:
	case <-r.life.Done():
	}
}

// gone returns the error for a call that the replica's end cut short.
func (r *replica) gone() error {
	if errors.Is(context.Cause(r.life), ErrDamaged) {
		return ErrRecovering
	}
	return ErrStopped
}

func (r *replica) read(f func(*view) error) error {
	// Only closing takes the lock for writing, so there is nothing to wait for.
	if !r.open.TryRLock() {
		return r.gone()
	}
	defer r.open.RUnlock()
	if r.life.Err() != nil {
		return r.gone()
	}
	return r.store.read(f)
}
