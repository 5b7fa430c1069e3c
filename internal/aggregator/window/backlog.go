package window

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// backlogPatience is how long a missed window's list gives collectors that have no report, since they may have yet to hear of an edit.
	backlogPatience = time.Minute
	// listPatience is how long it waits for any report. With a last turn, that is under five minutes. Its addendum takes the rest.
	listPatience = 270 * time.Second
	// While no collector comes back, the time between a parked window's turns grows from the first of these to the second.
	parkedRest, longestRest = 25 * time.Second, 2 * time.Minute
	// It grows further if there are so many that a turn would come more often than this.
	idleTurn = 100 * time.Millisecond
	// A batch of turns has one window, or more while they add up to no more than these. That bounds every holder's memory.
	// As many windows again may have extra turns beside it, if their reports are at hand.
	linesPerBatch, windowsPerBatch = 500_000, 16
	// weakBudget is the most weak candidates that the leader keeps for lists that are resting.
	weakBudget = 4_000_000
)

// misses reports whether a list stays open past its cutoff. Only an outage since the close can make it, if it still needs a report.
func (t *tally) misses(m moment) bool {
	due := t.phase == finished || t.phase == open && !m.now.Before(m.closed.Add(wire.Cutoff))
	return due && m.interrupted() && !t.complete()
}

// mayGrow reports whether a report that a missed window needs may still come, as of its last turn. That is so
// until its collector says that it has none, or until the horizon.
func (b *backlog) mayGrow(t *tally, m moment) bool {
	switch {
	case t.complete():
		return false
	case t.turnAt.Before(b.beganAt.Add(wire.Cutoff)): // Collectors must first replace their links to the last leader.
		return true
	case t.turnAt.Before(later(b.Resumed, m.closed).Add(backlogPatience)):
		return true
	case b.pastHorizon(t.head, t.key.Window, t.turnAt):
		return false
	}
	for i := range t.committees {
		c := &t.committees[i]
		obtainable := allSeats(t.activeEpoch)&^c.none | c.known | c.merged // A collector may have lost a report that a holder has.
		if t.needs(i) && count(obtainable) >= t.activeEpoch.Merger.Need() && !c.covers(obtainable) {
			return true
		}
	}
	return false
}

func (b *backlog) pastHorizon(head *state.Head, window int64, at time.Time) bool {
	last, reached := head.Schedule.LastClosed(at), head.Schedule.LastClosed(later(b.Resumed, b.Last))
	return max(window, reached) < last-head.Schedule.Horizon() || window < head.OldestAwaited(last)
}

// listWaits reports whether a missed window's list is to go on waiting, and not leave that to its addendum.
// It does while collectors are still coming back.
func (b *backlog) listWaits(t *tally, now time.Time) bool {
	waited := now.Sub(later(b.Resumed, t.head.Schedule.Close(t.key.Window)))
	if waited < backlogPatience || t.turnAt.Before(b.beganAt.Add(wire.Cutoff)) {
		return true
	}
	return waited < listPatience && t.expectant
}

// wasShed reports whether a window is missed only because [liveTallies.sheds] gave up its list.
// No outage excuses an absent collector, so that list has the next turn and ends with it, as it would have with a last call.
func wasShed(missed state.MissedWindow, at func(window int64) moment) bool {
	return !missed.Unranked && !missed.Addendum && !at(missed.Window).interrupted()
}

// step steps the missed windows' tallies, and starts the next batch of turns once the last is over.
func (all *missedTallies) step(head *state.Head) {
	at, members, voters := all.moments(head, true), state.IDs(head.Aggregators), all.Voters()
	all.word.backlog.resume(head, at(head.Schedule.LastClosed(all.Clock.Now())+1).resumed) // The word may be from before an outage.
	m := at(head.Decided() + 1)
	yielding := all.liveNeedsRoom(head, m)
	givesWay := func() bool { // One window's step can take a second, so a set may have come due since.
		yielding = yielding || all.setHasTheWay(m.resumed)
		return yielding
	}
	var due []int64
	var ordinary, extra batch
	var weak, uncommitted int
	idle := make([]int64, 0, len(all.parked)) // These can be due only for an ordinary turn.
	for _, missed := range head.Missed {
		key := keyOf(head, missed.Window)
		t := all.windows[key]
		if t == nil && slices.Contains(all.word.held, key) {
			continue
		} else if t != nil {
			t = all.tally(head, t.key)
		}
		if t == nil || t.phase < resting {
			if all.unasked[missed.Window].ripe(m.now) {
				due = append(due, missed.Window)
			} else {
				idle = append(idle, missed.Window)
			}
			continue
		}
		if t.phase != pulling && givesWay() { // Beside a dead committee there is a whole horizon of them.
			continue
		}
		if t.phase == pulling {
			if r := t.stepTurn(at(missed.Window), &all.word.backlog, members, voters); r != nil {
				all.broadcast(head, note{Request: r})
			}
		}
		if t.phase != pulling && all.inherit(head, t) {
			t.rankWeak()
		}
		if t.phase == resting && t.ranked && int64(weak+t.weakLines()) > all.weakBudget.Load() && !t.ending || t.lean {
			t.dropWeak()
		}
		t = all.conclude(head, t)
		hadItsTurn := t.phase == resting && !t.turnAt.IsZero() && t.undecided >= linesAtOnce && wasShed(missed, at)
		t.overstayed = hadItsTurn || t.thorough && !missed.Addendum && !all.word.backlog.listWaits(t, m.now)
		weak, uncommitted = weak+t.weakLines(), uncommitted+t.found()
		switch {
		case t.phase == resting && !t.over && !hadItsTurn && (!t.dueAt.After(m.now) || all.unasked[missed.Window].ripe(m.now)):
			due = append(due, missed.Window)
		case t.phase == pulling && t.extra:
			extra.add(t)
		case t.phase == pulling:
			ordinary.add(t)
		}
		all.park(head, t, missed)
	}
	if givesWay() {
		return
	}
	all.proposeMissedLists(head)
	if uncommitted > linesPerBatch || givesWay() {
		return
	}
	if ordinary.windows == 0 {
		due = append(due, slices.DeleteFunc(idle, func(window int64) bool { return !all.parkedIsDue(head, window, m.now) })...)
		all.sortByWait(head, due, at)
		ordinary = all.beginTurns(head, due, batch{}, false, at)
	}
	// A batch may wait seconds for collectors, and reports that are at hand must not. Their turns take the room that it leaves.
	due = slices.DeleteFunc(due, func(window int64) bool { return !all.hasReportsAtHand(head, window, m.now) })
	all.beginTurns(head, due, batch{extra.windows, ordinary.lines + extra.lines}, true, at)
}

// batch is the size of some turns.
type batch struct{ windows, lines int }

func (b *batch) add(t *tally) { b.windows, b.lines = b.windows+1, b.lines+t.neededLines() }

// hasReportsAtHand reports whether holders are known to have what makes a new view of a missed window.
func (all *missedTallies) hasReportsAtHand(head *state.Head, window int64, now time.Time) bool {
	t := all.windows[keyOf(head, window)]
	return all.unasked[window].ripe(now) || t != nil && t.phase == resting && t.scattered
}

// park frees the tally of a window that is older than the horizon, once the log has all that it found.
// So the longest backlog takes no more of the leader's memory than a horizon does.
func (all *missedTallies) park(head *state.Head, t *tally, missed state.MissedWindow) {
	if missed.Window >= head.Decided()-head.Schedule.Horizon() || t.phase != resting || t.ending || t.overstayed || !t.settled || t.found() > 0 {
		return
	}
	if len(t.doubtful()) == missed.Narrowed() && !t.scattered {
		all.parked[missed.Window] = turns{missedAt: t.missedAt, turnAt: t.turnAt, dueAt: t.dueAt, metSilence: t.metSilence}
		delete(all.windows, t.key)
	}
}

// parkedIsDue reports whether a window with no tally should have a turn. One that has had none should.
func (all *missedTallies) parkedIsDue(head *state.Head, window int64, now time.Time) bool {
	p, b := all.parked[window], &all.word.backlog
	rest := min(max(parkedRest, now.Sub(p.missedAt)/40), max(longestRest, time.Duration(len(head.Missed))*idleTurn))
	grewOld := window < firstYoung(head, head.Schedule.LastClosed(now)) && window >= firstYoung(head, head.Schedule.LastClosed(p.turnAt))
	return !p.dueAt.After(now) && (b.returnedAt.After(p.turnAt) || now.Sub(p.turnAt) >= rest || b.pastHorizon(head, window, now) || grewOld)
}

// conclude ends a list that needs no more turns, once the log has all its alerts. One that has dropped its weak
// lines starts afresh instead, for a last turn. It returns the window's tally.
func (all *missedTallies) conclude(head *state.Head, t *tally) *tally {
	switch {
	case t.phase != resting || !t.settled || len(t.admitted) > 0 || !t.over && !t.complete():
	case !t.lean:
		t.phase = ended
	case t.found() == 0:
		delete(all.windows, t.key)
		t = all.tally(head, t.key)
		t.ending = true
	}
	return t
}

// liveNeedsRoom reports whether the next set is about to be gathered, is likely to be decided in a moment, or waits for a fleet that is linking again.
func (all *missedTallies) liveNeedsRoom(head *state.Head, next moment) bool {
	lull, linking := head.Schedule.Lull(), next.now.Sub(next.resumed) < wire.Cutoff && all.word.linking
	return linking || next.now.After(next.closed.Add(-lull/3)) && next.now.Before(next.start.Add(lull))
}

func (all *missedTallies) setHasTheWay(resumed time.Time) bool {
	head, _ := all.Store.Watch()
	return HasTheWay(head, all.Clock.Now(), resumed)
}

// sortByWait puts first the windows that are ending or were shed, then those that have waited longest, and of those the oldest.
func (all *missedTallies) sortByWait(head *state.Head, due []int64, at func(window int64) moment) {
	place := func(window int64) int64 {
		turns := all.parked[window]
		if t := all.windows[keyOf(head, window)]; t != nil && t.ending {
			return math.MinInt64
		} else if t != nil && t.phase >= resting {
			turns = t.turns
		}
		if missed, _ := head.FindMissed(window); turns.turnAt.IsZero() && wasShed(missed, at) {
			return math.MinInt64
		}
		return turns.turnAt.UnixMilli()
	}
	slices.SortFunc(due, func(a, b int64) int { return cmp.Or(cmp.Compare(place(a), place(b)), cmp.Compare(a, b)) })
}

// beginTurns adds to a batch the first windows that fit, and returns it. An empty one takes a window of any size.
func (all *missedTallies) beginTurns(head *state.Head, due []int64, turns batch, extra bool, at func(window int64) moment) batch {
	for _, window := range due[:min(len(due), windowsPerBatch-turns.windows)] {
		t := all.tally(head, keyOf(head, window))
		if !all.inherit(head, t) {
			continue
		}
		if turns.lines > 0 && turns.lines+t.neededLines() > linesPerBatch {
			break
		}
		turns.add(t)
		t.extra = extra
		delete(all.unasked, window)
		all.broadcast(head, note{Request: t.beginTurn(at(window), &all.word.backlog)})
	}
	return turns
}

// proposeMissedLists commits what the turns have found, and ends the lists that are done.
func (all *missedTallies) proposeMissedLists(head *state.Head) {
	if all.lists.busy {
		return
	}
	var commands []state.Command
	var proposed []*tally
	lines := 0
	for _, missed := range head.Missed {
		t := all.windows[keyOf(head, missed.Window)]
		if t == nil {
			continue
		}
		// The log would refuse to end a list before an earlier live one.
		final := (t.phase == ended || t.overstayed && !t.complete()) && missed.Window <= head.Passed
		if lines >= linesAtOnce || !t.settled || t.phase < resting || t.phase == pulling {
			continue
		}
		if !final && t.found() == 0 {
			if doubtful := t.doubtful(); len(doubtful) != missed.Narrowed() {
				narrow := state.NewNarrow(missed.Window, doubtful)
				narrow.Partial = t.partial
				commands = append(commands, narrow)
			}
			continue
		}
		command := t.proposal(all.Clock.Now(), final, true)
		commands, proposed, lines = append(commands, command), append(proposed, t), lines+t.found()
		if final && !missed.Addendum {
			lines += t.activeEpoch.Inventory.Len() / 4 // Its digest covers every undecided line.
		}
	}
	all.commitLists(&all.lists, append(commands, all.shelving(head)...), proposed, func() {})
}
