package window

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// While most voters' disks stall, the leader stays and so do the collectors' links. Yet no edit can be made, just as in
// an outage. So the leader times its proposals, and its notes say when they have made no progress for an Outage.

// stallNotice is how long collectors may take to hear that a proposal is stuck: an Outage, and a second each for a step, a heartbeat and a push.
const stallNotice = Outage + 3*time.Second

// tryLog makes an empty commit ahead of a close, so that collectors hear of a stall before they report. Shorter windows' own commits do that.
// Long windows get one every wire.Cutoff, since collectors tell a stall from a slow commit by the age of the last.
func (all *tallies) tryLog(head *state.Head, now time.Time) {
	next := head.Schedule.Close(head.Schedule.LastClosed(now) + 1)
	next = next.Add(-(next.Sub(now) - 1).Truncate(wire.Cutoff))
	if head.Facts.Empty() || head.Schedule.Window <= stallNotice || all.trials.busy || all.tried.Equal(next) || next.Sub(now) > stallNotice {
		return
	}
	if all.tried = next; all.progress.spare() {
		all.commit(&all.trials, []state.Command{new(state.Noop)}, func(bool) {})
	}
}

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
}

// Proposing must be told of each proposal to the log, and of its outcome.
func (n *Node) Proposing() (ended func(error)) {
	p, began := &n.progress, time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting++; p.waiting == 1 {
		p.stuckAt, p.waited = time.Now(), 0
	}
	if p.committed.IsZero() {
		p.committed = n.Clock.Now()
	}
	return func(err error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.waiting--; err == nil {
			p.took = time.Since(began)
			p.stuckAt, p.waited, p.committed = time.Now(), 0, n.Clock.Now()
		}
	}
}

// spare reports whether the log is idle and quick. On slow disks, one more commit a window would defer them all.
func (p *progress) spare() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waiting == 0 && p.took < time.Second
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
	if p.told, p.toldAt = note.Stalled, time.Now(); from != n.self && note.Stalled.IsZero() {
		p.committed = n.Clock.Now().Add(-Outage)
	}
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
