package fleet

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

var errLost = errors.New("the collector is lost")

// A dialer is the fleet's network. It remembers the connections that are open, and can cut members off.
type dialer struct {
	open sync.Map // of *trackedConn
	lost atomic.Pointer[func(member uint32) bool]
}

func (d *dialer) isLost(member uint32) bool {
	lost := d.lost.Load()
	return lost != nil && (*lost)(member)
}

func (d *dialer) dial(ctx context.Context, member uint32, address string) (net.Conn, error) {
	if d.isLost(member) {
		return nil, errLost
	}
	conn, err := sourceFor(member, address).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	tracked := &trackedConn{Conn: conn, dialer: d, member: member}
	d.open.Store(tracked, nil)
	return tracked, nil
}

// pick lists some open connections, so that the caller acts on no new one.
func (d *dialer) pick(which func(*trackedConn) bool) (conns []*trackedConn) {
	for conn := range d.open.Range {
		if c := conn.(*trackedConn); which(c) {
			conns = append(conns, c)
		}
	}
	return conns
}

func (d *dialer) drop(which func(*trackedConn) bool) {
	for _, c := range d.pick(which) {
		c.mute.Store(false)
		_ = c.Close()
	}
}

// cutOff keeps some members from dialling, and closes their connections or, if silently, mutes them.
func (d *dialer) cutOff(lost func(member uint32) bool, silently bool) {
	d.lost.Store(&lost)
	theirs := func(c *trackedConn) bool { return lost(c.member) }
	if !silently {
		d.drop(theirs)
		return
	}
	for _, c := range d.pick(theirs) {
		c.mute.Store(true)
	}
}

// restore undoes cutOff.
func (d *dialer) restore() {
	d.lost.Store(nil)
	d.drop(func(c *trackedConn) bool { return c.mute.Load() })
}

type trackedConn struct {
	net.Conn
	dialer *dialer
	member uint32
	// mute says that the aggregator is to hear nothing more, not even the close.
	mute atomic.Bool
}

// SyscallConn lets the uplink read the round trip from the kernel, as a real collector's does.
// Without it, a simulated collector's clock trails by half of that, and so does each of its reports.
func (c *trackedConn) SyscallConn() (syscall.RawConn, error) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

func (c *trackedConn) Write(b []byte) (int, error) {
	if c.mute.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *trackedConn) Close() error {
	if c.mute.Load() {
		return nil
	}
	c.dialer.open.Delete(c)
	return c.Conn.Close()
}
