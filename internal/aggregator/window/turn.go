package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file is the tally of a missed window: it rests, takes a turn at pulling its reports, and in the end is done.

// linesPerFetch bounds the split committees whose reports the leader merges itself in one turn.
const linesPerFetch = 100_000

// turns is the part of a tally that only a missed window has.
type turns struct {
	// unranked says that the window has no set. weak then counts its committees' weak candidates.
	unranked bool
	weak     int
	// delayed says that it closed after the outage.
	delayed bool
	// lean says that some of those were dropped, and must be pulled again before it is ranked.
	lean bool
	// missedAt is when the tally first rested, turnAt when its last turn began, and dueAt when the next should.
	missedAt, turnAt, dueAt time.Time
	// turned says that a turn has ended.
	turned bool
	// byOwners says that in this turn only its owner asks a committee that has no view. That takes a third of the memory.
	byOwners bool
	// ending says that nothing more is waited for. Any further turn only tidies up, and comes first.
	ending bool
}

// needs reports whether more of a committee's reports could change the list.
func (t *tally) needs(committee int) bool {
	c := &t.committees[committee]
	return len(c.doubts) > 0 || t.unranked && !t.lean && c.best != c.counted && c.alerted < len(t.activeEpoch.Committees[committee].Lines)
}

func (t *tally) neededLines() (lines int) {
	for i := range t.committees {
		if t.needs(i) {
			lines += len(t.activeEpoch.Committees[i].Lines)
		}
	}
	return lines
}

// behind reports whether a committee that is needed lacks at least so many reports that are behind older ones.
func (t *tally) behind(least int) bool {
	seats := map[int]uint64{}
	for _, a := range t.holders {
		if a.answers.Before(t.calledAt) {
			continue
		}
		for _, pick := range a.behind {
			c := &t.committees[pick.Committee]
			seats[pick.Committee] |= pick.Seats & c.counted &^ (c.known | c.merged)
			if t.needs(pick.Committee) && count(seats[pick.Committee]) >= least {
				return true
			}
		}
	}
	return false
}

func (t *tally) beginTurn(m moment, b *backlog) *request {
	t.phase, t.byOwners = pulling, !t.turnAt.After(b.GrewAt)
	t.turnAt, t.calledAt = m.now, m.now
	for _, a := range t.holders {
		clear(a.held)
	}
	room := linesPerFetch
	for i := range t.committees {
		c := &t.committees[i]
		if counted := countedSeats(t.head, t.activeEpoch, i); counted != c.counted { // A quarantine has come or gone.
			t.forget(i)
			if c.counted, c.known = counted, c.known&counted; counted == 0 {
				c.doubts = nil
			}
		}
		if c.fetching = c.split && room > 0; c.fetching {
			room -= len(t.activeEpoch.Committees[i].Lines)
		}
	}
	return t.pullRequest(m)
}

// pullRequest names the committees that are needed. With no Call, it ends the turn.
func (t *tally) pullRequest(m moment) *request {
	r := &request{Key: t.key, Pull: true}
	if t.requestedAt = m.now; t.phase == pulling {
		r.Call = t.calledAt
	}
	for i := range t.committees {
		c := &t.committees[i]
		if !t.needs(i) {
			continue
		}
		w := want{Committee: i, Counted: c.counted, Merged: c.merged}
		if c.fetching {
			w.Fetch = c.counted
		} else if t.byOwners && c.merged == 0 && t.phase == pulling {
			owners := t.head.Owners(i)
			w.Asker = owners[max(0, slices.IndexFunc(owners, func(id uint64) bool { return !m.silent(id) }))]
		}
		r.Wants = append(r.Wants, w)
	}
	return r
}

// stepTurn returns what to tell the holders now, if anything. A turn is over when nothing is needed, or all have answered.
func (t *tally) stepTurn(m moment, b *backlog, members, voters []uint64) *request {
	heard := t.heardByMost(m, voters)
	_, answered := t.live(m, members, false)
	if t.neededLines() == 0 || heard && (answered || m.now.Sub(t.calledAt) >= wire.Cutoff) {
		t.endTurn(m, b)
	} else if m.now.Sub(t.requestedAt) < repeat {
		return nil
	}
	return t.pullRequest(m)
}

func (t *tally) endTurn(m moment, b *backlog) {
	split, unasked := false, false
	for i := range t.committees {
		c, held := &t.committees[i], uint64(0)
		t.mergeFetched(i)
		for _, a := range t.holders {
			held |= a.held[i]
		}
		if (c.known|c.merged)&^c.noted != 0 && t.turned { // What the first turn finds may have been there all along.
			b.news[i], b.NewsAt = m.now, m.now
		}
		if t.orphaned(b, i, m, m.now) { // Its silence says nothing of its collectors.
			b.alive[i] = m.now
		}
		c.noted |= c.known | c.merged
		c.split, c.fetching = t.needs(i) && majority(held, c.counted) && !c.covers(held), false
		split, unasked = split || c.split, unasked || t.byOwners && t.needs(i) && c.merged != c.counted
	}
	b.noteTurnout(t, m.now)
	schedule, endsAt, hopeful := t.head.Schedule, b.endsAt(t), t.behind(1)
	expired := t.key.Window < schedule.LastClosed(m.now)-schedule.Horizon()
	if expired { // Collectors have dropped its reports.
		endsAt, hopeful = b.soonestEnd(), false
	}
	t.ending = t.neededLines() == 0 || !t.turnAt.Before(endsAt) && !hopeful
	t.phase, t.dueAt, t.turned = resting, m.now, true
	switch {
	case split || t.ending && unasked:
	case !t.ending:
		if t.dueAt = m.now.Add(min(max(repeat, m.now.Sub(t.missedAt)/8), wire.Cutoff)); t.turnAt.Before(endsAt) {
			t.dueAt = earlier(t.dueAt, endsAt)
		}
	case t.lean:
		t.lean = false
		for i := range t.committees {
			if t.committees[i].best == 0 {
				t.forget(i)
			}
		}
	default:
		t.phase = ended
	}
}

// collect keeps the reports that a holder has sent on, until the turn is over.
func (t *tally) collect(batch reports.Batch) {
	c := &t.committees[batch.Committee]
	if t.phase != pulling || !c.fetching {
		return
	}
	if c.fetched.Findings == nil {
		c.fetched = reports.Batch{Pick: reports.Pick{Committee: batch.Committee}, Findings: make([]wire.Findings, t.activeEpoch.Rule.PerLine)}
	}
	for seat, findings := range batch.Findings {
		if (batch.Seats&c.counted)>>seat&1 == 1 {
			c.fetched.Findings[seat], c.fetched.Seats = findings, c.fetched.Seats|1<<seat
		}
	}
}

func (t *tally) mergeFetched(committee int) {
	c := &t.committees[committee]
	batch := c.fetched
	if c.fetched = (reports.Batch{}); !majority(batch.Seats, c.counted) || c.covers(batch.Seats) {
		return
	}
	if packed, err := mergeBatch(t.activeEpoch, batch, c.counted); err == nil {
		_ = t.takeView(packed) // It was packed here.
	}
}

// dropWeak frees the weak candidates.
func (t *tally) dropWeak() {
	for i := range t.committees {
		if c := &t.committees[i]; len(c.weak) > 0 {
			t.lean, c.weak, c.best = true, nil, 0
		}
	}
	t.weak = 0
}

// forget has a committee's reports pulled as if none had been.
func (t *tally) forget(committee int) {
	c := &t.committees[committee]
	t.weak -= len(c.weak)
	c.merged, c.best, c.weak, c.examined = 0, 0, nil, nil
}
