package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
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

// queued reports whether a committee lacks a report for which a holder has lately had no room.
// A set goes by that only if it is so of enough seats to alert, as in a storm, since liars can fill their own allowances.
func (t *tally) queued() bool {
	return t.lacks(func(a *account) []reports.Pick { return a.queued }, func(c *committee, seats uint64) bool {
		return t.phase < open && count(seats) >= t.activeEpoch.Merger.Need() || len(c.doubts) > 0
	})
}

// awaitsBacklog reports whether a committee lacks a report that is behind older ones on a slow network.
// A liar could drag its own backlog out, so enough seats to alert must be gaining on theirs.
// For a while after an outage a list waits for any seat that could end a doubt, unless a storm needs the room that it keeps.
func (t *tally) awaitsBacklog(m moment) bool {
	anySeat := t.phase == open && m.now.Sub(m.resumed) < longestCatchUp && !t.crowded()
	return t.lacks(func(a *account) []reports.Pick { return a.gaining }, func(c *committee, seats uint64) bool {
		return (anySeat || count(seats) >= t.activeEpoch.Merger.Need()) && (t.phase < open || len(c.doubts) > 0)
	})
}

// crowded reports whether enough of any committee's seats to alert are running out of room, which only final lists free.
func (t *tally) crowded() bool {
	for _, seats := range t.named(func(a *account) []reports.Pick { return a.queued }) {
		if count(seats) >= t.activeEpoch.Merger.Need() {
			return true
		}
	}
	return false
}

// missed reports whether an outage has kept the window from its deadline.
func (m moment) missed() bool { return m.interrupted && m.inBacklog }

// answerWait bounds the wait for the answers to a last call. After an outage, a holder has a whole backlog to merge.
func (m moment) answerWait() time.Duration {
	if m.missed() {
		return wire.Cutoff
	}
	return lastWait
}

// halfway returns the middle of the wait, which adds up over outages, or the zero time if none has interrupted the window.
func (m moment) halfway() time.Time {
	if !m.interrupted {
		return time.Time{}
	}
	return m.now.Add(-(m.waited + m.now.Sub(m.start)) / 2)
}

// awaitsReturn reports whether collectors are still coming back from an outage, or sending what they kept through it.
//
// The latter half of the wait must have brought a share of the window's reports that grows with the wait. So the dead
// cannot prolong it, and liars soon run out. Nor can liars begin it: over an eighth must have been missing halfway.
// A new leader cannot know whether it had begun, and assumes so of a set that is a second past its cutoff.
func (t *tally) awaitsReturn(m moment) bool {
	earlySeats, recentSeats := make([]uint64, len(t.committees)), make([]uint64, len(t.committees))
	for _, a := range t.holders {
		for _, pick := range a.early {
			earlySeats[pick.Committee] |= pick.Seats
		}
		if t.calledAt.Sub(a.answers) <= m.answerWait() {
			for _, pick := range a.recent {
				recentSeats[pick.Committee] |= pick.Seats
			}
		}
	}
	var seats, early, recent int
	for i := range t.committees {
		counted := t.committees[i].counted
		seats, early, recent = seats+count(counted), early+count(earlySeats[i]&counted), recent+count(recentSeats[i]&^earlySeats[i]&counted)
	}
	waited := m.waited + t.calledAt.Sub(m.start)
	begun := t.returning || t.behind || t.phase == gathering && waited >= wire.Cutoff+time.Second
	return (begun || 8*early < 7*seats) && time.Duration(recent)*longestReturn > time.Duration(seats)*waited
}

// named returns, by committee, the seats in one of the lists that came with the answers to the last call.
func (t *tally) named(list func(*account) []reports.Pick) map[int]uint64 {
	all := map[int]uint64{}
	for _, a := range t.holders {
		if !a.answers.Before(t.calledAt) {
			for _, pick := range list(a) {
				all[pick.Committee] |= pick.Seats & t.committees[pick.Committee].counted
			}
		}
	}
	return all
}

// lacks reports whether a report is missing from among the named seats, where that matters.
func (t *tally) lacks(list func(*account) []reports.Pick, matters func(c *committee, seats uint64) bool) bool {
	for i, seats := range t.named(list) {
		if c := &t.committees[i]; matters(c, seats) && seats&^(c.known|c.merged) != 0 {
			return true
		}
	}
	return false
}

// awaitsRoom reports whether a report is queued at its collector, behind those of earlier windows that are not final.
// The wait ends a cutoff after there was room for the largest reports, whatever liars or a holder that lags may say.
func (t *tally) awaitsRoom(m moment) bool {
	return t.key.Window > m.finalBefore+reports.Room(t.head.Schedule) && t.queued()
}

// awaitsDetour reports whether reports may still be looking for an aggregator, since their committee's owners are all silent.
// Owners that are cut off keep their collectors for an Outage, which only a list waits out. The reports come together, so
// a set goes on soon after the first view. It waits only just after the owners have failed, which liars cannot bring about.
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
			return waited >= detour && lastCall.Sub(m.lostAt) > Outage
		}
		return a != nil && !a.answers.Before(lastCall) // Between windows, silence is slow to show.
	}
	for i := range t.committees {
		c := &t.committees[i]
		arrived := 5*count(c.merged) >= 4*count(c.counted) || c.merged != 0 && m.now.Sub(c.viewedAt) >= detour/2 && m.now.Sub(m.start) >= detour
		if t.phase == open && len(c.doubts) == 0 || t.phase == gathering && arrived {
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

// cutoff returns when the window's reports have had their time. That adds up over outages, or a majority that
// comes and goes would decide nothing. After each, collectors still have their time to come back, for as long as they do so in waves.
func (t *tally) cutoff(m moment) time.Time {
	whole, waited := m.start.Add(wire.Cutoff), m.waited
	if waited == 0 || t.phase == gathering && !t.hasViews() {
		return whole
	}
	if t.phase == open { // A list holds up no alert, and is the last chance of a slow collector's.
		waited /= 2
	}
	var seats, merged int
	for i := range t.committees {
		if c := &t.committees[i]; t.phase == gathering || len(c.doubts) > 0 {
			seats, merged = seats+count(c.counted), merged+count(c.merged)
		}
	}
	if t.wave = min(t.wave, merged); 8*(merged-t.wave) > seats { // Liars are fewer.
		t.wave, t.waveAt = merged, m.now
	}
	return earlier(whole, later(whole.Add(-waited), later(m.start, t.waveAt).Add(comeback)))
}

// lastCall returns when to ask once more for all that is lacking, and then go on without it.
func (t *tally) lastCall(m moment) time.Time {
	if t.phase == open {
		return t.cutoff(m)
	}
	if t.notePace(m); m.behindReturn {
		return m.now.Add(repeat)
	} else if m.inBacklog {
		return t.cutoff(m)
	}
	// A storm's reports take turns, so its last views come that much later. Asking for them would only add to the rush.
	turns := time.Duration(wire.Copies*t.viewBytes*t.activeEpoch.Rule.PerLine/max(1, len(t.head.Aggregators))) * wire.ByteTime
	return later(m.beyond(t.mostAt.Add(turns)), t.recoveredAt(m))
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

// notePace notes mostAt and turnedOutAt. A committee is accounted for by a view, or by its owner's word that the rush is over.
func (t *tally) notePace(m moment) {
	var all, deserted, viewed, accounted, seats, merged int
	for i := range t.committees {
		c := &t.committees[i]
		owner := t.owner(m, i)
		if c.counted == 0 {
			continue
		} else if c.merged == 0 && owner != nil && owner.deserted {
			deserted++
		}
		all, viewed, seats, merged = all+1, viewed+min(1, count(c.merged)), seats+count(c.counted), merged+count(c.merged)
		if c.merged != 0 || owner != nil && owner.over {
			accounted++
		}
	}
	if t.mostAt.Before(m.start) && (2*accounted >= all-deserted && 10*accounted > all || 10*viewed >= all && m.now.Sub(m.start) >= longPatience) {
		t.mostAt = later(m.now, m.start)
	}
	if t.turnedOutAt.Before(m.start) && 5*merged >= 4*seats {
		t.turnedOutAt = later(m.now, m.start)
	}
}

// beyond returns a time a little after the given one, in proportion to the wait so far. If that has not come yet, it is the cutoff.
func (m moment) beyond(reached time.Time) time.Time {
	if reached.Before(m.start) {
		return m.start.Add(wire.Cutoff)
	}
	return m.start.Add(min(max(soonestCall, reached.Sub(m.start)*5/4+50*time.Millisecond), wire.Cutoff))
}

// recoveredAt returns until when the set waits for collectors that are coming back from an outage.
// They come in waves, so a lull says nothing. A set that can still be published goes by the turnout,
// which liars are too few to hold down. Any other has nothing to gain by going without a report.
func (t *tally) recoveredAt(m moment) time.Time {
	if m.inBacklog {
		return t.cutoff(m)
	}
	return earlier(m.recovered, m.beyond(t.turnedOutAt))
}

// recovering reports whether that wait is still on.
func (t *tally) recovering(m moment) bool {
	return t.phase == gathering && (m.behindReturn || m.now.Before(t.recoveredAt(m))) &&
		slices.ContainsFunc(t.committees, func(c committee) bool { return c.merged != c.counted })
}
