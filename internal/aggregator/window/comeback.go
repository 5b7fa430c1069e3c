package window

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Liars cannot silence most of a committee, nor cause an outage. The seats that fall silent in that way are away, each until
// it reports on a live window again. A set that lacks one names the weak faults that it could add.
//
// A seat is also stranded if the cause lay with the cluster, which it could not reach. Only then does a late list wait past its
// cutoff. Any other absent seat may be dead or a liar, so the list ends on time, and its addendum waits.

// awayPatience is for how long a committee's seats count as away or stranded, after the last of them has come back.
const awayPatience = backlogPatience

// relinking is how long a merger that has started may take to have its links again.
const relinking = 3 * wire.Cutoff

// comeback is what the next leader must know of that, since an election sends no collector
// away. The leader's heartbeats carry it, and the other replicas pass it on.
type comeback struct {
	// Term is that of the leader whose word this is, or 0 if none has been heard.
	Term uint64
	// Since is when the last outage ended. The others say until when any seat counts as away, and as stranded.
	Since, AwayUntil, StrandedUntil time.Time
	// UnreachedAt is the last close at which most of some committee did not reach the cluster. The horizon counts from then.
	UnreachedAt time.Time
}

// absentees are the seats of one committee that have yet to come back, in the windows that close until some time.
type absentees struct {
	seats uint64
	until time.Time
	// guessed says that the seats are only assumed absent, by a new leader. Their reports then prolong guessedUntil, which is not passed on.
	// Otherwise every election would look like a return, and keep the seats that never report absent for another minute.
	guessed      bool
	guessedUntil time.Time
}

// roll has the absentees of each committee. All the seats of one that it does not have yet are absent until assumed.
type roll struct {
	committees []absentees
	// returnedAt is when a seat last came back.
	assumed, returnedAt time.Time
	// afterOutage says that every seat really was absent at first.
	afterOutage bool
}

// backlog is the leader's knowledge of how the fleet is coming back, which all windows share.
type backlog struct {
	comeback
	// beganAt is when this leader took over, or the last outage ended if that was later.
	beganAt        time.Time
	away, stranded roll
	// grewAt has, by committee, when a missed window last got an answer that its earlier turns had not.
	grewAt map[int]time.Time
}

func (b *backlog) begin(at time.Time, from comeback) {
	*b = backlog{comeback: from, beganAt: at, grewAt: map[int]time.Time{}, away: roll{assumed: from.AwayUntil, returnedAt: at}, stranded: roll{assumed: from.StrandedUntil}}
}

// resume takes the end of the last outage. A cluster's first start is none.
func (b *backlog) resume(head *state.Head, resumed time.Time) {
	if resumed.Sub(b.Since) <= Outage/2 {
		return
	}
	from := comeback{Term: b.Term, Since: resumed}
	if resumed.After(head.Schedule.Close(head.First)) {
		from.AwayUntil, from.StrandedUntil = resumed.Add(awayPatience), resumed.Add(awayPatience)
	}
	b.begin(later(b.beganAt, resumed), from)
	b.away.afterOutage, b.stranded.afterOutage = true, true
}

// callRoll tells a live window which seats are away or stranded, and learns from it which have come back or gone.
func (b *backlog) callRoll(t *tally, m moment) {
	b.AwayUntil, b.StrandedUntil = time.Time{}, time.Time{}
	unreached := t.phase == finished && t.unreached()
	// Each open window keeps its epoch in memory, so one dead committee must not hold every edit of hours.
	affordable := unreached || int64(len(t.head.Earlier)) <= t.head.Schedule.Horizon()
	for i := range t.committees {
		c := &t.committees[i]
		silent := t.phase == finished && c.merged == 0 && t.needs(i)
		if silent && affordable {
			b.UnreachedAt = later(b.UnreachedAt, m.closed)
		}
		c.away |= b.away.call(t, m, i, silent, &b.AwayUntil)
		orphaned := t.orphaned(m, i)
		c.stranded |= b.stranded.call(t, m, i, silent && unreached || orphaned, &b.StrandedUntil)
		if orphaned { // The reports that its mergers had named have gone with them.
			c.stranded |= c.counted
		}
	}
}

// call returns a committee's absentees at a window's close. If it is gone, they are all that
// the window lacks. It moves last up to the end of their absence, if any has yet to come back.
func (r *roll) call(t *tally, m moment, committee int, gone bool, last *time.Time) (seats uint64) {
	for len(r.committees) <= committee {
		r.committees = append(r.committees, absentees{seats: math.MaxUint64, until: r.assumed, guessed: !r.afterOutage})
	}
	c, a := &t.committees[committee], &r.committees[committee]
	absent := c.counted &^ (c.known | c.merged | c.arrived)
	if m.closed.After(later(a.until, a.guessedUntil)) {
		a.seats, a.guessed = 0, false
	}
	if gone {
		a.seats, a.guessed, a.until = a.seats|absent, false, later(a.until, m.closed.Add(wire.Cutoff+awayPatience))
	}
	if seats = a.seats; t.phase < open && !m.interrupted() {
		if a.seats&c.counted&^absent != 0 {
			until := &a.until
			if a.guessed {
				until = &a.guessedUntil
			}
			*until, r.returnedAt = later(*until, m.now.Add(awayPatience)), m.now
		}
		a.seats &= absent
	}
	if a.seats != 0 {
		*last = later(*last, a.until)
	}
	return seats
}

// unreached reports whether over four fifths of a window's reports are absent. So many collectors hardly die together.
func (t *tally) unreached() bool {
	var seats, absent int
	for i := range t.committees {
		c := &t.committees[i]
		if seats += count(c.counted); c.merged == 0 && t.needs(i) { // A new leader has no view of the committees that it does not need.
			absent += count(c.counted &^ (c.known | c.arrived))
		}
	}
	return 5*absent > 4*seats
}

// orphaned reports whether a committee's owners are all mergers that have failed, or have only just returned.
// One that started along with the voters does not count, since that was an outage.
// Each collector finds another aggregator in its own time, so it does not matter how many already have.
func (t *tally) orphaned(m moment, committee int) bool {
	if t.phase == gathering && m.now.Sub(m.start) >= longestDetour {
		return !slices.ContainsFunc(t.linkedOwners(m, committee), func(id uint64) bool { return !t.head.IsMerger(id) || !m.silent(id) })
	}
	return t.phase == finished && t.needs(committee) && !slices.ContainsFunc(t.linkedOwners(m, committee), func(id uint64) bool {
		a := t.holders[id]
		return !t.head.IsMerger(id) || !m.silent(id) && a != nil && (m.closed.Sub(a.started) > relinking || a.started.Sub(m.resumed) < wire.Cutoff)
	})
}

// heldUp reports whether a committee lacks reports that liars alone cannot have kept back.
func (c *committee) heldUp() bool { return c.merged == 0 || c.lacks(c.away) }

// lacks reports whether the committee's view lacks one of some seats that counts.
func (c *committee) lacks(seats uint64) bool { return seats&c.counted&^c.merged != 0 }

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
