package gather

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
)

const (
	// pace is the least time between two censuses of one shard, and retry the time after one that failed.
	pace  = 5 * time.Millisecond
	retry = 50 * time.Millisecond
	// tick is how often the limits are looked at while nothing else happens.
	tick = 20 * time.Millisecond
	// rollCall is how often the whole fleet's attendance is taken. Between times, only reports count as signs of life.
	rollCall = 500 * time.Millisecond
	// A window that has been open for long is followed less closely, so that a
	// backlog cannot starve the leader: it rests for this part of its age, up to longestRest.
	restShare   = 50
	longestRest = 200 * time.Millisecond

	countTimeout = 2 * time.Second
	orderTimeout = 5 * time.Second
)

// Gatherer gathers windows for one term of leadership. It is safe for concurrent use.
type Gatherer struct {
	Mesh   *peer.Mesh
	Own    *shard.Shard
	Clock  *clock.Clock
	Roster *Roster
	Streak *Streak
	// Since is when the leadership began.
	Since time.Time
	// HeadStart may be nil.
	HeadStart *HeadStart
}

// run is the gathering of one window. Only the goroutine that reads news touches tally.
type run struct {
	*Gatherer
	// leader gives the limits. It is nil during a head start.
	leader atomic.Pointer[Gatherer]
	head   *state.Head
	term   *state.Term
	key    shard.Key
	tally  *Tally
	news   chan func()
	// began is by this machine's clock, and start by the cluster's.
	began, start time.Time
	// heard has the seats that the censuses since the last look have heard from.
	heard []uint64
	// called is when that look was.
	called time.Time
}

// rest shrinks again near the cutoff, after which the deadline leaves no time for it.
func (r *run) rest() time.Duration {
	left := r.limits().Cutoff.Sub(r.Clock.Now())
	return min(longestRest, time.Since(r.began)/restShare, max(left/4, -left/restShare))
}

// Gather returns the set of a window that has closed. It fails only if ctx ends.
func (g *Gatherer) Gather(ctx context.Context, head *state.Head, window int64) (*Set, error) {
	if a := g.HeadStart.claim(head, window); a != nil {
		return a.finish(ctx, g)
	}
	r := g.newRun(head, window)
	r.leader.Store(g)
	return r.gather(ctx)
}

func (g *Gatherer) newRun(head *state.Head, window int64) *run {
	term := head.TermFor(window)
	return &run{
		Gatherer: g, head: head, term: term, key: shard.Key{Window: window, Epoch: term.Number}, news: make(chan func(), 64),
		began: time.Now(), start: g.Clock.Now(), heard: make([]uint64, len(term.Committees)),
	}
}

func (r *run) limits() Limits {
	closed, now := r.head.Schedule.Close(r.key.Window), r.Clock.Now()
	if leader := r.leader.Load(); leader != nil {
		return LimitsFor(closed, now.Add(-leader.Streak.Extend(0)), leader.Since, r.start)
	}
	return LimitsFor(closed, now, now, r.start) // The cutoff recedes.
}

func (r *run) gather(ctx context.Context) (*Set, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.tally = NewTally(r.head, r.term, r.Mesh.Self(), r.limits())
	for _, aggregator := range r.head.Aggregators {
		go r.count(ctx, aggregator.ID)
	}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		case take := <-r.news:
			take()
		}
		for range len(r.news) {
			(<-r.news)()
		}
		now := r.Clock.Now()
		r.tally.limits = r.limits() // They move if the whole cluster was frozen meanwhile.
		// A new leader does not sit out a timeout that has already passed, which could cost the deadline.
		for _, aggregator := range r.head.Aggregators {
			if r.Mesh.Silence(aggregator.ID) >= countTimeout {
				r.tally.Forgo(aggregator.ID)
			}
		}
		r.callRoll(now)
		orders := r.tally.Orders(now)
		if set, done := r.tally.Done(now); done {
			if r.leader.Load() != nil {
				r.Roster.Awaited(r.term, r.heard, now) // For the next window.
			}
			set.withhold()
			set.Timeline = r.tally.timeline
			return set, nil
		}
		for _, order := range orders {
			go r.carry(ctx, order)
		}
		time.Sleep(r.rest())
	}
}

// callRoll updates the awaited seats, if that is due or one that was gone has been heard.
func (r *run) callRoll(now time.Time) {
	if r.leader.Load() == nil { // A candidate may be cut off, and would take the fleet for gone.
		return
	}
	if time.Since(r.called) >= rollCall || !r.tally.Awaits(r.heard) {
		r.tally.Await(r.Roster.Awaited(r.term, r.heard, now))
		r.called = time.Now()
		clear(r.heard)
	}
}

// count follows one shard's census until ctx ends.
func (r *run) count(ctx context.Context, id uint64) {
	var version uint64
	var called time.Time
	for graced, told := false, false; ; {
		asked := r.Clock.Now()
		if !told && !asked.Before(r.limits().Cutoff) {
			told, version = true, 0 // The window waits for this census, so the shard must not wait for news.
		}
		brief := version != 0 && time.Since(called) < rollCall
		ask := shard.Count{Key: r.key, Version: version, Brief: brief}
		if !graced { // A line that would be blind waits for the first census after the grace.
			left := r.limits().Due.Sub(asked)
			graced, ask.Within = left <= 0, max(left, 1)
		}
		census, err := call(ctx, r.Mesh, shard.CountCall, id, ask, countTimeout)
		if version = census.Version; !brief {
			called = time.Now()
		}
		pause := pace
		// A disk from before a restore may hold another epoch under the same number.
		if err != nil || len(census.Held) != len(r.term.Committees) {
			census, pause = shard.Census{}, retry
		}
		r.tell(ctx, func() {
			r.tally.Counted(id, census.Held, asked)
			r.tally.Expect(census.Punctual)
			for _, masks := range [][]uint64{census.Heard, census.Held} {
				for committee, seats := range masks {
					r.heard[committee] |= seats
				}
			}
		})
		if clock.Sleep(ctx, max(pause, 2*r.rest())) != nil {
			return
		}
	}
}

// carry takes an order to its shard. One that fails is given again by the tally.
func (r *run) carry(ctx context.Context, order Order) {
	selection := shard.Selection{Key: r.key, Picks: order.Picks}
	if order.Lend {
		if loans, err := call(ctx, r.Mesh, shard.LendCall, order.Shard, selection, orderTimeout); err == nil {
			r.Own.Adopt(r.key, loans)
		}
		r.tell(ctx, func() { r.tally.Lent(order) })
		return
	}
	views, err := call(ctx, r.Mesh, shard.MergeCall, order.Shard, selection, orderTimeout)
	if err != nil {
		views = nil
	}
	for i, view := range views {
		views[i].Contested = r.standing(view.Committee, view.Contested)
	}
	r.tell(ctx, func() { r.tally.Merged(order, views) })
}

func (r *run) tell(ctx context.Context, take func()) {
	select {
	case r.news <- take:
	case <-ctx.Done():
	}
}

// call outlives ctx, since cancelling a request closes its connection, and the
// next window would pay for a handshake.
func call[Request, Reply any](ctx context.Context, mesh *peer.Mesh, method peer.Method[Request, Reply], id uint64, request Request, timeout time.Duration) (Reply, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	return method.Call(ctx, mesh, id, request)
}
