package window

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// While most voters' disks stall or are full, the leader stays and so do the collectors' links. Yet no window can be committed and no edit
// made, just as in an outage. So the leader times its proposals, and its notes say when they have made no progress for an Outage.
// Every aggregator passes that on to its collectors, and once a window has waited for long it also starts its QuorumUptime again.

// progress is safe for concurrent use.
type progress struct {
	mu sync.Mutex
	// waiting counts this node's proposals that are under way. None has succeeded since stuckAt.
	waiting int
	stuckAt time.Time
	// waited is for how long this node has run since then. Its own pause is no stall, since another has led meanwhile.
	waited time.Duration
	// took is how long the last success was awaited.
	took time.Duration
	// committed is the cluster's time when one last did, or another leader was last heard to work.
	committed time.Time
	// told is the leader's word on a stall, which came at toldAt.
	told, toldAt time.Time
	// stalledUntil is when the last commit ended that took an Outage or more.
	stalledUntil time.Time
	// proved is the leader's word on the addresses, and applied an earlier one whose revision this node has had.
	proved, applied wire.Complete
}

// Proposing must be told of each proposal to the log, from when it begins to wait for anything. It has made progress
// if it was committed while a window or an edit could have been.
func (n *Node) Proposing() (ended func(progressed bool)) {
	p, began, proposed := &n.progress, time.Now(), n.Clock.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting++; p.waiting == 1 {
		p.stuckAt, p.waited = time.Now(), 0
	}
	if p.committed.IsZero() {
		p.committed = n.Clock.Now()
	}
	return func(progressed bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.waiting--
		if progressed {
			p.took = time.Since(began)
			untried := min(max(proposed.Sub(p.committed), 0), trialLead) // A stall may have begun just after the last commit.
			n.proveLocked(proposed, max(untried+p.took, time.Since(p.stuckAt)))
			p.stuckAt, p.waited, p.committed = time.Now(), 0, n.Clock.Now()
		}
	}
}

// spare reports whether the log is idle and quick. On slow disks, one more commit a window would defer them all.
func (p *progress) spare() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waiting == 0 && p.took < trialLead
}

// wait takes the length of a sleep that has just ended.
func (p *progress) wait(pause time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waited = min(p.waited+pause, time.Since(p.stuckAt))
}

// stall returns the time of the last commit if proposals are stuck, and otherwise zero.
func (p *progress) stall() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == 0 || p.waited < Outage {
		return time.Time{}
	}
	return p.committed
}

// hearStall takes a note from the leader.
func (n *Node) hearStall(from uint64, note note) {
	p := &n.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	p.told, p.toldAt = note.Stalled, time.Now()
	head, _ := n.Store.Watch()
	if keepsWindowWaiting(head, note.Stalled, n.Clock.Now()) {
		n.Uptime.Interrupt()
	}
	if from == n.self {
		return
	}
	if note.Stalled.IsZero() {
		p.committed = n.Clock.Now().Add(-Outage)
	}
	if !note.Complete.Until.IsZero() {
		p.hearLocked(head, note.Complete)
	}
}

// keepsWindowWaiting reports whether a stall has held up a window for a wire.LongStall. Between long windows, even a healthy log's last commit is old.
func keepsWindowWaiting(head *state.Head, committed, now time.Time) bool {
	return !committed.IsZero() && now.Sub(later(committed, head.Schedule.Close(head.Decided()+1))) >= wire.LongStall
}

// Stalled returns the time of the last commit, if the leader can commit nothing now. Otherwise it is zero.
func (n *Node) Stalled() time.Time {
	p := &n.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.toldAt) > Outage {
		return time.Time{}
	}
	return p.told
}
