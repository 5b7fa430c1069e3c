package incidents

import (
	"context"
	"sync"
	"time"
)

// All that is asked about single incidents is an errand, and waits its turn. A storm opens tens of thousands of them.
// Asked all at once, each would dial its own connections, and the leader would miss its heartbeats.

// An errand returns how long to wait before it is run again, or 0 if it is done.
type errand func(context.Context) (again time.Duration)

// A lane has its own workers, so the errands of one never wait for those of another.
type lane int

const (
	forHeld    lane = iota // the reasons for which first pages are held back
	forPages               // the other reasons, and the evidence, of critical incidents
	forTickets             // the same, of the rest
	forRepairs
	lanes
)

// workers is how many errands of each lane run at once.
var workers = [lanes]int{forHeld: mostHeld, forPages: 8, forTickets: 8, forRepairs: 64}

// mostWaiting bounds a lane. The oldest errands are dropped beyond it: collectors will have forgotten by their turn.
const mostWaiting = 1 << 17

// errands is the queue of one term of leadership. It is safe for concurrent use.
type errands struct {
	// yield waits while a set is due.
	yield func(context.Context) error
	// running has the workers, which end with their context.
	running *sync.WaitGroup

	mu sync.Mutex
	// waiting has the newest last. That goes first, so a later fault never waits behind a storm.
	waiting [lanes][]errand
	busy    [lanes]int
	closed  bool
}

func (q *errands) add(ctx context.Context, l lane, e errand) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	if len(q.waiting[l]) == mostWaiting {
		q.waiting[l][0] = nil
		q.waiting[l] = q.waiting[l][1:]
	}
	q.waiting[l] = append(q.waiting[l], e)
	if q.busy[l] < workers[l] {
		q.busy[l]++
		q.running.Go(func() { q.work(ctx, l) })
	}
}

// close drops all errands. No worker starts after it has returned.
func (q *errands) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed, q.waiting = true, [lanes][]errand{}
}

func (q *errands) work(ctx context.Context, l lane) {
	for first := true; ; first = false {
		e := q.next(l)
		if e == nil {
			return
		}
		// Errands that are too few to queue hold up no set, so they need not wait for one.
		if ctx.Err() != nil || !first && l != forHeld && q.yield(ctx) != nil {
			continue
		}
		if again := e(ctx); again > 0 {
			time.AfterFunc(again, func() { q.add(ctx, l, e) })
		}
	}
}

// next returns nil if the worker is to end.
func (q *errands) next(l lane) errand {
	q.mu.Lock()
	defer q.mu.Unlock()
	last := len(q.waiting[l]) - 1
	if last < 0 {
		q.waiting[l] = nil
		q.busy[l]--
		return nil
	}
	e := q.waiting[l][last]
	q.waiting[l][last] = nil
	q.waiting[l] = q.waiting[l][:last]
	return e
}
