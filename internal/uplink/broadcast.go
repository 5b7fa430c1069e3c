package uplink

import (
	"time"

	"github.com/quorvet/quorvet/internal/wire"
)

// overdue is how long after a report its acknowledgement is missed.
const overdue = wire.StatusDelay + time.Second/2

// slack puts off the pings of a large cluster, whose owners take half a second to read their
// reports: the whole fleet would ping in every window. It comes out of the time for the pings' answers.
func (u *Uplink) slack() time.Duration { return min(u.crowding()-1, 2) * time.Second / 2 }

// broadcast sends a report's frame on every link, and asks only the one that has
// gone longest unasked to acknowledge it: a Status costs an aggregator about as much
// as taking the report does. If that one is late, all are asked. The caller holds the lock.
func (u *Uplink) broadcast(frame []byte) {
	var witness *link
	for l := range u.links {
		if witness == nil || l.asked.Before(witness.asked) {
			witness = l
		}
	}
	duplicate, copied := wire.Frame(wire.KindCopy, frame[wire.HeaderSize:]), false
	for l := range u.links {
		if l == witness || !l.takesCopies {
			l.send(frame)
		} else {
			l.post(duplicate)
			copied = true
		}
	}
	if copied {
		answers := witness.answers
		time.AfterFunc(overdue+u.slack(), func() { u.pingAllUnlessAnswered(witness, answers) })
	}
}

func (u *Uplink) pingAllUnlessAnswered(witness *link, answers int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for l := range u.links {
		if witness.answers == answers && !l.awaiting {
			l.send(pingFrame)
			_ = l.conn.SetReadDeadline(time.Now().Add(l.patience - u.slack())) // It fails only if the next read will.
		}
	}
}
