package window

import (
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A silent minority may be liars, for whom nothing waits past the cutoff. But liars cannot silence most of a committee,
// nor cause an outage. The seats that fall silent in that way are away, each until it reports on a live window again.

// awayPatience is for how long a committee's seats count as away, after the last of them has come back.
const awayPatience = backlogPatience

// comeback is what the next leader must know of that, since an election sends no collector
// away. The leader's heartbeats carry it, and the other replicas pass it on.
type comeback struct {
	// Term is that of the leader whose word this is, or 0 if none has been heard.
	Term uint64
	// Since is when the last outage ended, and AwayUntil until when any seat counts as away.
	Since, AwayUntil time.Time
}

// absentees are the seats of one committee that are away, in the windows that close until some time.
type absentees struct {
	seats uint64
	until time.Time
}

// backlog is the leader's knowledge of how the fleet is coming back, which all windows share.
type backlog struct {
	comeback
	// beganAt is when this leader took over, or the last outage ended if that was later. returnedAt is when a seat last came back.
	beganAt, returnedAt time.Time
	// away is by committee. All the seats of one that it does not have yet are away until assumed.
	away    []absentees
	assumed time.Time
}

func (b *backlog) begin(at time.Time, from comeback) {
	*b = backlog{comeback: from, beganAt: at, returnedAt: at, assumed: from.AwayUntil}
}

// resume takes the end of the last outage. A cluster's first start is none.
func (b *backlog) resume(head *state.Head, resumed time.Time) {
	if resumed.Sub(b.Since) <= Outage/2 {
		return
	}
	from := comeback{Term: b.Term, Since: resumed}
	if resumed.After(head.Schedule.Close(head.First)) {
		from.AwayUntil = resumed.Add(awayPatience)
	}
	b.begin(later(b.beganAt, resumed), from)
}

// callRoll tells a live window which seats are away, and learns from it which have come back or gone.
func (b *backlog) callRoll(t *tally, m moment) {
	for len(b.away) < len(t.committees) {
		b.away = append(b.away, absentees{math.MaxUint64, b.assumed})
	}
	b.AwayUntil = time.Time{}
	for i := range t.committees {
		c, a := &t.committees[i], &b.away[i]
		absent := c.counted &^ (c.known | c.merged | c.arrived)
		if t.phase == finished && c.merged == 0 && t.needs(i) {
			*a = absentees{a.seats | absent, later(a.until, m.closed.Add(wire.Cutoff+awayPatience))}
		}
		if m.closed.After(a.until) {
			a.seats = 0
		}
		c.away |= a.seats
		if t.phase < open && !m.interrupted() {
			if a.seats&c.counted&^absent != 0 {
				a.until, b.returnedAt = later(a.until, m.now.Add(awayPatience)), m.now
			}
			a.seats &= absent
		}
		if a.seats != 0 {
			b.AwayUntil = later(b.AwayUntil, a.until)
		}
	}
}

// heldUp reports whether a committee lacks reports that liars alone cannot have kept back.
func (c *committee) heldUp() bool {
	return c.merged == 0 || c.away&c.counted&^c.merged != 0
}

// hearComeback keeps the newest word. Within a term, only the leader's own can be newer. It needs n.mu.
func (n *Node) hearComeback(note note) {
	if heard := note.Comeback; heard != nil && (heard.Term > n.comeback.Term || heard.Term == n.comeback.Term && heard.Term == note.Leads) {
		n.comeback = *heard
	}
}

// tellComeback has the leader's next heartbeats carry what it knows now.
func (n *Node) tellComeback(c comeback) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.Term >= n.comeback.Term {
		n.comeback = c
	}
}

// takeOver returns what a new leader starts from.
func (n *Node) takeOver(now time.Time) comeback {
	_, term := n.Leader()
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.comeback
	if later(c.Since, c.AwayUntil.Add(-awayPatience)).After(now.Add(Outage)) { // The cluster's time can be set back.
		c = comeback{}
	}
	c.Term = term
	return c
}
