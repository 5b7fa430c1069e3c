package simnet

import (
	"slices"
	"time"
)

// An impairment lets flows through, but badly.
type impairment struct {
	matches func(Flow) bool
	// largest, if not 0, is the longest write that gets through.
	largest  int
	byteTime time.Duration
	// burst is how many bytes a connection may send at once, with no wait.
	burst int
}

// DropLarge loses the writes of over so many bytes in the flows that match, as a path with too small an MTU does.
// Each holds up all that follows it on its connection, until heal is called.
func (n *Network) DropLarge(matches func(Flow) bool, largest int) (heal func()) {
	return n.impair(&impairment{matches: matches, largest: largest})
}

// Throttle makes each byte of the flows that match take so long, until heal is called. An idle connection
// may send a burst at once. That lets a small cluster's heartbeats pass while its sets crawl, as in a large one.
func (n *Network) Throttle(matches func(Flow) bool, byteTime time.Duration, burst int) (heal func()) {
	return n.impair(&impairment{matches: matches, byteTime: byteTime, burst: burst})
}

func (n *Network) impair(added *impairment) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.impairments = append(n.impairments, added)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.impairments = slices.DeleteFunc(n.impairments, func(i *impairment) bool { return i == added })
		for c := range n.conns {
			if c.jammedBy == added {
				c.jammedBy = nil
			}
			if added.byteTime > 0 && added.matches(c.inbound) {
				c.hurry()
			}
		}
		n.reroute()
	}
}

// suffer applies the impairments to a write that is bound for this end. It returns how
// much longer that takes to send, and how much of the sender's backlog a burst makes up for.
func (c *conn) suffer(size int) (longer, spared time.Duration) {
	for _, i := range c.process.network.impairments {
		if !i.matches(c.inbound) {
			continue
		}
		longer, spared = longer+time.Duration(size)*i.byteTime, spared+time.Duration(i.burst)*i.byteTime
		if i.largest > 0 && size > i.largest && c.jammedBy == nil {
			c.jammedBy = i
			c.hold(true)
		}
	}
	return longer, spared
}

// hurry lets what a throttle had queued up arrive after one trip.
func (c *conn) hurry() {
	soon := time.Now().Add(c.process.network.trip())
	for i, s := range c.queue {
		if s.arrives.After(soon) {
			c.queue[i].arrives = soon
		}
	}
	c.peer.busy = 0
	c.wakeAt(c.nextArrival())
}
