package window

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// One step of a missed storm can take seconds, and beside a dead committee there are thousands of missed windows to go through.
// So they have a goroutine of their own, and no set waits for them. The live windows' goroutine tells it all that it needs.

// missedTallies drives the tallies of missed windows. One goroutine owns it.
type missedTallies struct {
	tallies
	// word is the last from the live windows.
	word liveWord
	// parked has what is left of the tallies that were freed.
	parked map[int64]turns
	// unasked is by window.
	unasked map[int64]unasked
	lists   lane
}

// liveWord is what the live windows' goroutine knows.
type liveWord struct {
	leadership context.Context
	reign      int
	backlog    backlog
	// held are the windows whose tallies it has. Any that is missed is about to be handed over.
	held []reports.Key
	// linking says that some reports on the next set have come.
	linking bool
}

// handover carries that word to the missed windows' goroutine, with their tallies and deliveries. Neither waits for the other.
type handover struct {
	// news has a value once there is something to act on.
	news chan struct{}

	mu         sync.Mutex
	word       liveWord
	tallies    []*tally
	deliveries []delivered
}

func (h *handover) tell(word liveWord, handed []*tally) {
	word.backlog.away = slices.Clone(word.backlog.away)
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(handed) > 0 || word.reign != h.word.reign {
		offer(h.news, struct{}{})
	}
	h.word, h.tallies = word, append(h.tallies, handed...)
}

// forward drops what there is no room for, which is asked for again.
func (h *handover) forward(d delivered) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.deliveries) < queuedDeliveries {
		h.deliveries = append(h.deliveries, d)
	}
	offer(h.news, struct{}{})
}

func (h *handover) take() (word liveWord, handed []*tally, deliveries []delivered) {
	h.mu.Lock()
	defer h.mu.Unlock()
	handed, deliveries = h.tallies, h.deliveries
	h.tallies, h.deliveries = nil, nil
	return h.word, handed, deliveries
}

func (n *Node) leadMissed(ctx context.Context) {
	all := missedTallies{tallies: newTallies(n), parked: map[int64]turns{}, unasked: map[int64]unasked{}}
	defer unwind.Wait(all.commits)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var pruned *state.Head // A day's outage parks thousands of windows, and most passes have the same head as the last.
	for {
		head, changed := all.takeHandover()
		leading := all.leading()
		maps.DeleteFunc(all.windows, func(key reports.Key, t *tally) bool {
			// A tally lasts one reign once it has rested. Another leader may have done its work since.
			return !unfinished(head, key) || t.phase >= resting && (!leading || t.reign != all.reign)
		})
		if !leading || head != pruned {
			maps.DeleteFunc(all.parked, func(window int64, _ turns) bool { return !leading || !takesReports(head, window) })
			pruned = head
		}
		maps.DeleteFunc(all.unasked, func(window int64, _ unasked) bool { return !leading || !takesReports(head, window) })
		timer.Stop()
		if leading && len(head.Missed)+len(head.Shelves) > 0 {
			began := time.Now()
			all.step(head)
			timer.Reset(10 * tallyTick)
			breathe(ctx, began)
		}
		select {
		case <-ctx.Done():
			return
		case done := <-all.committed:
			done()
		case <-n.handover.news:
		case <-changed:
		case <-timer.C:
		}
	}
}

// takeHandover returns a head that is no older than what it has taken.
func (all *missedTallies) takeHandover() (*state.Head, <-chan struct{}) {
	word, handed, deliveries := all.handover.take()
	head, changed := all.Store.Watch()
	if word.reign == all.reign && !word.backlog.beganAt.After(all.word.backlog.beganAt) {
		word.backlog.grewAt = all.word.backlog.grewAt
	}
	all.word, all.leadership, all.reign = word, word.leadership, word.reign
	for _, t := range handed {
		if all.windows[t.key] == nil {
			all.windows[t.key] = t
		}
	}
	for _, d := range deliveries {
		all.take(head, d)
	}
	return head, changed
}

func (all *missedTallies) take(head *state.Head, d delivered) {
	for _, held := range d.Delivery.Unasked {
		all.takeUnasked(head, held)
	}
	if len(d.Delivery.Unasked) > 0 || !unfinished(head, d.Delivery.Key) {
		return
	}
	t := all.tally(head, d.Delivery.Key)
	for _, batch := range d.Delivery.Reports {
		t.collect(batch)
	}
	all.takeInto(t, d)
}

// inherit is that of any open window, and also has the tally rest.
func (all *missedTallies) inherit(head *state.Head, t *tally) bool {
	entry, _ := head.FindMissed(t.key.Window)
	if !all.catchUp(t, entry.Unranked) {
		return false
	}
	if t.phase >= resting {
		return true
	}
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
	return true
}
