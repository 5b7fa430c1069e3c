package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector hears of a change of aggregators only over a link. If all the mergers that it was linked to have left, it
// works through its old list. For its committee that is an outage, although the new owners run.

// searching is how long a collector may take to try every merger of an outdated list, and so reach a voter.
const searching = 3 * time.Minute

// noteMergers notes when a merger has left, and so many are gone or silent that some committee may have no owner to tell it.
// A merger hears no other, so it always assumes that. It needs n.mu.
func (n *Node) noteMergers(head *state.Head, now time.Time) {
	mergers := state.IDs(head.Mergers())
	for _, id := range n.mergers {
		if slices.Contains(mergers, id) {
			continue
		}
		n.departures = append(slices.DeleteFunc(n.departures, func(at time.Time) bool { return now.Sub(at) >= searching }), now)
	}
	if n.mergers = mergers; len(n.departures) == 0 {
		return
	}
	left, gone := n.departures[len(n.departures)-1], len(n.departures)
	for _, id := range mergers {
		if last := n.peers[id]; !last.fresh(now) && !last.at.After(left) {
			gone++
		}
	}
	if gone >= wire.Owners {
		n.mergersLeftAt = left
	}
}

// met returns the seats whose search had led here by a close. A restore restarts every aggregator, so all that it has met came since.
func (n *Node) met(active *state.ActiveEpoch, m moment) []reports.Pick {
	if m.closed.Sub(m.relistedAt) >= searching {
		return nil
	}
	n.mu.Lock()
	since := n.mergersLeftAt
	n.mu.Unlock()
	return n.Reports.Met(active, since, m.closed)
}

// found reports whether most of a committee's collectors have reached an aggregator.
func (c *committee) found() bool { return majority(c.known|c.merged|c.met&c.counted, c.counted) }

// restoredAt returns when the cluster last resumed from a backup, which leaves out the mergers that were added since.
func restoredAt(head *state.Head) time.Time {
	if len(head.Lost) == 0 {
		return time.Time{}
	}
	return head.Schedule.Close(head.Lost[len(head.Lost)-1].Through)
}

// noteFound notes the committees that have been found since mergers left.
func (b *backlog) noteFound(t *tally, m moment) {
	if since := m.closed.Sub(m.relistedAt); since <= 0 || since >= searching {
		return
	}
	if b.found == nil {
		b.found = map[int]time.Time{}
	}
	sought, found := 0, 0
	for i := range t.committees {
		c := &t.committees[i]
		if c.counted == 0 || !b.searches(i, m, m.closed) {
			continue
		}
		if sought++; c.found() {
			b.found[i], found = m.closed, found+1
		}
	}
	if sought > 0 && found == sought {
		b.FoundAt = m.closed
	}
}

// searches reports whether a committee may have been looking for those mergers at some time.
func (b *backlog) searches(committee int, m moment, at time.Time) bool {
	byThen := func(found time.Time) bool { return found.After(m.relistedAt) && !found.After(at) }
	return at.Sub(m.relistedAt) < searching && !byThen(b.found[committee]) && !byThen(b.FoundAt)
}
