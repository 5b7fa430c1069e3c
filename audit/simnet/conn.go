package simnet

import (
	"io"
	"math/bits"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection. It holds what is on its way to that end.
type conn struct {
	process *Process
	peer    *conn
	inbound Flow

	// queue is in order of arrival. While held, only what arrived before heldSince can be read.
	queue     []segment
	held      bool
	heldSince time.Time
	// jammedBy has dropped a write, which holds up the rest.
	jammedBy *impairment

	// busy is how long the bytes so far were to take, when the last were written.
	busy    time.Duration
	written time.Time

	closed bool
	// vanished says that it was closed by a loss of power, of which its peer heard nothing.
	vanished                    bool
	readDeadline, writeDeadline time.Time

	// changed wakes the reader. The alarm does so at alarmAt, which is zero while it is not set.
	changed *sync.Cond
	alarm   *time.Timer
	alarmAt time.Time
}

// segment is one write, or with err the end of the stream.
type segment struct {
	data    []byte
	err     error
	arrives time.Time
}

func newConn(p *Process, inbound Flow) *conn {
	c := &conn{process: p, inbound: inbound, changed: sync.NewCond(&p.network.mu)}
	p.network.conns[c] = true
	return c
}

func (c *conn) Read(b []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch now, arrives := time.Now(), c.nextArrival(); {
		case c.closed:
			return 0, net.ErrClosed
		case passed(c.readDeadline, now):
			return 0, os.ErrDeadlineExceeded
		case passed(arrives, now):
			return c.take(b)
		default:
			c.wakeAt(arrives)
			c.wakeAt(c.readDeadline)
			c.changed.Wait()
		}
	}
}

func passed(t, now time.Time) bool { return !t.IsZero() && !t.After(now) }

// nextArrival is zero if nothing is on its way.
func (c *conn) nextArrival() time.Time {
	if len(c.queue) == 0 || c.held && !c.queue[0].arrives.Before(c.heldSince) {
		return time.Time{}
	}
	return c.queue[0].arrives
}

func (c *conn) take(b []byte) (int, error) {
	first := &c.queue[0]
	n, err := copy(b, first.data), first.err
	if first.data = first.data[n:]; len(first.data) == 0 && err == nil {
		c.queue = slices.Delete(c.queue, 0, 1)
	}
	return n, err
}

// wakeAt has the reader look again at t at the latest, unless t is zero.
func (c *conn) wakeAt(t time.Time) {
	if t.IsZero() || passed(c.alarmAt, t) {
		return
	}
	if c.alarmAt = t; c.alarm != nil {
		c.alarm.Reset(time.Until(t))
		return
	}
	c.alarm = time.AfterFunc(time.Until(t), func() {
		c.changed.L.Lock()
		defer c.changed.L.Unlock()
		c.alarmAt = time.Time{}
		c.changed.Broadcast()
	})
}

func (c *conn) Write(b []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	switch now, n := time.Now(), c.process.network; {
	case c.closed:
		return 0, net.ErrClosed
	case passed(c.writeDeadline, now):
		return 0, os.ErrDeadlineExceeded
	case c.peer.vanished && !c.peer.process.host.off:
		c.resetIn(n.trip() + n.trip())
	case len(b) > 0:
		trip := n.trip()
		if trip >= n.conditions.RoundTrip/2+retransmission {
			n.losses = append(n.losses, Loss{c.peer.inbound, now, now.Add(trip)})
		}
		longer, spared := c.peer.suffer(len(b))
		c.busy = max(0, c.busy-now.Sub(c.written)) + time.Duration(len(b))*c.process.ByteTime + longer
		c.written = now
		c.peer.deliver(segment{data: slices.Clone(b)}, max(0, c.busy-spared)+trip)
	}
	return len(b), nil
}

// deliver puts a segment on its way to this end, behind the others.
func (c *conn) deliver(s segment, trip time.Duration) {
	if c.closed {
		return
	}
	s.arrives = time.Now().Add(trip)
	if last := len(c.queue) - 1; last >= 0 && c.queue[last].arrives.After(s.arrives) {
		s.arrives = c.queue[last].arrives
	}
	c.queue = append(c.queue, s)
	c.wakeAt(c.nextArrival())
}

// resetIn tells this end, after d at the latest, that its peer knows nothing of the connection.
func (c *conn) resetIn(d time.Duration) {
	if last := len(c.queue) - 1; last >= 0 && c.queue[last].err != nil {
		d, c.queue = min(d, time.Until(c.queue[last].arrives)), c.queue[:last]
	}
	c.deliver(segment{err: syscall.ECONNRESET}, d)
}

// hold starts or ends a cut of the flow to this end. What was held back then comes
// as in TCP's slow start: one write after a trip, and twice as many with each round trip.
// Any of the first four may be lost again.
func (c *conn) hold(held bool) {
	if c.held == held {
		return
	}
	if c.held = held; held {
		c.heldSince = time.Now()
		return
	}
	n, count := c.process.network, uint(0)
	first := time.Now().Add(n.trip())
	for i, s := range c.queue {
		if s.arrives.Before(c.heldSince) {
			continue
		}
		if count++; count <= 4 && n.random.IntN(4) == 0 {
			first = first.Add(retransmission)
		}
		if resent := first.Add(time.Duration(bits.Len(count)-1) * n.conditions.RoundTrip); resent.After(s.arrives) {
			c.queue[i].arrives = resent
		}
	}
	c.wakeAt(c.nextArrival())
}

func (c *conn) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	if c.closed {
		return
	}
	n := c.process.network
	c.closed, c.queue = true, nil
	delete(n.conns, c)
	if c.changed.Broadcast(); c.alarm != nil {
		c.alarm.Stop()
	}
	if !c.vanished {
		c.peer.deliver(segment{err: io.EOF}, n.trip())
	}
}

// vanish closes this end without a word, and takes back what a cut had kept in its buffers.
func (c *conn) vanish() {
	if p := c.peer; p.held {
		p.queue = slices.DeleteFunc(p.queue, func(s segment) bool { return !s.arrives.Before(p.heldSince) })
	}
	c.vanished = true
	c.close()
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetWriteDeadline(t) // It cannot fail.
	return c.SetReadDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.readDeadline = t; passed(t, time.Now()) {
		c.changed.Broadcast()
	} else if !c.closed {
		c.wakeAt(t)
	}
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.writeDeadline = t
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.process.addr() }
func (c *conn) RemoteAddr() net.Addr { return c.peer.process.addr() }
