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
	// backlogPatience is how long a missed window's list waits for a committee that is silent, or has said that it has no more.
	backlogPatience = time.Minute
	// A batch of turns has one window, or more while they add up to no more than these. That bounds every holder's memory.
	linesPerBatch, windowsPerBatch = 500_000, 16
	// weakBudget is the most weak candidates that the leader keeps for lists that are resting.
	weakBudget = 4_000_000
)

// backlog is the leader's knowledge of how the fleet is coming back, which all missed windows share.
type backlog struct {
	comeback
	// beganAt is when this leader took over, or the last outage ended if that was later. earlierNews is the NewsAt of then.
	beganAt, earlierNews time.Time
	// openAt is the last time that a missed window's list was open.
	openAt time.Time
	// news has when each committee last brought a new report on a missed window, and alive when most of it last reported on a live one.
	news, alive map[int]time.Time
	// found has the first close at which most of each committee reported, after mergers had left.
	found map[int]time.Time
}

func (b *backlog) begin(at time.Time, from comeback) {
	*b = backlog{comeback: from, beganAt: at, earlierNews: from.NewsAt, openAt: b.openAt, found: b.found, news: map[int]time.Time{}, alive: map[int]time.Time{}}
}

func (b *backlog) noteTurnout(t *tally, now time.Time) {
	var seats, reported int
	for i := range t.committees {
		c := &t.committees[i]
		seats, reported = seats+count(c.counted), reported+count(c.known|c.merged)
		if t.phase <= gathered && c.merged != 0 {
			b.alive[i] = now
		}
	}
	if share := float64(reported) / float64(max(1, seats)); share >= b.Turnout+0.01 {
		b.Turnout, b.GrewAt = share, now
	}
}

// misses reports whether a live list should stay open as a missed window's. Either an outage came
// before its cutoff, or a report that it lacks may be held up by the backlog of an earlier one.
func (b *backlog) misses(t *tally, m moment) bool {
	switch {
	case t.phase != open && t.phase != finished, m.now.Before(m.closed.Add(wire.Cutoff)), !t.inDoubt():
		return false
	case m.interrupted(), t.hasOrphans(b, m):
		return true
	case t.phase == open || b.openAt.Before(m.closed):
		return false
	}
	// A liar can always be behind, so a minority counts only while the outage's own windows can be open.
	least := 1
	if schedule := t.head.Schedule; m.now.Sub(m.resumed) > time.Duration(schedule.Horizon())*schedule.Window {
		least = t.activeEpoch.Merger.Need()
	}
	returning := b.Turnout < 0.9 && b.returnedAt().After(m.closed.Add(wire.Cutoff))
	return returning || t.behind(least)
}

// soonestEnd returns when a list may first give up. A new leader leaves collectors a cutoff in which to replace their links to the last one.
func (b *backlog) soonestEnd() time.Time { return later(b.returnedAt(), b.beganAt.Add(wire.Cutoff)) }

// endsAt returns from when a turn that leaves something lacking is a missed window's last.
//
// While a committee lives, a line in doubt waits for any of its seats that may have the report, and so until the horizon. A window
// that was only delayed does not. Its list would delay later windows in turn, and collectors that send oldest first would never catch up.
func (b *backlog) endsAt(t *tally) time.Time {
	ends := b.soonestEnd()
	for i := range t.committees {
		c, news := &t.committees[i], later(b.news[i], b.earlierNews)
		if len(c.doubts) == 0 {
			if t.needs(i) { // Weak faults wait for as long as the committee is working through its backlog. Turns come within a cutoff.
				ends = later(ends, news.Add(2*wire.Cutoff))
			}
			continue
		}
		hope := later(b.Since, news)
		if !t.delayed {
			hope = later(hope, t.head.Schedule.Close(t.key.Window).Add(wire.Cutoff))
		}
		if !t.delayed && c.counted&^(c.known|c.merged|c.none) != 0 {
			hope = later(hope, later(b.alive[i], t.missedAt)) // A new leader cannot tell how long the committee has been silent.
		}
		ends = later(ends, hope.Add(backlogPatience))
	}
	return ends
}

// stepBacklog steps the missed windows' tallies, and starts the next batch of turns once the last is over.
func (all *tallies) stepBacklog(head *state.Head, at func(window int64) moment, members, voters []uint64) {
	if len(head.Missed) == 0 {
		return
	}
	m := at(head.Decided() + 1)
	all.backlog.openAt = m.now
	var due []*tally
	var busy bool
	var weak, uncommitted int
	for _, missed := range head.Missed {
		t := all.tally(head, keyOf(head, missed.Window))
		if t.head = head; t.phase < resting { // An older head would keep its active faults in memory.
			due = append(due, t)
			continue
		}
		if t.phase == pulling {
			if r := t.stepTurn(at(missed.Window), &all.backlog, members, voters); r != nil {
				all.broadcast(head, note{Request: r})
			}
		}
		if t.phase == resting && !t.ending && int64(weak+t.weak) > all.weakBudget.Load() {
			t.dropWeak()
		}
		weak, uncommitted = weak+t.weak, uncommitted+len(t.late)
		switch {
		case t.phase == resting && !t.dueAt.After(m.now):
			due = append(due, t)
		case t.phase == pulling:
			busy = true
		}
	}
	if all.liveNeedsRoom(head, m) {
		return
	}
	all.proposeMissedLists(head)
	if !busy && uncommitted <= linesPerBatch {
		all.beginTurns(head, due, at)
	}
}

// liveNeedsRoom reports whether the next set is about to be gathered, is likely to be decided in a moment, or waits for a fleet that is linking again.
func (all *tallies) liveNeedsRoom(head *state.Head, next moment) bool {
	lull, t := head.Schedule.Lull(), all.windows[keyOf(head, head.Decided()+1)]
	linking := next.now.Sub(next.resumed) < wire.Cutoff && t != nil && slices.ContainsFunc(t.committees, func(c committee) bool { return c.known != 0 })
	return linking || next.now.After(next.closed.Add(-lull/3)) && next.now.Before(next.start.Add(lull))
}

// beginTurns takes first the windows that are ending, then those that have waited longest, and of those the oldest.
func (all *tallies) beginTurns(head *state.Head, due []*tally, at func(window int64) moment) {
	place := func(t *tally) int64 {
		if t.ending {
			return math.MinInt64
		}
		return t.turnAt.UnixMilli()
	}
	slices.SortStableFunc(due, func(a, b *tally) int { return cmp.Compare(place(a), place(b)) })
	room := linesPerBatch
	for i, t := range due[:min(len(due), windowsPerBatch)] {
		if err := all.inherit(head, t); err != nil {
			all.Logger.Warn("cannot read a window's undecided lines and late alerts", "window", t.key.Window, "error", err)
			continue
		}
		if room -= t.neededLines(); room < 0 && i > 0 {
			return
		}
		all.broadcast(head, note{Request: t.beginTurn(at(t.key.Window), &all.backlog)})
	}
}

// proposeMissedLists commits what the turns have found, and ends the lists that are done.
func (all *tallies) proposeMissedLists(head *state.Head) {
	if all.missedLists.busy {
		return
	}
	var commands []state.Command
	proposed, lines := map[*tally]int{}, 0
	for _, missed := range head.Missed {
		t := all.windows[keyOf(head, missed.Window)]
		// The log would refuse to end a list before an earlier live one, and only the last command's refusal is heard.
		final := t.phase == ended && missed.Window <= head.Passed
		if lines >= linesAtOnce || !final && (t.phase < resting || t.phase == pulling || len(t.late) == 0) {
			continue
		}
		command, err := all.missedCommand(t, final)
		if err != nil {
			all.Logger.Warn("cannot read a window's late alerts", "window", missed.Window, "error", err)
			continue
		}
		commands, proposed[t], lines = append(commands, command), len(t.late), lines+len(t.late)+t.weak
		if final {
			lines += t.activeEpoch.Inventory.Len() / 4 // Its digest covers every undecided line.
		}
	}
	all.commit(&all.missedLists, commands, func(ok bool) {
		for t, committed := range proposed {
			if ok {
				t.late = slices.Clone(t.late[committed:])
			}
		}
	})
}

func (all *tallies) missedCommand(t *tally, final bool) (state.Command, error) {
	lines := t.activeEpoch.Inventory.Len()
	if !final || t.weak == 0 {
		late := state.NewLate(t.key.Window, ascending(t.late, lines), final, final && !t.inDoubt())
		late.NowMS, late.Deferred = all.Clock.Now().UnixMilli(), true
		return late, nil
	}
	committed, err := all.Store.Late(t.key.Window)
	if err != nil {
		return nil, err
	}
	ranked := state.NewRankLate(t.key.Window, t.rankLate(committed.Alerts), !t.inDoubt())
	ranked.NowMS, ranked.Deferred = all.Clock.Now().UnixMilli(), true
	return ranked, nil
}
