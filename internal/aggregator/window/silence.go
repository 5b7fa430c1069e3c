package window

import (
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Liars can neither cause an outage nor silence half of a committee. After such a silence the horizon starts again, and the
// seats that it took are away until they report on a live window. A set that lacks one names the weak faults that it could add.
// No late list waits for them: what they prove after the cutoff goes into the addendum.

// awayPatience is for how long a committee's seats count as away, after the last of them has come back. Any that is still
// silent may be dead, or a liar, and must not keep borderline lines undecided.
const awayPatience = time.Minute

// silences is what the next leader must know of them. The leader's heartbeats carry it, and the other replicas pass it on.
type silences struct {
	// Term is that of the leader whose word this is, or 0 if none has been heard.
	Term uint64
	// Resumed is when the cluster started, or its last outage ended.
	Resumed time.Time
	// Last is the end of the last outage, or the last close at which half of some committee was silent if that is later.
	Last time.Time
	// AwayUntil is the last close at which any seat counts as away.
	AwayUntil time.Time
}

// absentees are the seats of one committee that have not reported since a silence, in the windows that close until some time.
type absentees struct {
	seats uint64
	until time.Time
	// assumed says that a new leader has only assumed them away. Their reports then prolong assumedUntil, which is not passed on.
	// Otherwise every election would look like a return, and keep a seat that never reports away for another minute.
	assumed      bool
	assumedUntil time.Time
}

// noteReturn prolongs the wait for the rest, since one of them has come back.
func (a *absentees) noteReturn(now time.Time) {
	if a.assumed {
		a.assumedUntil = later(a.assumedUntil, now.Add(awayPatience))
	} else {
		a.until = later(a.until, now.Add(awayPatience))
	}
}

// backlog is the leader's knowledge of the fleet, which all windows share.
type backlog struct {
	silences
	// beganAt is when this leader took over, or the last outage ended if that was later.
	beganAt time.Time
	// away is by committee. Any that is beyond its end is like unseen: a new leader has seen no seat come back.
	away   []absentees
	unseen absentees
	// returnedAt is when a seat that was away last reported.
	returnedAt time.Time
	// grewAt has, by committee, when a missed window last got an answer that its earlier turns had not.
	// Only the missed windows' copy has any.
	grewAt map[int]time.Time
}

func (b *backlog) begin(at time.Time, known silences) {
	*b = backlog{silences: known, beganAt: at, returnedAt: at, unseen: absentees{seats: math.MaxUint64, until: known.AwayUntil, assumed: true}}
}

// resume takes the end of the last outage. A cluster's first start is none.
// A small step of the clocks moves an old end too, so no silence since then may be forgotten.
func (b *backlog) resume(head *state.Head, resumed time.Time) {
	if resumed.Sub(b.Resumed) <= Outage/2 {
		return
	}
	known := b.silences
	known.Resumed = resumed
	if resumed.After(head.Schedule.Close(head.First)) {
		known.Last, known.AwayUntil = later(known.Last, resumed), later(known.AwayUntil, resumed.Add(awayPatience))
	}
	b.begin(later(b.beganAt, resumed), known)
	b.unseen.assumed = false // An outage really takes every seat away.
}

// noteAway tells a live window which seats are away, and learns from it which have gone or come back.
func (b *backlog) noteAway(t *tally, m moment) {
	for len(b.away) < len(t.committees) {
		b.away = append(b.away, b.unseen)
	}
	b.AwayUntil = time.Time{}
	for i := range t.committees {
		c, a := &t.committees[i], &b.away[i]
		if m.closed.After(later(a.until, a.assumedUntil)) {
			a.seats, a.assumed = 0, false
		}
		absent := c.counted &^ (c.atHand() | c.merged)
		if t.halfSilent(i) {
			a.seats, a.assumed, a.until = a.seats|absent, false, later(a.until, m.closed.Add(wire.Cutoff+awayPatience))
			b.Last = later(b.Last, m.closed)
		}
		c.away |= a.seats
		if t.phase < open && !m.interrupted() {
			if a.seats&c.counted&^absent != 0 {
				b.returnedAt = m.now
				a.noteReturn(m.now)
			}
			a.seats &= absent
		}
		if a.seats != 0 {
			b.AwayUntil = later(b.AwayUntil, a.until)
		}
	}
}

// halfSilent reports whether too few of a committee have reported for any of its lines to alert.
// Where some seats are quarantined, that few can still make a view. It may leave no line in doubt, so the window ends with its set.
func (t *tally) halfSilent(committee int) bool {
	merged := t.committees[committee].merged
	if merged == 0 {
		return t.phase == finished && t.needs(committee)
	}
	return (t.phase == gathered || t.phase == finished) && count(merged) < t.activeEpoch.Merger.Need()
}

// hearSilences keeps the newest word. Within a term, only the leader's own can be newer. It needs n.mu.
func (n *Node) hearSilences(note note) {
	heard := note.Silences
	if heard != nil && (heard.Term > n.silences.Term || heard.Term == n.silences.Term && heard.Term == note.Leads) {
		n.silences = *heard
	}
}

// tellSilences has the leader's next heartbeats carry what it knows now.
func (n *Node) tellSilences(known silences) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if known.Term >= n.silences.Term {
		n.silences = known
	}
}

// takeOver returns what a new leader starts from.
func (n *Node) takeOver(now time.Time) silences {
	_, term := n.Leader()
	n.mu.Lock()
	defer n.mu.Unlock()
	known := n.silences
	if later(known.Resumed, known.Last).After(now.Add(Outage)) { // The cluster's time can be set back.
		known = silences{Last: earlier(known.Last, now), AwayUntil: earlier(known.AwayUntil, now.Add(awayPatience))}
	}
	known.Term = term
	return known
}
