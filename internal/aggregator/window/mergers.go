package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Mergers exchange heartbeats with the replicas, which are few, and never with each other. So a merger learns
// from the replicas' notes who leads, and which other mergers are silent.

// absence is the last heartbeat of a merger that a replica finds silent.
type absence struct {
	ID, Epoch uint64
	At        time.Time
	Decided   int64
}

// absences lists the mergers that are silent for the next set. It needs n.mu.
//
// A replica that has just started leaves out those that have yet to find it. After an outage that is all of them,
// and each would stand in for all the others, in the first windows and the next.
func (n *Node) absences(head *state.Head, now time.Time) (absent []absence) {
	for _, a := range head.Aggregators {
		last := n.peers[a.ID]
		unmet := last.at.IsZero() && now.Sub(n.started) < Outage
		if a.Merger && !unmet && n.silent(last, head, head.Decided()+1, now) {
			absent = append(absent, absence{a.ID, last.epoch, last.at, last.decided})
		}
	}
	return absent
}

// hearsay returns the last heartbeat of another merger, and whether most of the replicas that are heard find it absent.
// One replica's word would not do, since that may be the one which is cut off. It needs n.mu.
func (n *Node) hearsay(head *state.Head, id uint64, now time.Time) (last heartbeat, absent bool) {
	witnesses, missing := 0, 0
	for from, peer := range n.peers {
		if from == n.self || !peer.fresh(now) || peer.missed(head, head.Decided()+1, now) {
			continue
		}
		witnesses++
		if at := slices.IndexFunc(peer.absent, func(a absence) bool { return a.ID == id }); at >= 0 {
			if missing++; !peer.absent[at].At.Before(last.at) {
				last = heartbeat{at: peer.absent[at].At, epoch: peer.absent[at].Epoch, decided: peer.absent[at].Decided}
			}
		}
	}
	return last, 2*missing > witnesses
}

// fresh reports whether no heartbeat is overdue since this one, even at the idle rate.
func (h heartbeat) fresh(now time.Time) bool { return now.Sub(h.at) <= 3*idleBeat/2 }

// Claimant is a merger's Config.Leader: of the replicas that it hears, the one that says that it leads in the latest term.
func (n *Node) Claimant() (id, term uint64) {
	now := n.Clock.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	for from, peer := range n.peers {
		if peer.leads > term && peer.fresh(now) {
			id, term = from, peer.leads
		}
	}
	return id, term
}

// Hears reports whether an aggregator's heartbeats are coming.
func (n *Node) Hears(id uint64) bool {
	now := n.Clock.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.peers[id].fresh(now)
}

// HearsAll reports whether every other aggregator's heartbeats are coming. A merger takes the replicas' word for the other mergers.
func (n *Node) HearsAll() bool {
	head, _ := n.Store.Watch()
	now, merger := n.Clock.Now(), head.IsMerger(n.self)
	n.mu.Lock()
	defer n.mu.Unlock()
	return !slices.ContainsFunc(head.Aggregators, func(a state.Aggregator) bool {
		last := n.peers[a.ID]
		return a.ID != n.self && (!merger || !a.Merger) && (!last.fresh(now) || len(last.absent) > 0)
	})
}

// Unreached counts the committees whose owners are all mergers with which this node has been out of touch, in either direction, for some time.
func (n *Node) Unreached(period time.Duration) (committees int) {
	head, _ := n.Store.Watch()
	now, lost := n.Clock.Now(), map[uint64]bool{}
	n.mu.Lock()
	for _, a := range head.Aggregators {
		if a.Merger && now.Sub(n.peers[a.ID].mutualAt) > period {
			lost[a.ID] = true
		}
	}
	n.mu.Unlock()
	if head.Current == nil || len(lost) < wire.Owners {
		return 0
	}
	for committee := range head.Current.Committees {
		if !slices.ContainsFunc(head.Owners(committee)[:wire.Owners], func(id uint64) bool { return !lost[id] }) {
			committees++
		}
	}
	return committees
}

// Lags reports whether this node's state is so far behind the leader's that it will soon be CutOff.
func (n *Node) Lags() bool {
	leader, _ := n.Leader()
	head, _ := n.Store.Watch()
	n.mu.Lock()
	defer n.mu.Unlock()
	return lags(head, note{Epoch: n.peers[leader].epoch, Decided: n.peers[leader].decided})
}
