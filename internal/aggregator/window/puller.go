package window

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// puller is one aggregator's part in one turn of a missed window. It has no I/O and no clock.
type puller struct {
	self, leader uint64
	activeEpoch  *state.ActiveEpoch
	// call names the turn, which began here at began. The last request came at requestedAt.
	call, began, requestedAt time.Time
	wants                    []want
	// asked and merged are, by committee, the seats that have been asked and those of the view that was delivered.
	asked, merged []uint64
	// replies counts the reports that are here or not needed, since collectors were last asked.
	replies  Arrivals
	askedAt  time.Time
	answered bool
	// alive and behind are as Reports.Heard and Reports.Behind gave them at lookedAt. They change slowly, and take a pass over all collectors.
	alive    []uint64
	behind   []reports.Pick
	lookedAt time.Time
}

// step takes, by committee, the seats whose reports are here and those whose collectors could send them now.
func (p *puller) step(now time.Time, held, reachable []uint64) (todo chores) {
	var got, expected int
	for _, w := range p.wants {
		i := w.Committee
		// A merge needs all the reports again. That is worth their bytes only once there is a new one.
		here, ask := held[i]&w.Counted, w.Ask&^w.Merged
		if here&^w.Merged != 0 || w.Fetch != 0 {
			ask = w.Ask
		}
		if w.Asker != 0 && w.Asker != p.self {
			ask = 0
		}
		if fresh := ask &^ p.asked[i] &^ here; fresh != 0 && !p.answered {
			todo.ask, p.asked[i] = append(todo.ask, reports.Pick{Committee: i, Seats: fresh}), p.asked[i]|fresh
			p.askedAt, p.replies = now, Arrivals{}
		}
		in := count(here | w.Merged&^ask)
		got, expected = got+in, expected+in+count(ask&reachable[i]&^here)
	}
	p.replies.Observe(now, got)
	answering := !p.answered && (got == expected && len(todo.ask) == 0 || p.replies.Ripe(expected, p.askedAt) || now.Sub(p.began) >= wire.Cutoff/2)
	for _, w := range p.wants {
		i, here := w.Committee, held[w.Committee]&w.Counted
		if (answering || here == w.Counted) && majority(here, w.Counted) && here&^w.Merged != 0 && here != p.merged[i] {
			todo.merge, p.merged[i] = append(todo.merge, reports.Pick{Committee: i, Seats: here}), here
		}
		if answering && here != 0 {
			if todo.held = append(todo.held, reports.Pick{Committee: i, Seats: here}); w.Fetch != 0 {
				todo.fetch = append(todo.fetch, reports.Pick{Committee: i, Seats: here})
			}
		}
	}
	if answering {
		todo.answers, p.answered = p.call, true
	}
	return todo
}

// pullers drives this aggregator's part in the turns of missed windows. One goroutine owns it, so that no live window waits for their merges.
type pullers struct {
	*Node
	windows map[reports.Key]*puller
	// rested says that a turn has ended since the backlog was last shed.
	rested bool
	// toldUnasked is when the leader was last told of reports that came between turns.
	toldUnasked time.Time
}

func (n *Node) pull(ctx context.Context) {
	all := pullers{Node: n, windows: map[reports.Key]*puller{}}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		head, changed := n.Store.Watch()
		for range len(n.pulls) {
			all.take(head, <-n.pulls)
		}
		timer.Reset(min(all.tellUnasked(head), all.step(head, n.Clock.Now())))
		select {
		case <-ctx.Done():
			return
		case r := <-n.pulls:
			all.take(head, r)
		case <-n.Reports.BacklogGrown():
			_ = clock.Sleep(ctx, holderTick) // Others may be right behind.
		case <-changed:
		case <-timer.C:
		}
	}
}

// take accepts a request on a missed window.
func (all *pullers) take(head *state.Head, d delivered) {
	leader, r := d.from, d.Request
	if !unfinished(head, r.Key) {
		return
	}
	if r.Call.IsZero() {
		all.rest(r.Key, r.Wants)
		return
	}
	now, p := all.Clock.Now(), all.windows[r.Key]
	if p == nil || !p.call.Equal(r.Call) {
		active := head.EpochFor(r.Window)
		p = &puller{
			self: all.self, leader: leader, activeEpoch: active, call: r.Call, began: now, askedAt: now,
			asked: make([]uint64, len(active.Committees)), merged: make([]uint64, len(active.Committees)),
		}
		all.windows[r.Key] = p
		all.Reports.Pull(r.Key, active)
	}
	p.wants, p.requestedAt, p.answered = r.Wants, now, false // The answer may have been lost.
}

// rest ends a turn, and lets go of the reports that the leader no longer needs.
func (all *pullers) rest(key reports.Key, wants []want) {
	needed := map[int]bool{}
	for _, w := range wants {
		needed[w.Committee] = true
	}
	delete(all.windows, key)
	all.Reports.Rest(key, func(committee int) bool { return needed[committee] })
	all.rested = true
}

// step returns how long its work holds if nothing happens.
func (all *pullers) step(head *state.Head, now time.Time) time.Duration {
	for key, p := range all.windows {
		switch {
		case !unfinished(head, key): // The turn's result has come before the leader's word, and nothing more is wanted.
			all.rest(key, nil)
		case now.Sub(p.requestedAt) > Outage:
			all.rest(key, p.wants)
		}
	}
	if all.rested {
		all.Reports.Shed()
		all.rested = false
	}
	pause := time.Hour
	// Oldest first, since a collector that sends a report again sends all later ones too.
	for _, key := range slices.SortedFunc(maps.Keys(all.windows), func(a, b reports.Key) int { return cmp.Compare(a.Window, b.Window) }) {
		p := all.windows[key]
		if p.answered {
			pause = min(pause, repeat)
			continue
		}
		if now.Sub(p.lookedAt).Abs() >= repeat/2 {
			p.alive, p.behind, p.lookedAt = all.Reports.Heard(p.activeEpoch), all.Reports.Behind(key, p.activeEpoch), now
		}
		reachable, none := slices.Clone(p.alive), all.Reports.None(key)
		for _, pick := range slices.Concat(p.behind, none) {
			reachable[pick.Committee] &^= pick.Seats
		}
		todo := p.step(now, all.Reports.Held(key, p.activeEpoch), reachable)
		for _, w := range p.wants {
			if seats := p.alive[w.Committee] &^ w.Merged; p.answered && seats != 0 {
				todo.arrived = append(todo.arrived, reports.Pick{Committee: w.Committee, Seats: seats})
			}
		}
		all.ask(key, p.activeEpoch, todo.ask)
		all.deliver(head, p.leader, &delivery{Key: key, None: none}, todo, func(pick reports.Pick) packedView {
			counted := p.wants[slices.IndexFunc(p.wants, func(w want) bool { return w.Committee == pick.Committee })].Counted
			return mergeBatch(p.activeEpoch, all.Reports.Fetch(key, pick), counted, allSeats(p.activeEpoch))
		})
		pause = answerTime / 3
	}
	return pause
}
