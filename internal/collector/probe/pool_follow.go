package probe

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
)

const (
	// mostExtra is how many extra pings a second a collector sends for all its places. They take nothing from the lines' allowance.
	mostExtra = 1000
	// One place gets at most fullPace a second. Its evidence may grow no faster than these make it.
	fullPace = 48.0
	// settledShare of that is enough to see a repair, once a fault is proved.
	settledShare = 0.25
	// A member goes on while the e-value of scattered loss is over followedFrom, whatever its hunch.
	followedFrom = 8
	// A line that has lost so many pings in a row gets no extra ones, until it answers in its turn.
	givenUpAfter = 4
	// sweepAfter is how long a silence lasts before each line is asked. Most harmless bursts are over by then.
	sweepAfter = 3 * time.Second

	// A hunch of so many splits is passed on as a tip, which pays for tipPairs.
	tippingSplits, tipPairs = 4, 40
	// The time between the tips on one place that are heeded doubles from leastTipsApart to mostTipsApart.
	leastTipsApart, mostTipsApart = 5 * time.Second, time.Minute
	// poolLiarsLoad is the most pings a second that those of the largest minority can add to a line.
	poolLiarsLoad = 0.2
)

// worth has the pairs that each split of a hunch pays for. Healthy places have lone splits all the time, so the first are cheap.
var worth = [...]int{3, 8, 16, 32}

// mostHunch bounds the pairs that are owed.
const mostHunch = 200

// A hunch says for how many more pairs a member looks at a place. It only steers, and is no evidence.
type hunch struct{ splits, pairs int }

// split takes a pair of which one ping is overdue, and returns what that added.
func (h *hunch) split() (pairs int) {
	pairs = min(worth[min(h.splits, len(worth)-1)], mostHunch-h.pairs)
	h.splits, h.pairs = h.splits+1, h.pairs+pairs
	return pairs
}

// takeBack undoes a split whose answer was only late.
func (h *hunch) takeBack(pairs int) { h.splits, h.pairs = max(h.splits-1, 0), max(h.pairs-pairs, 0) }

func (h *hunch) spend() { h.pairs = max(h.pairs-1, 0) }

// following is the state of a pool's extra pings.
type following struct {
	hunch  hunch
	next   int           // the line whose go it is
	due    float64       // pings that it has earned and not sent
	lastAt time.Duration // when it last had cause for some
	lookAt time.Duration // when a silent pool gets its next

	// The tips from tippedFrom to tippedAt came close together.
	tippedFrom, tippedAt time.Duration
	earned               []time.Duration // by seat, when it may next tip
}

// follow sends the extra pings of a round, which is so long after the last.
func (p *Prober) follow(elapsed time.Duration) {
	p.suspects = p.suspects[:0]
	p.firstPool++ // None is always the one that finds the allowance spent.
	for i := range p.pools {
		pl := p.pools[(p.firstPool+i)%len(p.pools)]
		suspect := pl.scatter.E(p.now) > followedFrom
		if suspect {
			p.suspects = append(p.suspects, pl)
		} else {
			pl.alibi.pairs, pl.alibi.splits, pl.alibi.cleared = 0, 0, false
		}
		if p.now-pl.fadedAt > benchMemory/10 {
			pl.fade(p.now)
		}
		switch {
		case p.network.down:
			pl.endSilence(p.now)
		case pl.silentAt != never:
			p.followSilence(pl)
		case p.now < pl.alibi.restUntil:
			pl.hunch = hunch{}
			pl.scatter.Forget()
		case suspect || pl.hunch.pairs > 0:
			p.followLoss(pl, suspect, elapsed)
		case p.now-pl.lastAt > 2*glance && pl.singleAt != p.now: // Its last pairs have had their glance.
			pl.hunch.splits = 0
		}
	}
}

// followLoss sends pairs, and single pings to the lines that have lost their last.
func (p *Prober) followLoss(pl *pool, suspect bool, elapsed time.Duration) {
	pace := fullPace
	if pl.scatter.Settled() {
		pace *= settledShare
	}
	if suspect {
		p.sendControls(pl, pace*elapsed.Seconds())
	}
	pl.due, pl.lastAt = min(pl.due+pace*elapsed.Seconds(), 2+fullPace*calmRound.Seconds()), p.now
	if pl.due < 2 && pl.singleAt != p.now {
		return
	}
	e := pl.scatter.E(p.now)
	wanted := func(l *line) bool { return !l.benched() && l.pooled.unanswered < givenUpAfter && l.affords(p.now, e) }
	for pl.singleAt == p.now || pl.due >= 2 && (suspect || pl.hunch.pairs > 0) {
		if !p.sendExtra(pl, wanted) {
			return
		}
		pl.due--
	}
}

// followSilence looks at a pool that does not answer, often enough to prove that soonest. It asks each line once, since a few may be alive.
func (p *Prober) followSilence(pl *pool) {
	if p.now >= pl.lookAt && !pl.silence.Settled() && p.sendExtra(pl, (*line).wasUp) {
		pl.lookAt = p.now + places.LookEvery
	}
	if p.now-pl.silentAt < sweepAfter {
		return
	}
	unasked := func(l *line) bool { return l.pooled.hasAnswered && l.pooled.unanswered == 0 }
	for range 1 + len(pl.lines)/16 {
		if !p.sendExtra(pl, unasked) {
			return
		}
	}
}

// sendExtra pings the next line of a pool that is wanted and has room in its budget. It reports whether there was one.
func (p *Prober) sendExtra(pl *pool, wanted func(*line) bool) bool {
	for range pl.lines {
		pl.next = (pl.next + 1) % len(pl.lines)
		if l := pl.lines[pl.next]; wanted(l) && l.hasRoom(p.now) {
			if !p.extra.AllowN(p.started.Add(p.now), 1) || !p.launch(flight{line: l, extra: true, tipAt: longAgo}) {
				return false
			}
			p.enlist(l)
			if pl.onHearsay(p.now) {
				l.pooled.allowance.hearsay.add(p.now)
			}
			return true
		}
	}
	return false
}

// onHearsay reports whether the pool has lately been tipped, and this member has little evidence of its own.
func (pl *pool) onHearsay(now time.Duration) bool {
	return now-pl.tippedAt <= 2*mostTipsApart && pl.scatter.E(now) <= followedFrom
}

// hasRoom reports whether the line has just had a moment for a fast probe, and has not used it. At those moments the members'
// pings interleave. At any others they would bunch, and a modem that has little saved would lose some.
func (l *line) hasRoom(now time.Duration) bool {
	since := (l.pace - (l.turnAt-now)%l.pace) % l.pace
	unused := since < 2*calmRound && l.pooled.pingedAt < now-since
	return unused && l.fastAt == never && l.pooled.hasAnswered && l.sturdy()
}

// PoolTipEvery returns how often each member may tip a pool of so many lines.
func PoolTipEvery(seats, lines int) time.Duration {
	const pings = 2 * tipPairs * 3 / 2 // Half as many again are for the splits that a healthy place has among them.
	liars := max((seats-1)/2, 1)
	return time.Duration(float64(liars*seats*pings) / float64(lines) / poolLiarsLoad * float64(time.Second))
}

// PoolTipsApart returns how long after one of a series of tips the next is heeded. A member has few to give on one fault,
// and liars must not spend all theirs at once.
func PoolTipsApart(series time.Duration) time.Duration {
	return min(leastTipsApart+series, mostTipsApart)
}

// spend reports whether a seat may tip a pool now, and if so counts the tip. Early is the allowance for a tip's trip.
func (pl *pool) spend(seat int, now, early time.Duration) bool {
	seats := pl.lines[0].Seats
	if len(pl.earned) != seats {
		pl.earned = make([]time.Duration, seats)
	}
	if seat < 0 || seat >= seats || now+early < max(pl.earned[seat], pl.tippedAt+PoolTipsApart(pl.tippedAt-pl.tippedFrom)) {
		return false
	}
	if now-pl.tippedAt > 2*mostTipsApart {
		pl.tippedFrom = now
	}
	pl.earned[seat], pl.tippedAt = max(now, pl.earned[seat])+PoolTipEvery(seats, len(pl.lines)), now
	return true
}

// tipPool tells the others of a hunch that has grown strong.
func (p *Prober) tipPool(pl *pool) {
	l := pl.lines[0]
	if pl.hunch.splits >= tippingSplits && !pl.scatter.Settled() && l.Seats > 1 && pl.spend(l.Seat, p.now, 0) {
		p.Places.TipPlace(l.Line)
	}
}

// hearPoolTip takes another member's.
func (p *Prober) hearPoolTip(tip Tip) {
	l := p.lines[tip.Line]
	if l == nil || l.pooled.pool == nil || tip.Seat == l.Seat {
		return
	}
	if pl := l.pooled.pool; pl.spend(tip.Seat, p.now, timeout) {
		pl.prompt(p.now)
		pl.hunch = hunch{max(pl.hunch.splits, len(worth)-1), max(pl.hunch.pairs, tipPairs)}
	}
}
