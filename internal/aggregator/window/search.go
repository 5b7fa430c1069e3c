package window

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// A collector hears of a change of aggregators only over a link. If all the mergers that it was linked to have left, it
// works through its old list. For its committee that is an outage, although the new owners run.

// searching is how long a collector may take to try every merger of an outdated list, and so reach a voter.
const searching = 3 * time.Minute

// noteMergers needs n.mu.
func (n *Node) noteMergers(head *state.Head, now time.Time) {
	mergers := len(head.Mergers())
	if mergers < n.mergers {
		n.mergerLeftAt = now
	}
	n.mergers = mergers
}

// restoredAt returns when the cluster last resumed from a backup, which leaves out the mergers that were added since.
func restoredAt(head *state.Head) time.Time {
	if len(head.Lost) == 0 {
		return time.Time{}
	}
	return head.Schedule.Close(head.Lost[len(head.Lost)-1].Through)
}

// noteFound notes the committees of which most have reported since mergers left.
func (b *backlog) noteFound(t *tally, m moment) {
	if since := m.closed.Sub(m.relistedAt); since <= 0 || since >= searching {
		return
	}
	for i := range t.committees {
		if c := &t.committees[i]; majority(c.known|c.merged, c.counted) && b.searches(i, m, m.closed) {
			if b.found == nil {
				b.found = map[int]time.Time{}
			}
			b.found[i] = m.closed
		}
	}
}

// searches reports whether a committee may have been looking for those mergers at some time.
func (b *backlog) searches(committee int, m moment, at time.Time) bool {
	found := b.found[committee]
	return at.Sub(m.relistedAt) < searching && (!found.After(m.relistedAt) || found.After(at))
}
