package window

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// comeback is how far the fleet has come back since the last outage. An election sends no collector away, so this
// outlasts it: the leader's heartbeats carry it, the other replicas pass it on, and the next leader goes on from it.
type comeback struct {
	// Term is that of the leader whose word this is, or 0 if none has been heard.
	Term uint64
	// Since is when the outage ended. A leader that has heard from no earlier one counts from its election.
	Since time.Time
	// Turnout is the largest share of the seats that one window has had since then. It last grew by a hundredth at GrewAt.
	Turnout float64
	GrewAt  time.Time
	// NewsAt is when any committee last brought a new report on a missed window.
	NewsAt time.Time
	// FoundAt is the close by which most of every committee had reached an aggregator, after mergers had left.
	FoundAt time.Time
}

// returnedAt returns when the fleet is as far back as it will get: most of it reports, and a cutoff has brought no more.
func (c comeback) returnedAt() time.Time {
	if c.Turnout <= 0.5 {
		return later(c.GrewAt.Add(wire.Cutoff), c.Since.Add(backlogPatience))
	}
	return c.GrewAt.Add(wire.Cutoff)
}

// hearComeback keeps the newest word. Within a term, only the leader's own can be newer. It needs n.mu.
func (n *Node) hearComeback(note note) {
	if heard := note.Comeback; heard != nil && (heard.Term > n.comeback.Term || heard.Term == n.comeback.Term && heard.Term == note.Leads) {
		n.comeback = *heard
	}
}

// tellComeback has the leader's next heartbeats carry what it knows now.
func (n *Node) tellComeback(c comeback) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.Term >= n.comeback.Term {
		n.comeback = c
	}
}

// takeOver returns what a new leader starts from.
func (n *Node) takeOver(now time.Time) comeback {
	_, term := n.Leader()
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.comeback
	if c.Term == 0 || later(c.GrewAt, c.NewsAt).After(now.Add(Outage)) { // The cluster's time can be set back.
		c = comeback{Since: now, GrewAt: now}
	}
	c.Term = term
	return c
}
