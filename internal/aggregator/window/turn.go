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
	// partial says that it has given up on some committee, and so can never be complete.
	partial bool
	// lean says that its weak lines were dropped, and must be pulled again before it ends.
	lean bool
	// missedAt is when the tally first rested, turnAt when its last turn began, and dueAt when the next should.
	missedAt, turnAt, dueAt time.Time
	// thorough says that its last turn got all that could be got, and overstayed that its list has also waited long enough.
	thorough, overstayed bool
	// extra says that its turn is beside a batch, and does not hold up the next.
	extra bool
	// scattered says that its last turn found some committee split, whose reports the next must fetch.
	scattered bool
	// expectant says that its last turn lacked reports of a committee that is still coming back.
	expectant bool
	// byOwners says that in this turn only its owner asks a committee that has no view. That takes a third of the memory.
	byOwners bool
	// insistent says that this turn also asks the seats that have said that they have no report.
	insistent bool
	// ending says that nothing more is waited for. Any further turn only tidies up, and comes first. over says that none is left.
	ending, over bool
	// metSilence says that the last one heard nothing from some committee that it needed.
	metSilence bool
}

func (t *tally) beginTurn(m moment, b *backlog) *request {
	t.phase, t.byOwners = pulling, !t.ending && !t.turnAt.After(b.returnedAt) && m.now.Sub(t.missedAt) < backlogPatience
	// One that makes its report later sends it unasked. It is asked again only in case there was no room, before the window may end.
	t.insistent = !m.now.Before(later(b.Resumed, m.closed).Add(backlogPatience))
	t.turnAt, t.calledAt = m.now, m.now
	for _, a := range t.holders {
		clear(a.held)
	}
	room := linesPerFetch
	for i := range t.committees {
		c := &t.committees[i]
		c.wanted, c.arrived = t.needs(i), 0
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
		if !t.needs(i) || c.counted == 0 && t.phase == pulling {
			continue
		}
		w := want{Committee: i, Counted: c.counted, Merged: c.merged, Ask: c.counted}
		if !t.insistent {
			w.Ask &^= c.none &^ (c.known | c.merged)
		}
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
	for i := range t.committees {
		t.mergeFetched(i)
	}
	t.rankWeak()
	t.scattered = false
	skimmed := false
	afterSilence := t.metSilence
	t.expectant, t.metSilence = false, false
	for i := range t.committees {
		c, held := &t.committees[i], uint64(0)
		for _, a := range t.holders {
			held |= a.held[i]
		}
		c.split, c.fetching = t.needs(i) && majority(held, c.counted) && !c.covers(held), false
		t.scattered, skimmed = t.scattered || c.split, skimmed || t.needs(i) && (t.byOwners || !c.wanted)
		if afterSilence && t.needs(i) { // Parking forgets who had answered, and must not hide the first of a committee to come back.
			c.turned = true
		}
		t.expectant = b.comingBack(i, c, m.now) && t.needs(i) || t.expectant
		t.metSilence = t.metSilence || t.needs(i) && c.answered == 0
	}
	clear(t.holders)
	t.thorough = !t.scattered && !skimmed
	if t.thorough && t.key.Window < firstYoung(t.head, t.head.Schedule.LastClosed(t.turnAt)) {
		t.giveUpOnStragglers(b)
	}
	t.phase, t.dueAt, t.ending = resting, m.now, !b.mayGrow(t, m)
	if t.over = t.ending && t.thorough; !t.ending && !t.scattered {
		t.dueAt = m.now.Add(min(max(repeat, m.now.Sub(t.missedAt)/8), wire.Cutoff))
	}
}

// comingBack takes a committee at the end of a turn. It is still coming back if none of it has answered,
// if one of it has lately done so, or if one that has not is alive, and so may be working through its backlog.
func (b *backlog) comingBack(index int, c *committee, now time.Time) bool {
	answered := c.known | c.merged | c.none
	if c.turned && answered&^c.answered != 0 {
		if b.grewAt == nil {
			b.grewAt = map[int]time.Time{}
		}
		b.grewAt[index] = now
	}
	c.turned, c.answered = true, c.answered|answered
	return answered == 0 || now.Sub(b.grewAt[index]) < backlogPatience || c.arrived&c.counted&^answered != 0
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
	_ = t.takeView(mergeBatch(t.activeEpoch, batch, c.counted, allSeats(t.activeEpoch))) // It was packed here.
}
