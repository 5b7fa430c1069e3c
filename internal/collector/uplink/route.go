package uplink

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// seedPatience is how long a collector with no assignment waits for one seed
	// before it tries another as well.
	seedPatience = 2 * time.Second
	// spares is how many routes beyond those wanted are tried at once. A collector
	// without any link tries one more each wire.LinkTimeout. In a large cluster
	// that is busy, a fleet that tried them all would keep it busy for ever.
	spares = 2
)

// A route is the way to one aggregator: idle, being dialled, or linked.
type route struct {
	ticket   atomic.Pointer[ticket]
	address  string
	link     *link              // set while linked
	hangUp   context.CancelFunc // set while dialled or linked
	dialled  time.Time
	failures int // in a row
	// rebuffed says that the last of those was a handshake's.
	rebuffed bool
	// queued and full say what the aggregator told the latest dial, and fulls how often it has lately been overloaded: see countFulls.
	queued, full bool
	fulls        int
	// mute says that the last failure was a timeout. An aggregator that is only busy turns a handshake away sooner.
	mute  bool
	retry time.Time
	// refused says that the aggregator itself ended the last link.
	refused bool
	// kept is that link, while the aggregator keeps its connection and will say when it takes reports again.
	// That lasts until the next link is open, or a fleet that is being called back would dial far and wide meanwhile.
	kept *link
	// retrySpare is retry for a spare link, after a handshake has failed.
	retrySpare time.Time
}

// reconcile walks the routes in order until it has enough that work or soon
// should, dialling those that it passes. It hangs up on the rest only when
// enough are really linked, so a move never leaves a gap. It returns how long
// its work holds if nothing happens.
func (u *Uplink) reconcile(ctx context.Context, links *sync.WaitGroup) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	wanted, patience, untilRecall := wire.Owners, wire.LinkTimeout, u.recall()
	if u.fetched() == nil {
		wanted, patience = 1, seedPatience
	}
	now, wait := time.Now(), min(untilRecall, u.followDuty())
	wait = min(wait, u.seek(ctx, links, now))
	reach := wanted + spares + u.strandedFor(now)
	if !u.stranded.IsZero() {
		wait = min(wait, wire.LinkTimeout)
	}
	linked, expected, busy := 0, 0, false
	for rank, r := range u.routes {
		// A report's copy needs a second link. It is sought further off if the nearer aggregators are down, and not just busy.
		lone := linked == 1 && expected == 0 && !busy
		busy = busy || r.rebuffed && !r.mute
		switch {
		case r == u.search.route:
		case linked >= wanted:
			if u.fetched() != nil { // Until then, any link may prove to be a preferred one.
				r.close()
			}
		case r.link != nil:
			if !r.link.unheard {
				linked++
			}
		case rank >= reach && !lone:
			if u.stranded.IsZero() { // It was dialled for want of any link.
				r.close()
			}
		case linked+expected >= wanted:
		case r.hangUp == nil && u.delay(r, now) > 0:
			wait = min(wait, u.delay(r, now))
			if r.keepsPlace() {
				expected++
			}
		default:
			if r.hangUp == nil {
				u.dial(ctx, r, links)
			}
			if left := r.dialled.Add(r.patience(patience)).Sub(now); left > 0 {
				expected++
				wait = min(wait, left)
			}
		}
	}
	return wait
}

// patience returns for how long a dial is expected to give a link, given how long that is for a route of which nothing is known.
func (r *route) patience(usual time.Duration) time.Duration {
	switch {
	case r.fulls > mostFull || r.fulls == 0 && r.failures > 0 && (!r.queued || r.mute):
		return 0
	case r.queued:
		return longestQueue
	}
	return usual
}

// told takes what an aggregator says of its queue.
func (u *Uplink) told(r *route, word byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	r.queued, r.full = r.queued || word == wire.Queued, r.full || word == wire.Full
}

// strandedFor returns for how many timeouts there has been no link at all.
func (u *Uplink) strandedFor(now time.Time) int {
	if u.hasLink() {
		u.stranded = time.Time{}
		return 0
	}
	if u.stranded.IsZero() {
		u.stranded = now
		u.forgetBackoff()
	}
	return int(now.Sub(u.stranded) / wire.LinkTimeout)
}

func (u *Uplink) dial(ctx context.Context, r *route, links *sync.WaitGroup) {
	ctx, hangUp := context.WithCancel(ctx)
	r.hangUp, r.dialled, r.queued, r.full = hangUp, time.Now(), false, false
	spare := !u.claimFirst(r)
	links.Go(func() {
		defer hangUp()
		err := u.connect(ctx, r, spare)
		u.noteRejection(r, err)
		if u.ended(ctx, r, err) {
			u.warnUnlinked(r, err)
		}
	})
}

func (u *Uplink) warnUnlinked(r *route, why error) {
	u.config.Logger.Warn("no link to aggregator; retrying", "address", r.address, "error", why)
}

// overtakeFirst makes a dial that has just connected the one for the first link, if that one is waiting at a later aggregator.
// In an outage the whole fleet waits at the few that are up. It would stay there when the others
// return, so its first links would take several times as long, and a committee's reports would be scattered.
func (u *Uplink) overtakeFirst(ctx context.Context, r *route) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	waitsFurtherOff := slices.Index(u.routes, u.first) > slices.Index(u.routes, r) && time.Since(u.first.dialled) >= headStart
	if !waitsFurtherOff || ctx.Err() != nil || u.linked() > 0 || r.rebuffed {
		return false
	}
	u.first.close()
	u.first = r
	return true
}

// close ends a route's link or dial, if it has one.
func (r *route) close() {
	if r.hangUp != nil {
		r.hangUp()
		r.link = nil
	}
}

// unlink hands the work of a route's link to the others.
func (u *Uplink) unlink(r *route) {
	r.link = nil
	u.promote()
	if u.first == r {
		u.first = nil
	}
	if u.fetching != nil && u.fetching.route == r {
		u.fetching = nil
		for l := range u.links {
			u.fetchIfStale(l)
		}
	}
}

// ended makes a route idle, and reports whether this is the first of a run of failures.
func (u *Uplink) ended(ctx context.Context, r *route, why error) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	defer u.nudge()
	_, refused := errors.AsType[*wire.Refusal](why)
	cut := r.link != nil && !refused && !errors.Is(why, os.ErrDeadlineExceeded)
	r.hangUp, r.kept = nil, nil
	u.unlink(r)
	// A sound link that was cut is dialled again, rather than replaced and then moved back.
	if ctx.Err() != nil || cut && r.failures == 0 && time.Since(r.dialled) > wire.LinkTimeout {
		return false
	}
	r.countFulls(why)
	if r.retry = u.retryTime(r); errors.Is(why, errHandshake) {
		u.rebuff(r)
	} else {
		r.rebuffed = false
	}
	r.failures, r.mute, r.refused = r.failures+1, errors.Is(why, os.ErrDeadlineExceeded), refused
	return r.failures == 1
}

// followDuty orders the routes for the duty of the next report, and returns how long that holds.
// A new duty may have other owners, so it begins when the lull after the old one's last window ends.
func (u *Uplink) followDuty() time.Duration {
	a, holds := u.fetched(), time.Hour // The seeds may be newer than a recalled list.
	if a == nil {
		return holds
	}
	duty, schedule := &a.Duty, a.Schedule()
	if a.Next != nil && a.Next.FirstWindow != 0 {
		if left := schedule.Close(a.Next.FirstWindow - 1).Add(schedule.Lull()).Sub(u.clock.now()); left > 0 {
			holds = left
		} else {
			duty = a.Next
		}
	}
	if duty != u.duty {
		u.duty = duty
		u.reorder(duty.Aggregators)
	}
	return holds
}

// reorder adopts an assignment's list of aggregators, keeping the links that it still names.
func (u *Uplink) reorder(addresses []string) {
	if len(addresses) == 0 {
		return
	}
	old := u.routes
	u.routes = make([]*route, len(addresses))
	for i, address := range addresses {
		if at := slices.IndexFunc(old, func(r *route) bool { return r.address == address && r != u.search.route }); at >= 0 {
			u.routes[i] = old[at]
			old = slices.Delete(old, at, at+1)
		} else {
			u.routes[i] = &route{address: address}
		}
	}
	for _, r := range old {
		if r == u.search.route {
			u.routes = append(u.routes, r)
		} else {
			r.close()
		}
	}
}
