package window

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/cores"
)

// holderTick is the least time between a holder's steps. An old window is stepped less often.
const holderTick = 4 * time.Millisecond

// viewsAtOnce is how many views go in one note, so that a storm's first are sent while the rest are merged.
const viewsAtOnce = 32

// batchesAtOnce is how many committees' reports go in one note. Each connection keeps a buffer as large as its largest note.
const batchesAtOnce = 4

// holders drives this aggregator's holder of each unfinished window that is not missed. One goroutine owns it.
type holders struct {
	*Node
	windows map[reports.Key]*holder
	standby standby
	// leader has been sent the deliveries of this term of the log.
	leader, term uint64
	// asker is who has last sent a request in this term, while no leader was known.
	asker uint64
	// ledTerm is the last term that was seen to have a leader.
	ledTerm uint64
	// turnout is that of the last window that is finished and past its cutoff. uncounted has the finished ones that are not yet.
	turnout   float64
	uncounted map[reports.Key]*holder
	// roll is the last that was taken, and rollCall the next or nil.
	roll     roll
	rollCall *rollCall
	// applied is the last window whose set was seen here.
	applied int64
}

func (n *Node) hold(ctx context.Context) {
	all := holders{Node: n, windows: map[reports.Key]*holder{}, uncounted: map[reports.Key]*holder{}, turnout: 1, standby: standby{silentAt: map[uint64]time.Time{}}}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		head, changed := n.Store.Watch()
		for range len(n.requests) {
			all.take(head, <-n.requests)
		}
		pause := all.step(head)
		timer.Reset(pause)
		var grown <-chan struct{}
		if len(all.windows) > 0 && pause > 2*holderTick {
			grown = n.Reports.Grown()
		}
		select {
		case <-ctx.Done():
			return
		case r := <-n.requests:
			all.take(head, r)
		case <-grown:
			_ = clock.Sleep(ctx, holderTick) // Others may be right behind.
		case <-changed:
		case <-timer.C:
		}
	}
}

func (all *holders) holder(head *state.Head, key reports.Key) *holder {
	if all.windows[key] == nil {
		all.windows[key] = newHolder(head, head.EpochFor(key.Window), all.self, all.turnout, all.roll)
		if all.standby.asked == key {
			all.windows[key].expect(all.standby.committees)
		}
	}
	return all.windows[key]
}

func (all *holders) take(head *state.Head, d delivered) {
	r := d.Request
	if !all.follow() {
		all.asker = d.from
		all.follow()
	}
	if unfinished(head, r.Key) {
		all.holder(head, r.Key).take(r, all.Clock.Now())
	}
}

// follow notes a change of leader, and reports whether there is one. Deliveries
// go to a candidate along with this aggregator's vote, so that it has them when it wins.
// One that is starting learns of the leader late, and must not hold it up: it answers whoever asks.
func (all *holders) follow() (hasLeader bool) {
	leader, term := all.Leader()
	if hasLeader = leader != 0; hasLeader || term != all.term {
		all.asker = 0
	}
	switch {
	case hasLeader:
		all.ledTerm = term
	case all.asker != 0:
		leader = all.asker
	case term > all.ledTerm && all.Vote != nil:
		leader = all.Vote()
	}
	if leader != all.leader || term != all.term {
		all.leader, all.term = leader, term
		for _, h := range all.windows {
			h.newLeader()
		}
	}
	return hasLeader
}

// countTurnout waits for a window's cutoff, so that a collector that missed the set counts as slow and not as dead.
func (all *holders) countTurnout(head *state.Head, now time.Time) {
	var newest int64
	for key, h := range all.uncounted {
		if now.Sub(head.Schedule.Close(key.Window)) < wire.Cutoff {
			continue
		}
		if delete(all.uncounted, key); key.Window > newest {
			newest, all.turnout = key.Window, h.turnout(h.reveal(all.Reports.HeldAndCopies(key, h.activeEpoch)))
		}
	}
}

// step steps every window, and returns how long that holds if nothing happens.
func (all *holders) step(head *state.Head) time.Duration {
	now, at := all.Clock.Now(), all.moments(head, all.follow())
	if window := head.Decided(); window > all.applied {
		all.applied = window
		all.Logger.Debug("set applied", "window", window, "applied_ms", now.Sub(head.Schedule.Close(window)).Milliseconds())
	}
	all.countTurnout(head, now)
	for window, last := liveWindows(head, now); window <= last; window++ {
		all.holder(head, keyOf(head, window))
	}
	pause := min(untilNextClose(head.Schedule, now), all.askAhead(head, at))
	for key, h := range all.windows {
		if entry, missed := head.FindMissed(key.Window); missed || !unfinished(head, key) {
			if delete(all.windows, key); !entry.Unranked && (!missed || !at(key.Window).interrupted()) {
				all.uncounted[key] = h
			}
			continue
		}
		if key.Window > head.Decided() && head.Schedule.Overdue(key.Window, now) { // It is about to be deferred, and its views would hold up the live ones.
			delete(all.windows, key)
			continue
		}
		m, before := at(key.Window), h.phase
		held, copies := all.Reports.HeldAndCopies(key, h.activeEpoch)
		todo := h.step(m, h.reveal(held, copies))
		todo.copies = h.nameCopies(copies)
		all.do(head, key, h, m, todo)
		if before == collecting && h.phase != collecting {
			all.rollCall = newRollCall(key, h.activeEpoch, m)
			ms := func(t time.Time) int64 { return max(0, t.Sub(m.start).Milliseconds()) }
			all.Logger.Debug("reports in", "window", key.Window, "reports", h.arrivals.total(), "tenth_ms", ms(h.arrivals.reached(0.1)),
				"half_ms", ms(h.arrivals.reached(0.5)), "most_ms", ms(h.arrivals.reached(0.9)), "stopped_ms", ms(now), "merged_ms", ms(all.Clock.Now()))
		}
		if h.waiting() {
			pause = min(pause, max(holderTick, min(now.Sub(m.start)/100, answerTime/3)))
		}
	}
	return min(pause, all.callRoll(now))
}

func (all *holders) do(head *state.Head, key reports.Key, h *holder, m moment, todo chores) {
	all.ask(key, h.activeEpoch, todo.ask)
	last := &delivery{Key: key, Copies: todo.copies, Over: todo.over, Deserted: h.toldDeserted}
	all.deliver(head, all.leader, last, todo, func(pick reports.Pick) packedView {
		c := &h.committees[pick.Committee]
		if c.view.Pick == pick && c.view.Counted == c.counted {
			return c.view
		}
		view := mergeBatch(h.activeEpoch, all.Reports.Fetch(key, pick), c.counted, c.counted)
		linked := c.counted &^ all.Reports.Posters(h.activeEpoch.Committees[pick.Committee].Members)
		view.Provisional = majority(linked&^view.Seats, linked)
		view.Awaited = count(c.punctual & c.counted &^ view.Seats)
		c.view = view
		return view
	})
}

func (n *Node) ask(key reports.Key, active *state.ActiveEpoch, picks []reports.Pick) {
	var collectors []uint32
	for _, pick := range picks {
		for seat, collector := range active.Committees[pick.Committee].Members {
			if pick.Seats>>seat&1 == 1 {
				collectors = append(collectors, collector)
			}
		}
	}
	if len(collectors) > 0 {
		n.Ask(key.Window, collectors)
	}
}

// deliver does the chores that are for the leader. It fills in last, which follows all the views.
func (n *Node) deliver(head *state.Head, leader uint64, last *delivery, todo chores, merge func(reports.Pick) packedView) {
	if leader == 0 || len(todo.arrived)+len(todo.copies)+len(todo.held)+len(todo.merge)+len(todo.fetch) == 0 && todo.answers.IsZero() && !todo.over && !todo.changed {
		return
	}
	for len(todo.merge) > viewsAtOnce {
		n.send(head, leader, note{Delivery: &delivery{Key: last.Key, Views: mergeAll(todo.merge[:viewsAtOnce], merge)}})
		todo.merge = todo.merge[viewsAtOnce:]
	}
	last.Arrived, last.Held, last.Views, last.Answers = todo.arrived, todo.held, mergeAll(todo.merge, merge), todo.answers
	for _, pick := range todo.fetch {
		if len(last.Reports) == batchesAtOnce {
			n.send(head, leader, note{Delivery: &delivery{Key: last.Key, Reports: last.Reports, Deserted: last.Deserted}})
			last.Reports = nil
		}
		last.Reports = append(last.Reports, n.Reports.Fetch(last.Key, pick))
	}
	n.send(head, leader, note{Delivery: last})
}

func mergeAll(picks []reports.Pick, merge func(reports.Pick) packedView) []packedView {
	views := make([]packedView, len(picks))
	var group errgroup.Group
	group.SetLimit(cores.Count())
	for i, pick := range picks {
		group.Go(func() error {
			views[i] = merge(pick)
			return nil
		})
	}
	_ = group.Wait() // None fails.
	return views
}
