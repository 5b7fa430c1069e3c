package listener

import (
	"container/heap"
	"math"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/cores"
)

const (
	// sharedPerCore is the part of each core that all callers together may use beyond their allowances.
	sharedPerCore = 0.4
	// backgroundPerCore is the part of each core for the work that no window waits for.
	backgroundPerCore = 0.2
	// backgroundHalfLife is long enough to remember a caller until its next turn. It is no longer,
	// since each liar that has saved up may use as much as an honest caller has, and go first.
	backgroundHalfLife = 30 * time.Second
	// sharedBurst is how much of a budget can be saved up. It is small, since it is spent all at once.
	sharedBurst = 5 * time.Millisecond
	// longestWait is how long work may wait for the shared budget. A report is of no use after it.
	longestWait = 10 * time.Second
)

// A budget bounds the processor time that untrusted callers can take, whatever they send.
//
// Each piece of work is priced, and charged to the caller's account before it is
// done. While the account's recent use is within its allowance, which covers one
// report, the work goes ahead at once. Any other work waits for a budget that all
// share, and the caller that has used least goes first. So liars cost what honest
// collectors do plus a fixed part of the machine, and wait behind honest ones.
// Since waiting work is not runnable, the log's heartbeats never queue behind it.
//
// Use is forgotten with time, so liars that each use little could stay ahead of a dearer report for ever. A caller's
// place therefore also counts all that it has used since the last close. A liar then gets no more done ahead of a
// collector's first report of a window than that report costs, just as if it were honest and had sent the same.
//
// The comparison with other designs is in journal/cpu-budget.md.
type budget struct {
	cores    float64
	halfLife time.Duration // of an account's use
	// schedule says when windows close. Without a window, a place goes by recent use alone.
	schedule wire.Schedule

	mu      sync.Mutex
	credit  time.Duration
	counted time.Time
	queue   waiters
	timer   *time.Timer
}

// An account is one caller's recent use of the processor.
type account struct {
	mu      sync.Mutex
	used    time.Duration
	counted time.Time
	// spent is its use since the close of window, with whatever was still waiting then. waiting is the cost of its work in the queue.
	spent, waiting time.Duration
	window         int64
	// running has one place, for the work that is queued or under way in run.
	running chan struct{}
}

// turn returns running.
func (a *account) turn() chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.running == nil {
		a.running = make(chan struct{}, 1)
	}
	return a.running
}

func newBudget(window time.Duration) *budget {
	b := startBudget(sharedPerCore, min(window, 10*time.Second)/4)
	b.schedule.Window = window
	return b
}

func newBackgroundBudget() *budget { return startBudget(backgroundPerCore, backgroundHalfLife) }

func startBudget(perCore float64, halfLife time.Duration) *budget {
	b := &budget{cores: perCore * float64(cores.Count()), halfLife: halfLife, counted: time.Now()}
	b.timer = time.AfterFunc(0, func() { b.release(0) })
	return b
}

// charge adds to an account's use. It returns the recent use, and the account's place in the queue.
func (b *budget) charge(a *account, cost time.Duration) (used, place time.Duration) {
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	left := math.Exp2(-float64(now.Sub(a.counted)) / float64(b.halfLife))
	a.used, a.counted = max(0, time.Duration(left*float64(a.used))+cost), now
	if b.schedule.Window == 0 {
		return a.used, a.used
	}
	if window := b.schedule.LastClosed(now); window != a.window {
		a.window, a.spent = window, a.waiting
	}
	a.spent = max(0, a.spent+cost)
	return a.used, max(a.used, a.spent)
}

// pay charges an account, and waits for the shared budget if that is beyond its allowance. It returns false if it gives up.
func (b *budget) pay(a *account, cost, allowance time.Duration) bool {
	used, place := b.charge(a, cost)
	if used <= allowance {
		return true
	}
	a.await(cost)
	defer a.await(-cost)
	return b.wait(place, cost)
}

func (a *account) await(cost time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting += cost
}

// wait takes a cost from the shared budget for a caller that has used so much. It returns false if it gives up.
func (b *budget) wait(used, cost time.Duration) bool {
	w := &waiter{used: used, cost: cost, admitted: make(chan struct{})}
	b.mu.Lock()
	heap.Push(&b.queue, w)
	b.mu.Unlock()
	b.release(0)
	select {
	case <-w.admitted:
		return true
	case <-time.After(longestWait):
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.index < 0 {
		return true
	}
	heap.Remove(&b.queue, w.index)
	return false
}

// run does work once the budget covers the most that it can cost, and then settles for the time that it took.
// The account that has used least goes first. Each queues for one piece of work at a time, or all would
// have the place of its first. It returns false if it gives up.
func (b *budget) run(a *account, most time.Duration, work func()) bool {
	turn := a.turn()
	if !take(turn, time.After(longestWait)) {
		return false
	}
	defer func() { <-turn }()
	if _, place := b.charge(a, 0); !b.wait(place, most) {
		return false
	}
	began := time.Now()
	work()
	took := min(time.Since(began), mostOverrun*most)
	b.charge(a, took)
	b.release(most - took)
	return true
}

// release adds a refund, which may be negative, to the shared budget, and admits as many waiters as it then covers.
func (b *budget) release(refund time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.credit, b.counted = min(sharedBurst, b.credit+refund+time.Duration(b.cores*float64(now.Sub(b.counted)))), now
	for b.credit > 0 && len(b.queue) > 0 {
		w := heap.Pop(&b.queue).(*waiter)
		b.credit -= w.cost
		close(w.admitted)
	}
	if len(b.queue) > 0 {
		b.timer.Reset(max(time.Millisecond, time.Duration(float64(-b.credit)/b.cores)))
	}
}

type waiter struct {
	used, cost time.Duration
	admitted   chan struct{}
	index      int // in the queue, or -1 once admitted
}

// waiters is a heap, with the least use on top.
type waiters []*waiter

func (q *waiters) Len() int           { return len(*q) }
func (q *waiters) Less(i, j int) bool { return (*q)[i].used < (*q)[j].used }

func (q *waiters) Swap(i, j int) {
	s := *q
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (q *waiters) Push(w any) {
	w.(*waiter).index = len(*q)
	*q = append(*q, w.(*waiter))
}

func (q *waiters) Pop() any {
	last := len(*q) - 1
	w := (*q)[last]
	w.index, (*q)[last], *q = -1, nil, (*q)[:last]
	return w
}
