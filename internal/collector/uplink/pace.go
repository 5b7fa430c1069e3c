package uplink

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file says when a route may be dialled. A whole fleet loses its links at
// once, and one link is enough for a report to count. So a collector hurries for
// its first link, and leaves the rest until they cost nobody anything.
//
// An aggregator that is down and one that is overloaded need opposite answers, so the overloaded one says
// that it is: see wire.QueueHint. It then keeps its place, and is asked half as often each time that it is full.
// A rush of any size therefore costs each collector a few refusals. Everything here needs u.mu.

const (
	// Retries start at firstBackoff and double up to maxBackoff. Each waits a random half or more of that.
	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 2 * time.Second
	// headStart is how long the dial for a first link runs alone, and queuedStart how long if it is known to be in a queue.
	headStart   = 500 * time.Millisecond
	queuedStart = 2 * time.Second
	// longestQueue is a little over the time for which an aggregator keeps a handshake waiting.
	longestQueue = 9 * time.Second
	// handshakeTime is about what a link costs an aggregator.
	handshakeTime = time.Millisecond
	// slowRefusal is more than the round trips of any refusal.
	slowRefusal = 500 * time.Millisecond
	// mostFull is how often in a row an owner may be full and not be replaced. The wait for it doubles as often.
	mostFull = 3
)

// delay returns how long an idle route must still wait.
func (u *Uplink) delay(r *route, now time.Time) time.Duration {
	delay := max(r.retry.Sub(now), u.knownOut(r, now))
	if u.hasLink() {
		if r != u.routes[0] && r.ticket.Load() == nil { // A resumed link costs little, and guards against the next failure.
			delay = max(delay, u.fleetLinked().Sub(now))
		}
		return max(delay, r.retrySpare.Sub(now), u.lull(now))
	}
	if u.far(r) && u.ownersParked() { // The nearest others are tried as usual, since the owners alone may be cut off.
		delay = max(delay, u.outagePause(r)-min(now.Sub(r.dialled), now.Sub(u.stranded)))
	}
	if left := u.firstInFlight(now); left > 0 {
		alone := headStart
		if u.first.queued {
			alone = queuedStart
		}
		delay = max(delay, min(left, r.retrySpare.Sub(now)), u.first.dialled.Add(alone).Sub(now))
	}
	// A far route goes at the end of a round, never between two.
	if u.far(r) && (r.retry.After(u.failed) || now.Sub(u.failed) > firstBackoff) {
		delay = max(delay, u.round.Sub(now))
	}
	return delay
}

// ownersParked reports whether all owners are up, and take no reports. The whole cluster is then likely to be without a leader.
func (u *Uplink) ownersParked() bool {
	owners := u.routes[:min(wire.Owners, len(u.routes))]
	return !slices.ContainsFunc(owners, func(r *route) bool { return !r.parked() })
}

// outagePause is how long a far aggregator is left alone meanwhile: the further off, the longer. A large fleet's dials
// would otherwise keep the returning voters from reaching each other, and scatter its reports over whoever answered first.
func (u *Uplink) outagePause(r *route) time.Duration {
	a := u.Assignment()
	if a == nil {
		return 0
	}
	beyond := slices.Index(u.routes, r) - wire.Owners - spares + 1
	return time.Duration((1 + u.luck) * float64(time.Duration(10*beyond*a.Senders)*handshakeTime))
}

// ring is 0 for the routes that any collector tries, and counts outwards in groups of as many.
func (u *Uplink) ring(r *route) time.Duration {
	return time.Duration(slices.Index(u.routes, r) / (wire.Owners + spares))
}

// far reports whether a route is one that only a collector long without any link tries.
func (u *Uplink) far(r *route) bool { return u.ring(r) > 0 }

// lull returns how much longer the newest report's window should be left to be
// decided. The owners that remain hold the report, and a handshake would only slow them.
func (u *Uplink) lull(now time.Time) time.Duration {
	a := u.Assignment()
	if a == nil || len(u.pending) == 0 {
		return 0
	}
	schedule := a.Schedule()
	lull := schedule.Lull() + time.Duration(u.luck*float64(schedule.Lull())/3)
	left := schedule.Close(u.pending[len(u.pending)-1].window).Add(lull).Sub(u.clock.at(now))
	if left > lull+schedule.Lull()/10 { // The window has yet to close.
		return 0
	}
	return left
}

// fleetLinked returns when this collector's turn for spare links comes, if the whole fleet began to link when it did.
// First links then have the aggregators to themselves, and spare ones wait here, where they hold no memory.
func (u *Uplink) fleetLinked() time.Time {
	a := u.Assignment()
	if a == nil {
		return u.linkedAt
	}
	firstLinks := time.Duration(a.Senders) * handshakeTime
	return u.linkedAt.Add(firstLinks + time.Duration(u.luck*float64((wire.Owners-1)*firstLinks)))
}

// claimFirst reports whether a dial that starts now is the one for a first link. A collector that looks
// past its silent owners does not spend that on one that has sent it away, since spare links wait for the set.
func (u *Uplink) claimFirst(r *route) bool {
	if u.hasLink() || u.firstInFlight(time.Now()) > 0 || r.refused && u.linked() > 0 {
		return false
	}
	u.first = r
	return true
}

// firstInFlight returns how much longer the dial for a first link counts as one, if there is any.
func (u *Uplink) firstInFlight(now time.Time) time.Duration {
	if u.first == nil {
		return 0
	}
	return u.first.dialled.Add(longestQueue).Sub(now)
}

// countFulls notes how a dial has ended. An aggregator that takes no reports fills up however idle
// it is, and must be found soon when it opens. So it counts as overloaded only if it is slow even to refuse.
func (r *route) countFulls(why error) {
	switch {
	case r.full && (r.queued || time.Since(r.dialled) > slowRefusal):
		r.fulls = min(r.fulls+1, mostFull+1)
	case r.full:
		r.fulls = max(0, r.fulls-1)
	case !os.IsTimeout(why): // One that is far behind does not even accept.
		r.fulls = 0
	}
}

// rebuff paces a route whose handshake has failed. The time that it waited in the
// aggregator's queue counts: that cost nothing, and in an outage it is the best place to be.
func (u *Uplink) rebuff(r *route) {
	r.rebuffed = true
	fulls := 0 // Each aggregator that is overloaded says that the others are too.
	for _, other := range u.routes {
		fulls += other.fulls
	}
	if r.retrySpare = r.dialled.Add(jitter(longestQueue)); r.fulls > 0 {
		r.retrySpare = r.dialled.Add(jitter(longestQueue << min(max(fulls, 1)-1, mostFull)))
		r.retry = r.dialled.Add(jitter(maxBackoff << (r.fulls - 1)))
	} else if time.Since(r.dialled) > wire.LinkTimeout {
		r.retry = time.Now()
	}
	// Any seed can give the assignment, and until then there is no report to lose. So the collector asks one after another.
	if at := slices.Index(u.routes, r); at >= 0 && r.full && u.fetched() == nil {
		u.routes = append(slices.Delete(u.routes, at, at+1), r)
		next := r.dialled.Add(jitter(longestQueue))
		for _, other := range u.routes {
			other.retry = next
		}
	}
}

// keepsPlace reports whether an idle route is waited for, because it takes reports and
// was full. That means a rush, in which any other link would only have to be moved.
func (r *route) keepsPlace() bool { return r.queued && 0 < r.fulls && r.fulls <= mostFull }

// endOutage is called when a first link opens. Aggregators that were full while they took no reports may take them now.
func (u *Uplink) endOutage() {
	u.linkedAt = time.Now()
	for _, r := range u.routes {
		if soon := u.linkedAt.Add(rand.N(longestQueue)); r.fulls > 0 && !r.queued && r.retrySpare.After(soon) {
			r.retry, r.retrySpare, r.fulls = soon, soon, 0
		}
	}
}

func jitter(backoff time.Duration) time.Duration { return backoff - rand.N(backoff/2) }

// retryTime returns when to dial a route that has just failed. A collector with
// no link tries its nearest routes in rounds, at most 2 s apart and in order, so that
// after an outage a committee's reports are in time and meet at one owner.
func (u *Uplink) retryTime(r *route) time.Time {
	now := time.Now()
	u.failed = now
	after := func(stretch time.Duration) time.Time {
		return now.Add(jitter(min(firstBackoff<<min(r.failures, 8), maxBackoff) * stretch))
	}
	switch {
	case u.hasLink():
		return after(1)
	case u.far(r):
		return after(u.ring(r) * u.ring(r))
	case !now.Before(u.round):
		u.round = after(1)
	}
	return u.round
}

// forgetBackoff is called when the last link is lost. The waits that suit spare links are then too long.
func (u *Uplink) forgetBackoff() {
	for _, r := range u.routes {
		if r.fulls == 0 && r.retry.After(u.round) {
			r.retry = u.round
		}
	}
}

// hasLink reports whether there is a link that seems to work.
func (u *Uplink) hasLink() bool {
	for l := range u.links {
		if !l.unheard {
			return true
		}
	}
	return false
}

// lookFurther has other aggregators dialled as if there were no link, if none has sent anything since so
// many frames were received. The links stay, since they may be only slow. For the same reason a large fleet takes turns.
func (u *Uplink) lookFurther(received uint64) {
	var turn time.Duration
	if a := u.Assignment(); a != nil {
		turn = time.Duration(u.luck * float64(time.Duration(a.Senders)*handshakeTime))
	}
	time.AfterFunc(turn, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.received.Load() != received {
			return
		}
		for l := range u.links {
			l.unheard = true
		}
		u.nudge()
	})
}
