package uplink

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file says when a route may be dialled. A whole fleet loses its links at
// once, and one link is enough for a report to count. So a collector hurries for
// its first link, and leaves the rest until they cost nobody anything.
// Everything here needs u.mu.

const (
	// Retries start at firstBackoff and double up to maxBackoff. Each waits a random half or more of that.
	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 2 * time.Second
	// headStart is how long the dial for a first link runs alone.
	headStart = 500 * time.Millisecond
	// longestQueue is a little over the time for which an aggregator keeps a handshake waiting.
	longestQueue = 9 * time.Second
	// handshakeTime is about what a link costs an aggregator.
	handshakeTime = time.Millisecond
	// mostRebuffs is how often in a row an owner may turn a spare link away, and not be replaced.
	mostRebuffs = 3
)

// crowding stretches the waits in a large cluster, where each aggregator has more
// collectors, and a refusal is not free. It is 1 up to nine aggregators, and 4 from twenty.
func (u *Uplink) crowding() time.Duration { return time.Duration(min(max(1, len(u.routes)/5), 4)) }

// delay returns how long an idle route must still wait.
func (u *Uplink) delay(r *route, now time.Time) time.Duration {
	delay := r.retry.Sub(now)
	if u.hasLink() {
		if r != u.routes[0] && r.ticket.Load() == nil { // A resumed link costs little, and guards against the next failure.
			delay = max(delay, u.fleetLinked().Sub(now))
		}
		return max(delay, r.retrySpare.Sub(now), u.staggered.Sub(now), u.lull(now))
	}
	if left := u.firstInFlight(now); left > 0 {
		delay = max(delay, min(left, r.retrySpare.Sub(now)), u.first.dialled.Add(headStart*u.crowding()).Sub(now))
	}
	// A far route goes at the end of a round, never between two.
	if u.far(r) && (r.retry.After(u.failed) || now.Sub(u.failed) > firstBackoff) {
		delay = max(delay, u.round.Sub(now))
	}
	return delay
}

// far reports whether a route is one that only a collector long without any link tries.
func (u *Uplink) far(r *route) bool { return slices.Index(u.routes, r) >= wire.Owners+spares }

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

// stagger spreads a large fleet's next spare links over some seconds.
func (u *Uplink) stagger() {
	u.staggered = time.Now().Add(time.Duration(u.luck * float64((u.crowding()-1)*maxBackoff)))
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

// rebuff paces a route whose handshake has failed. The time that it waited in the
// aggregator's queue counts: that cost nothing, and in an outage it is the best place to be.
func (u *Uplink) rebuff(r *route) {
	r.rebuffs++
	r.retrySpare = r.dialled.Add(jitter(longestQueue * min(u.crowding(), 2*time.Duration(r.rebuffs))))
	if time.Since(r.dialled) > wire.LinkTimeout {
		r.retry = time.Now()
	}
	if at := slices.Index(u.routes, r); at >= 0 && u.queuesSingly() {
		u.routes = append(slices.Delete(u.routes, at, at+1), r)
		next := r.dialled.Add(jitter(longestQueue))
		for _, other := range u.routes {
			other.retry = next
		}
	}
}

// queuesSingly reports whether the collector waits at one seed after another. Without
// an assignment it has no report to lose, and a large fleet that tried several at once would get nowhere.
func (u *Uplink) queuesSingly() bool { return u.Assignment() == nil && u.crowding() > 1 }

// worthAwaiting reports whether a route keeps its place although it has turned a spare link
// away. In a large cluster that means a rush, in which any other link would only have to be moved.
func (u *Uplink) worthAwaiting(r *route) bool {
	return u.crowding() > 1 && u.hasLink() && 0 < r.rebuffs && r.rebuffs <= mostRebuffs
}

func jitter(backoff time.Duration) time.Duration { return backoff - rand.N(backoff/2) }

// retryTime returns when to dial a route that has just failed. A collector with
// no link tries its nearest routes in rounds, at most 4 s apart and in order, so that
// after an outage a committee's reports are in time and meet at one owner.
func (u *Uplink) retryTime(r *route) time.Time {
	now := time.Now()
	u.failed = now
	after := func(stretch time.Duration) time.Time {
		return now.Add(jitter(min(firstBackoff<<min(r.failures, 8), maxBackoff) * stretch))
	}
	switch {
	case u.hasLink():
		return after(u.crowding())
	case u.far(r):
		return after(u.crowding() * u.crowding())
	case !now.Before(u.round):
		u.round = after(min(u.crowding(), 2))
	}
	return u.round
}

// forgetBackoff is called when the last link is lost. The waits that suit spare links are then too long.
func (u *Uplink) forgetBackoff() {
	for _, r := range u.routes {
		if r.retry.After(u.round) {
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
