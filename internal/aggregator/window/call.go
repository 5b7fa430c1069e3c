package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file says when the leader makes its last call, and whose answers and reports it then waits for.

// heardByMost reports whether most voters have answered the last call.
func (t *tally) heardByMost(m moment, voters []uint64) bool {
	answers, silent := 0, 0
	for _, id := range voters {
		if a := t.holders[id]; a != nil && !a.answers.Before(t.calledAt) {
			answers++
		} else if m.silent(id) {
			silent++
		}
	}
	if 2*silent >= len(voters) {
		t.deafAt = m.now
	}
	if 2*answers <= len(voters) {
		t.unansweredAt = m.now
	}
	return 2*answers > len(voters)
}

// unanswered returns how long ago a list's cutoff was, if most voters still owe an answer to its last call, or are slow to commit it.
// Past its deadline no haste can save it, and only this wait counts. Otherwise each new leader would inherit its age, and give up at once.
func (t *tally) unanswered(m moment, commits *lane) time.Duration {
	calling := t.phase == open && t.unansweredAt.Equal(m.now) && m.now.Sub(t.calledAt) >= repeat
	committing := t.phase == finished && commits.busy && m.now.Sub(commits.began) >= repeat/2
	switch {
	case !calling && !committing:
		return 0
	case m.now.Sub(m.start) <= wire.Deadline:
		return max(0, m.now.Sub(m.start.Add(wire.Cutoff)))
	case calling:
		return m.now.Sub(t.calledAt)
	}
	return m.now.Sub(commits.began)
}

// Unanswered returns for how long most voters have kept a late list waiting past its cutoff. It is 0 in a storm, whose views hold up their answers,
// and beside a list of so many lines that any leader would be slow with it.
func (n *Node) Unanswered() time.Duration { return time.Duration(n.unanswered.Load()) }

// live returns the accounts of the holders to go by, and whether all have answered the last call.
//
// In a hurry, it leaves out a minority that has said nothing for a shortWait since. Each new
// leader would otherwise wait for the one before, and a few of them would miss the deadline.
func (t *tally) live(m moment, members []uint64, hurried bool) (live []*account, answered bool) {
	answered = true
	hearing := m.now.Sub(t.deafAt) >= shortWait // Until then, a peer's silence may be this aggregator's fault.
	for _, id := range members {
		a, heardAt := t.holders[id], t.calledAt
		if a != nil {
			heardAt = later(heardAt, a.heardAt)
		}
		owes := a == nil || a.answers.Before(t.calledAt)
		if hearing && (m.silent(id) || hurried && owes && m.now.Sub(heardAt) >= shortWait) {
			continue
		}
		if answered = answered && !owes; a != nil {
			live = append(live, a)
		}
	}
	return live, answered
}

// awaitsDetour reports whether reports may still be looking for an aggregator, since their committee's owners are all silent.
// Owners that are cut off keep their collectors for an Outage, which only a list waits out. A set goes on once it has four fifths
// of their reports. It waits only just after the owners have failed, which liars cannot bring about.
func (t *tally) awaitsDetour(m moment, lastCall time.Time) bool {
	switch {
	case t.phase == open && m.now.Sub(lastCall) >= Outage+repeat:
		return false
	case t.phase == gathering && (m.now.Sub(m.start) >= longestDetour || m.start.Sub(m.lostAt) > max(wire.Cutoff, t.head.Schedule.Window)):
		return false
	}
	// settled reports whether an owner can have left no report looking for another.
	settled := func(id uint64) bool {
		a, waited := t.holders[id], m.now.Sub(lastCall)
		switch {
		case t.phase == gathering || waited < 0:
			return !m.silent(id)
		case m.silent(id): // One that failed well before has let its collectors go.
			return waited >= longestDetour && lastCall.Sub(m.lostAt) > Outage
		}
		return a != nil && !a.answers.Before(lastCall) // Between windows, silence is slow to show.
	}
	for i := range t.committees {
		c := &t.committees[i]
		arrived := 5*count(c.merged) >= 4*count(c.counted)
		if t.phase == open && !t.needs(i) || t.phase == gathering && arrived {
			continue
		}
		if !slices.ContainsFunc(t.linkedOwners(m, i), settled) {
			return true
		}
	}
	return false
}

// linkedOwners returns a committee's owners, less one that has just restarted if its links are only
// spares. A power cut ends those without a word, and collectors find that out at their next ping.
func (t *tally) linkedOwners(m moment, committee int) []uint64 {
	owners := t.head.Owners(committee)
	if len(owners) <= wire.Copies {
		return owners
	}
	if a := t.holders[owners[wire.Copies]]; t.phase == gathering && a != nil && m.start.Sub(a.started) < wire.SparePingInterval+wire.LinkTimeout {
		return owners[:wire.Copies]
	}
	return owners[:wire.Owners]
}

// lastCall returns when to ask once more for all that is lacking, and then go on without it.
func (t *tally) lastCall(m moment) time.Time {
	if t.phase == open {
		return m.start.Add(wire.Cutoff)
	}
	t.notePace(m)
	// A storm's reports take turns, so its last views come that much later. Asking for them would only add to the rush.
	turns := time.Duration(t.viewBytes*t.activeEpoch.Rule.PerLine/t.head.OwnerCount()) * wire.ByteTime
	call := m.beyond(t.mostAt.Add(turns))
	if !t.viewedAt.Before(m.start) { // The rush is over, so nothing more will come unasked.
		call = earlier(call, later(t.viewedAt, m.start.Add(soonestCall)))
	}
	return later(call, t.recoveredAt(m))
}

// owner returns what a committee's owner has told, or nil. That is the first owner, unless
// it failed so long before that the next has asked for the reports ahead.
func (t *tally) owner(m moment, committee int) *account {
	id := t.committees[committee].firstOwner
	if m.silent(id) && m.start.Sub(m.lostAt) > Outage+idleBeat {
		owners := t.head.Owners(committee)
		id = owners[max(0, slices.IndexFunc(owners, func(id uint64) bool { return !m.silent(id) }))]
	}
	return t.holders[id]
}

// notePace notes how far the views have come. A committee is accounted for by a view, or by its owner's word that the rush is over.
func (t *tally) notePace(m moment) {
	var all, deserted, viewed, accounted, seats, merged, known, atHand int
	for i := range t.committees {
		c := &t.committees[i]
		owner := t.owner(m, i)
		if c.counted == 0 {
			continue
		} else if c.merged == 0 && owner != nil && owner.deserted {
			deserted++
		}
		all, viewed, seats, merged = all+1, viewed+min(1, count(c.merged)), seats+count(c.counted), merged+count(c.merged)
		atHand += count(c.atHand() | c.merged)
		if known += count(c.known | c.merged); c.merged != 0 || owner != nil && owner.over {
			accounted++
		}
	}
	if 50*(atHand-t.grownTo) > seats {
		t.grewAt, t.grownTo = m.now, atHand
	}
	if t.mostAt.Before(m.start) && (2*accounted >= all-deserted && 10*accounted > all || 10*viewed >= all && m.now.Sub(m.start) >= longPatience) {
		t.mostAt = later(m.now, m.start)
	}
	if t.halfAt.Before(m.start) && 2*known > seats {
		t.halfAt = later(m.now, m.start)
	}
	if t.turnedOutAt.Before(m.start) && 5*merged >= 4*seats {
		t.turnedOutAt = later(m.now, m.start)
	}
	if t.viewedAt.Before(m.start) && 5*merged >= 4*seats && viewed == all {
		t.viewedAt = later(m.now, m.start)
	}
	if t.backAt.Before(m.start) && mostlyBack(merged, seats) {
		t.backAt = later(m.now, m.start)
	}
}

// returning reports whether the reports of a fleet that is back from an outage are still coming in. To ask for the rest would
// have every owner take and merge them all. Liars can keep that up for a few seconds, and never beyond the last call.
func (t *tally) returning(m moment) bool { return m.justResumed() && m.now.Sub(t.grewAt) < repeat/2 }

// beyond returns a time a little after the given one, in proportion to the wait so far. If that has not come yet, it is the cutoff.
func (m moment) beyond(reached time.Time) time.Time {
	if reached.Before(m.start) {
		return m.start.Add(wire.Cutoff)
	}
	return m.start.Add(min(max(soonestCall, reached.Sub(m.start)*5/4+50*time.Millisecond), wire.Cutoff))
}

// recoveredAt returns until when the set waits for collectors that are coming back from an outage.
// They come in waves, so a lull says nothing, and it waits for the turnout. Liars and the dead together can hold that down.
// So once most have reported, it holds no window that closes after the outage for more than a longPatience and a moment.
//
// If the outage has left a window little of its time, a set from the first wave would lose weak faults.
// That window waits for the turnout even if it is then deferred, which loses none.
func (t *tally) recoveredAt(m moment) time.Time {
	turnedOut := m.beyond(t.turnedOutAt)
	if !t.backAt.Before(m.start) {
		turnedOut = earlier(turnedOut, later(t.backAt, m.start.Add(earliest)))
	}
	// Every collector that is up has tried again within a longPatience. Only a whole committee is worth that wait, since liars cannot silence one.
	if slices.ContainsFunc(t.committees, func(c committee) bool { return c.counted != 0 && c.merged == 0 }) {
		turnedOut = later(turnedOut, m.resumed.Add(longPatience+soonestCall))
	}
	if m.pressed() {
		return turnedOut
	}
	latest := m.closed.Add(wire.Deadline - lastWait)
	if schedule := t.head.Schedule; !t.halfAt.Before(m.start) {
		live := later(m.closed, schedule.Close(schedule.LastClosed(m.resumed)+1))
		latest = earlier(latest, later(live.Add(longPatience+soonestCall), t.halfAt.Add(longPatience/2)))
	}
	return earlier(turnedOut, earlier(latest, m.resumed.Add(wire.Cutoff)))
}

// pressed reports whether an outage has left a window little of its time: it closed over 8 s before the end.
func (m moment) pressed() bool {
	return m.closed.Add(wire.Deadline-lastWait).Sub(m.resumed) < wire.Cutoff/2
}

// recovering reports whether that wait is still on.
func (t *tally) recovering(m moment) bool {
	return t.phase == gathering && m.now.Before(t.recoveredAt(m)) &&
		slices.ContainsFunc(t.committees, func(c committee) bool { return c.merged != c.counted })
}
