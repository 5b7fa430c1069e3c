package window

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line that has a new address looks dead at its old one. So collectors are told up to when the addresses are complete.
// A quick commit proves that: every edit that came before it is in, and an operator who was wire.AddressLag late has had their turn.

// trialLead is how often the leader tries an idle log, and so how long before a close it last does. The proof has to reach the collectors within that.
const trialLead = 2 * time.Second

// tryLog makes an empty commit, unless another has just been made or a window's is about to be. It returns when to call it again.
// Without those, a stall could pass unnoticed while an operator waits for its end.
func (all *liveTallies) tryLog(head *state.Head, now time.Time) time.Duration {
	if head.Facts.Empty() || head.Schedule.Window <= trialLead {
		return time.Hour
	}
	closed := head.Schedule.LastClosed(now)
	left := (head.Schedule.Close(closed+1).Sub(now)-1)%trialLead + 1
	due := now.Add(left - trialLead)
	if all.tried.Equal(due) || !due.After(head.Schedule.Close(closed)) {
		return left
	}
	all.tried = due
	tell := func(bool) { all.broadcast(head, note{}) }
	if proved := all.progress.complete().Until.After(due.Add(-wire.AddressLag - trialLead/4)); proved {
		tell(true)
	} else if !all.trials.busy && all.progress.spare() {
		all.commit(&all.trials, []state.Command{new(state.Noop)}, tell)
	}
	return left
}

// proveLocked takes a commit that was proposed at some time of the cluster's. It has just ended, and the log may have been stuck for so long.
func (n *Node) proveLocked(proposed time.Time, stuck time.Duration) {
	p, now := &n.progress, n.Clock.Now()
	if stuck >= Outage {
		p.stalledUntil = now
	}
	editsSince := later(p.stalledUntil, now.Add(-n.Uptime.Extend(0)))
	head, _ := n.Store.Watch()
	if until := proposed.Add(-wire.AddressLag); !until.Before(editsSince) && !head.Facts.Empty() {
		p.hearLocked(head, wire.Complete{Until: until, Revision: head.NextRevision() - 1})
	}
}

// hearLocked takes a new word. A head may keep lagging the latest, so the one before it must not be lost.
func (p *progress) hearLocked(head *state.Head, word wire.Complete) {
	if p.proved.Revision < head.NextRevision() {
		p.applied = p.proved
	}
	p.proved = word
}

// complete returns the latest that any leader has proved.
func (p *progress) complete() wire.Complete {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.proved
}

// Complete returns up to when the addresses in a head are complete, and whether any leader has said so.
func (n *Node) Complete(head *state.Head) (until time.Time, known bool) {
	p := &n.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, word := range []wire.Complete{p.proved, p.applied} {
		if word.Revision < head.NextRevision() {
			return word.Until, !word.Until.IsZero()
		}
	}
	return time.Time{}, false
}
