package window

import (
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// Liars can neither cause an outage nor silence half of a committee. After such a silence the horizon starts again, and the
// seats that it took are away until they report on a live window. A set that lacks one names the weak faults that it could add.
// No late list waits for them: what they prove after the cutoff goes into the addendum.

// longestAway is for how long after a silence a seat can count as away. Any that is still silent may be dead, or a liar.
const longestAway = 5 * time.Minute

// silences is what the next leader must know of them. The leader's heartbeats carry it, and the other replicas pass it on.
type silences struct {
	// Term is that of the leader whose word this is, or 0 if none has been heard.
	Term uint64
	// Resumed is when the cluster started, or its last outage ended.
	Resumed time.Time
	// Last is the end of the last outage, or the last close at which half of some committee was silent if that is later.
	Last time.Time
}

// absentees are the seats of one committee that have not reported since a silence.
type absentees struct {
	seats uint64
	since time.Time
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
	grewAt map[int]time.Time
}

func (b *backlog) begin(at time.Time, known silences) {
	*b = backlog{silences: known, beganAt: at, returnedAt: at, unseen: absentees{math.MaxUint64, known.Last}, grewAt: map[int]time.Time{}}
}

// resume takes the end of the last outage. A cluster's first start is none.
func (b *backlog) resume(head *state.Head, resumed time.Time) {
	if resumed.Sub(b.Resumed) <= Outage/2 {
		return
	}
	known := silences{Term: b.Term, Resumed: resumed}
	if resumed.After(head.Schedule.Close(head.First)) {
		known.Last = resumed
	}
	b.begin(later(b.beganAt, resumed), known)
}

// noteAway tells a live window which seats are away, and learns from it which have gone or come back.
func (b *backlog) noteAway(t *tally, m moment) {
	for len(b.away) < len(t.committees) {
		b.away = append(b.away, b.unseen)
	}
	for i := range t.committees {
		c, a := &t.committees[i], &b.away[i]
		if m.closed.Sub(a.since) > longestAway {
			a.seats = 0
		}
		absent := c.counted &^ (c.atHand() | c.merged)
		if silent := t.phase == finished && c.merged == 0 && t.needs(i); silent {
			*a = absentees{a.seats | absent, later(a.since, m.closed)}
			b.Last = later(b.Last, m.closed)
		}
		c.away |= a.seats
		if t.phase < open && !m.interrupted() {
			if a.seats&c.counted&^absent != 0 {
				b.returnedAt = m.now
			}
			a.seats &= absent
		}
	}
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
		known = silences{}
	}
	known.Term = term
	return known
}
