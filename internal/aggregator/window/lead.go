package window

import (
	"context"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// tallyTick is the least time between steps that only time calls for. An old window is stepped less often.
const tallyTick = 10 * time.Millisecond

// tallies drives the tally of each unfinished window. It takes deliveries on every aggregator,
// since holders can hear of an election before its winner may act. One goroutine owns it.
type tallies struct {
	*Node
	windows map[reports.Key]*tally
	backlog backlog
	// leadership is nil or over on a follower.
	leadership context.Context
	// reign counts the times that this node has begun to lead.
	reign int
	// sets and lateLists each have one commit under way at most, so neither holds up the other.
	sets, lateLists lane
	commits         sync.WaitGroup
	// committed has what to do about each commit that has ended.
	committed chan func()
	// outcomes are those of the windows whose sets this node has proposed, until they are labelled.
	outcomes map[int64]*Outcome
	// finals has each change of the last final window, from the last one before a cutoff ago.
	finals []progress
}

type progress struct {
	at    time.Time
	final int64
}

// noteFinal returns the last window that was final a cutoff ago.
func (all *tallies) noteFinal(head *state.Head) int64 {
	now := time.Now()
	if len(all.finals) == 0 || all.finals[len(all.finals)-1].final != head.Final {
		all.finals = append(all.finals, progress{now, head.Final})
	}
	for len(all.finals) > 1 && now.Sub(all.finals[1].at) >= wire.Cutoff {
		all.finals = all.finals[1:]
	}
	return all.finals[0].final
}

func (n *Node) lead(ctx context.Context) {
	all := tallies{Node: n, windows: map[reports.Key]*tally{}, committed: make(chan func(), 2), outcomes: map[int64]*Outcome{}}
	defer all.commits.Wait()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		head, changed := n.Store.Watch()
		for range len(n.deliveries) {
			all.take(<-n.deliveries)
		}
		for key := range all.windows {
			if !unfinished(head, key) {
				delete(all.windows, key)
			}
		}
		finalBefore := all.noteFinal(head)
		if timer.Stop(); all.leadership != nil && all.leadership.Err() == nil {
			timer.Reset(all.step(head, finalBefore))
		}
		select {
		case <-ctx.Done():
			return
		case all.leadership = <-n.leading:
			all.reign++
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
	if all.windows[key] == nil {
		all.windows[key] = newTally(head, key, all.self)
	}
	all.windows[key].recount(head)
	return all.windows[key]
}

func (all *tallies) take(d delivered) {
	head, _ := all.Store.Watch()
	key := d.Delivery.Key
	if !unfinished(head, key) {
		return
	}
	t := all.tally(head, key)
	all.Reports.Adopt(key, t.activeEpoch, d.Delivery.Reports)
	if err := t.take(d.from, d.Started, d.Delivery); err != nil {
		all.Logger.Error("cannot read a view", "aggregator", d.from-1, "window", key.Window, "error", err)
	}
}

// step steps every window, proposes what is ready, and returns how long that holds if nothing happens.
func (all *tallies) step(head *state.Head, finalBefore int64) time.Duration {
	now, at := all.Clock.Now(), all.moments(head, true)
	members := make([]uint64, len(head.Aggregators))
	for i, a := range head.Aggregators {
		members[i] = a.ID
	}
	voters, pause := all.Voters(), untilNextClose(head.Schedule, now)
	advance := func(t *tally, behindReturn bool) {
		m := at(t.key.Window)
		m.finalBefore, m.behindReturn = finalBefore, behindReturn && m.inBacklog
		if r := t.step(m, members, voters); r != nil {
			all.broadcast(head, note{Request: r})
		}
		pause = min(pause, max(tallyTick, min(now.Sub(m.start)/50, splitTime)))
	}
	returning := false
	for window, newest := head.Decided()+1, all.backlog.newestActive(head, now); window <= newest; window++ {
		t := all.tally(head, keyOf(head, window))
		advance(t, returning)
		returning = returning || t.phase == gathering && t.returning
	}
	all.proposeSets(head)
	for _, window := range head.Open {
		t := all.tally(head, keyOf(head, window))
		if err := all.inherit(t); err != nil {
			all.Logger.Warn("cannot read a window's undecided lines and late alerts", "window", window, "error", err)
			continue
		}
		advance(t, false)
	}
	all.proposeLateLists(head)
	return pause
}

// inherit brings the tally of an open window up to what is committed, perhaps by other leaders.
func (all *tallies) inherit(t *tally) error {
	if t.phase < open {
		undecided, err := all.Store.Undecided(t.key.Window)
		if err != nil {
			return err
		}
		t.reopen(undecided)
	}
	if t.reign != all.reign {
		list, err := all.Store.Late(t.key.Window)
		if err != nil {
			return err
		}
		t.settle(list.Alerts)
		t.reign = all.reign
	}
	return nil
}
