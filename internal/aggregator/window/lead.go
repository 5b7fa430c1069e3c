package window

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// tallyTick is the least time between steps that only time calls for. An old window is stepped less often.
const tallyTick = 10 * time.Millisecond

// tallies drives the tally of each unfinished window. It takes deliveries on every aggregator,
// since holders can hear of an election before its winner may act. One goroutine owns it.
type tallies struct {
	*Node
	windows map[reports.Key]*tally
	backlog backlog
	// parked has what is left of the missed windows' tallies that were freed.
	parked map[int64]turns
	// unasked is by missed window.
	unasked map[int64]unasked
	// leadership is nil or over on a follower.
	leadership context.Context
	// reign counts the times that this node has begun to lead.
	reign int
	// Each lane has one commit under way at most, so none holds up another.
	sets, lateLists, missedLists, trials lane
	commits                              sync.WaitGroup
	// tried is the last time ahead of which the log was tried.
	tried time.Time
	// committed has what to do about each commit that has ended.
	committed chan func()
	// outcomes are those of the windows whose sets this node has proposed, until they are labelled.
	outcomes map[int64]*Outcome
}

func (n *Node) lead(ctx context.Context) {
	all := tallies{Node: n, windows: map[reports.Key]*tally{}, parked: map[int64]turns{}, unasked: map[int64]unasked{}, committed: make(chan func(), 4), outcomes: map[int64]*Outcome{}}
	defer unwind.Wait(&all.commits)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		head, changed := n.Store.Watch()
		for range len(n.deliveries) {
			all.take(<-n.deliveries)
		}
		leading := all.leadership != nil && all.leadership.Err() == nil
		for key, t := range all.windows {
			// A missed window's tally lasts one reign. Another leader may have done its work since.
			if !unfinished(head, key) || t.phase >= resting && (!leading || t.reign != all.reign) {
				delete(all.windows, key)
			}
		}
		maps.DeleteFunc(all.parked, func(window int64, _ turns) bool { return !leading || !takesReports(head, window) })
		maps.DeleteFunc(all.unasked, func(window int64, _ unasked) bool { return !leading || !takesReports(head, window) })
		if timer.Stop(); leading {
			timer.Reset(all.step(head))
		} else {
			n.unanswered.Store(0)
		}
		select {
		case <-ctx.Done():
			return
		case all.leadership = <-n.leading:
			all.reign++
			now := n.Clock.Now()
			all.backlog.begin(now, n.takeOver(now))
			n.broadcast(head, note{}) // By the next heartbeat, the others might take the election for an outage.
		case d := <-n.deliveries:
			all.take(d)
		case done := <-all.committed:
			done()
		case <-changed:
		case <-timer.C:
		}
	}
}

func (all *tallies) tally(head *state.Head, key reports.Key) *tally {
	if t := all.windows[key]; t == nil || !t.recount(head) {
		all.windows[key] = newTally(head, key, all.self)
	}
	return all.windows[key]
}

func (all *tallies) take(d delivered) {
	head, _ := all.Store.Watch()
	for _, held := range d.Delivery.Unasked {
		all.takeUnasked(head, held)
	}
	key := d.Delivery.Key
	if len(d.Delivery.Unasked) > 0 || !unfinished(head, key) {
		return
	}
	t := all.tally(head, key)
	if _, missed := head.FindMissed(key.Window); missed {
		for _, batch := range d.Delivery.Reports {
			t.collect(batch)
		}
	} else {
		all.Reports.Adopt(key, t.activeEpoch, d.Delivery.Reports)
	}
	if err := t.take(d.from, d.Started, d.Delivery); err != nil {
		all.Logger.Error("cannot read a view", "aggregator", d.from-1, "window", key.Window, "error", err)
	}
}

// step steps every window, proposes what is ready, and returns how long that holds if nothing happens.
func (all *tallies) step(head *state.Head) time.Duration {
	now, at := all.Clock.Now(), all.moments(head, true)
	members, voters, pause := state.IDs(head.Aggregators), all.Voters(), untilNextClose(head.Schedule, now)
	all.backlog.resume(head, at(head.Schedule.LastClosed(now)+1).resumed)
	unanswered, calm := time.Duration(0), true
	advance := func(t *tally) moment {
		m := at(t.key.Window)
		t.rankWeak()
		if r := t.step(m, members, voters); r != nil {
			all.broadcast(head, note{Request: r})
		}
		unanswered, calm = max(unanswered, t.unanswered(m, &all.lateLists)), calm && t.calm()
		all.backlog.noteAway(t, m)
		if t.misses(m) {
			t.phase = missing
		}
		pause = min(pause, max(tallyTick, min(now.Sub(m.start)/50, 10*tallyTick)))
		return m
	}
	var interrupted []*tally
	var overtaken int64
	for window, last := liveWindows(head, now); window <= last; window++ {
		t := all.tally(head, keyOf(head, window))
		if advance(t).interrupted() {
			interrupted = append(interrupted, t)
		} else if t.phase == gathered && now.Sub(t.endedAt) >= soonestCall { // Their reports may be just behind.
			overtaken = giveWay(interrupted, at(window).closed, at)
		}
	}
	all.proposeSets(head, overtaken)
	for window := range head.LiveLists {
		if t := all.tally(head, keyOf(head, window)); all.inherit(head, t) {
			advance(t)
		}
	}
	if !calm {
		unanswered = 0
	}
	all.unanswered.Store(int64(unanswered))
	all.proposeLateLists(head)
	pause = min(pause, all.tryLog(head, now))
	if all.stepBacklog(head, at, members, voters); len(head.Missed)+len(head.Shelves) > 0 {
		pause = min(pause, 10*tallyTick)
	}
	all.tellSilences(all.backlog.silences)
	return pause
}

// giveWay shortens the wait of the windows that an outage interrupted, since one that closed at a later time is ready.
// Those that the outage has left little time, and that still wait for their turnout, are deferred: it returns the last, or 0.
func giveWay(interrupted []*tally, laterClose time.Time, at func(window int64) moment) (deferred int64) {
	for _, t := range interrupted {
		m := at(t.key.Window)
		hadItsChance := !later(t.turnedOutAt, t.calledAt).Before(m.start) && m.now.Sub(m.resumed) >= longPatience
		heldLongEnough := !m.pressed() && m.now.Sub(laterClose) >= longPatience+soonestCall
		if t.phase == gathering && (hadItsChance || heldLongEnough) {
			t.phase, t.endedAt = gathered, m.now
		}
	}
	for _, t := range interrupted {
		if t.phase != gathering || !at(t.key.Window).pressed() {
			break
		}
		deferred = t.key.Window
	}
	return deferred
}

// inherit brings the tally of an open window up to what is committed, perhaps by other leaders. It reports whether it could.
func (all *tallies) inherit(head *state.Head, t *tally) bool {
	entry, missed := head.FindMissed(t.key.Window)
	if err := all.readLists(t, entry.Unranked); err != nil {
		all.Logger.Warn("cannot read a window's undecided lines and alerts", "window", t.key.Window, "error", err)
		t.settled = false
		return false
	}
	if missed && t.phase < resting {
		t.phase, t.missedAt = resting, all.Clock.Now()
		if turns, parked := all.parked[t.key.Window]; parked {
			t.turns = turns
			delete(all.parked, t.key.Window)
		}
		for i := range t.committees {
			if !entry.Awaits(i) {
				t.giveUp(i)
			}
		}
		t.partial = entry.Partial
	}
	return true
}

func (all *tallies) readLists(t *tally, unranked bool) error {
	if t.phase < open && unranked {
		t.reopenUnranked()
	} else if t.phase < open {
		set, err := all.Store.Set(t.key.Window)
		if err != nil {
			return err
		}
		alerts, _, malformed := wire.CutAlertList(set.Packed, t.activeEpoch.Inventory.Len())
		undecided, err := all.Store.Undecided(t.key.Window)
		if err = errors.Join(err, malformed); err != nil {
			return err
		}
		t.reopen(&alerts, undecided)
	}
	if t.proposing || t.settled && t.reign == all.reign {
		return nil
	}
	list, err := all.Store.LateAlerts(t.key.Window)
	if err == nil {
		t.settle(list.Alerts)
		t.reign = all.reign
	}
	return err
}
