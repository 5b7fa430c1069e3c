package window

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// tallyTick is the least time between steps that only time calls for. An old window is stepped less often.
const tallyTick = 10 * time.Millisecond

// tallies is some windows' tallies, and the commits that they have proposed.
type tallies struct {
	*Node
	windows map[reports.Key]*tally
	// leadership is nil or over on a follower.
	leadership context.Context
	// reign counts the times that this node has begun to lead.
	reign   int
	commits *sync.WaitGroup
	// committed has what to do about each commit that has ended.
	committed chan func()
}

func newTallies(n *Node) tallies {
	return tallies{Node: n, windows: map[reports.Key]*tally{}, commits: new(sync.WaitGroup), committed: make(chan func(), 4)}
}

func (all *tallies) leading() bool { return all.leadership != nil && all.leadership.Err() == nil }

// liveTallies drives the tally of each unfinished window, until that is missed. It takes deliveries on every
// aggregator, since holders can hear of an election before its winner may act. One goroutine owns it.
type liveTallies struct {
	tallies
	backlog backlog
	// Each lane has one commit under way at most, so none holds up another.
	sets, lateLists, trials lane
	// tried is the last time ahead of which the log was tried.
	tried time.Time
	// outcomes are those of the windows whose sets this node has proposed, until they are labelled.
	outcomes map[int64]*Outcome
}

func (n *Node) lead(ctx context.Context) {
	all := liveTallies{tallies: newTallies(n), outcomes: map[int64]*Outcome{}}
	defer unwind.Wait(all.commits)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		head, changed := n.Store.Watch()
		for range len(n.deliveries) {
			all.take(<-n.deliveries)
		}
		began := time.Now()
		maps.DeleteFunc(all.windows, func(key reports.Key, _ *tally) bool { return !unfinished(head, key) })
		timer.Stop()
		if all.leading() {
			timer.Reset(all.step(head))
		} else {
			n.unanswered.Store(0)
		}
		all.handOver(head)
		breathe(ctx, began)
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

// handOver gives up the tallies of the windows that are missed, once no commit of theirs is under way.
func (all *liveTallies) handOver(head *state.Head) {
	word := liveWord{leadership: all.leadership, reign: all.reign, backlog: all.backlog}
	var handed []*tally
	for key, t := range all.windows {
		if _, missed := head.FindMissed(key.Window); missed && !t.proposing {
			handed = append(handed, t)
			delete(all.windows, key)
		} else {
			word.held = append(word.held, key)
		}
	}
	if next := all.windows[keyOf(head, head.Decided()+1)]; next != nil {
		word.linking = slices.ContainsFunc(next.committees, func(c committee) bool { return c.known != 0 })
	}
	if len(head.Missed)+len(head.Shelves) == 0 {
		word.backlog.away = nil // It is only for old windows, and would be copied at each step.
	}
	all.handover.tell(word, handed)
}

func (all *tallies) tally(head *state.Head, key reports.Key) *tally {
	if t := all.windows[key]; t == nil || !t.recount(head) {
		all.windows[key] = newTally(head, key, all.self)
	}
	return all.windows[key]
}

func (all *liveTallies) take(d delivered) {
	head, _ := all.Store.Watch()
	key := d.Delivery.Key
	_, missed := head.FindMissed(key.Window)
	switch {
	case len(d.Delivery.Unasked) > 0, missed && all.windows[key] == nil:
		all.handover.forward(d)
	case unfinished(head, key):
		t := all.tally(head, key)
		if all.sheds(head, t) { // Its turn asks again.
			return
		}
		if !missed {
			all.Reports.Adopt(key, t.activeEpoch, d.Delivery.Reports)
		}
		all.takeInto(t, d)
	}
}

func (all *tallies) takeInto(t *tally, d delivered) {
	if err := t.take(d.from, d.Started, d.Delivery); err != nil {
		all.Logger.Error("cannot read a view", "aggregator", d.from-1, "window", t.key.Window, "error", err)
	}
}

// step steps every window, proposes what is ready, and returns how long that holds if nothing happens.
func (all *liveTallies) step(head *state.Head) time.Duration {
	now, at := all.Clock.Now(), all.moments(head, true)
	members, voters, pause := state.IDs(head.Aggregators), all.Voters(), untilNextClose(head.Schedule, now)
	all.backlog.resume(head, at(head.Schedule.LastClosed(now)+1).resumed)
	unanswered, calm := time.Duration(0), true
	advance := func(t *tally) moment {
		m := at(t.key.Window)
		m.ledSince = all.backlog.beganAt
		t.rankWeak()
		if r := t.step(m, members, voters); r != nil {
			all.broadcast(head, note{Request: r})
		}
		unanswered, calm = max(unanswered, t.unanswered(m, &all.lateLists)), calm && t.calm() && t.undecided < linesAtOnce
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
		m := advance(t)
		if m.interrupted() || t.recovering(m) {
			interrupted = append(interrupted, t)
		} else if t.phase == gathered && now.Sub(t.endedAt) >= soonestCall { // Their reports may be just behind.
			overtaken = giveWay(interrupted, m.closed, at)
		}
	}
	all.proposeSets(head, overtaken)
	for window := range head.LiveLists {
		if t := all.tally(head, keyOf(head, window)); !all.sheds(head, t) && all.catchUp(t, false) {
			advance(t)
		}
	}
	if !calm {
		unanswered = 0
	}
	all.unanswered.Store(int64(unanswered))
	all.proposeLateLists(head)
	pause = min(pause, all.tryLog(head, now))
	all.tellSilences(all.backlog.silences)
	return pause
}

// sheds reports whether an open list is to be left to the missed windows' goroutine, since it is large and past its deadline.
// No haste can save it, and its steps would take so long that the next sets lacked their reports too.
func (all *liveTallies) sheds(head *state.Head, t *tally) bool {
	window := t.key.Window
	overdue := window <= head.Decided() && head.Schedule.Overdue(window, all.Clock.Now())
	if t.shed || t.phase > open || !overdue || !all.leading() {
		return t.shed
	}
	if t.phase < open {
		t.undecided, _ = all.Store.CountUndecided(window) // catchUp gives the error.
	}
	t.shed = t.undecided >= linesAtOnce
	return t.shed
}

// giveWay shortens the wait of the windows that an outage interrupted, or that wait for the return from it, since one that closed at a later time is ready.
// Those that the outage has left little time, and that still wait for their turnout, are deferred: it returns the last, or 0.
func giveWay(interrupted []*tally, laterClose time.Time, at func(window int64) moment) (deferred int64) {
	for _, t := range interrupted {
		m := at(t.key.Window)
		hadItsChance := m.interrupted() && !later(t.turnedOutAt, t.calledAt).Before(m.start) && m.now.Sub(m.resumed) >= longPatience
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

// catchUp brings the tally of an open window up to what is committed, perhaps by other leaders. It reports whether it could.
func (all *tallies) catchUp(t *tally, unranked bool) bool {
	err := all.readLists(t, unranked)
	if err != nil {
		all.Logger.Warn("cannot read a window's undecided lines and alerts", "window", t.key.Window, "error", err)
		t.settled = false
	}
	return err == nil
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
