package listener

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"syscall"
	"time"
)

// errIdle says that a read would wait. It is temporary, so a TLS connection survives it.
var errIdle = &net.OpError{Op: "read", Err: syscall.EAGAIN}

// A parkable is a socket that can wait for bytes without a goroutine.
type parkable interface {
	net.Conn
	// peek sets whether Read fails with errIdle where it would wait.
	peek(on bool)
	// park calls resume on another goroutine once Read has bytes or an error, or soon after its deadline.
	park(resume func())
}

// frames is a collector's link. It charges for each frame, since one TLS record can hold thousands.
type frames struct {
	net.Conn
	meter    *meter
	prefaced bool
	validity [2]time.Time
	// background and its account pay for Background.
	background *budget
	account    *account
	// socket is nil if the link must keep a goroutine.
	socket parkable
	// peeked has what Idle has read, in buffer, and err how that failed.
	peeked []byte
	buffer [8]byte
	err    error
}

// Prefaced reports whether the collector offered wire.PrefaceHint.
func (f *frames) Prefaced() bool { return f.prefaced }

// Validity returns the dates of the collector's certificate.
func (f *frames) Validity() (from, until time.Time) { return f.validity[0], f.validity[1] }

func (f *frames) Read(b []byte) (int, error) {
	if err := f.meter.spendLittle(frameReadCost); err != nil {
		return 0, err
	}
	if len(f.peeked) > 0 {
		n := copy(b, f.peeked)
		f.peeked = f.peeked[n:]
		return n, nil
	}
	if f.err != nil {
		return 0, f.err
	}
	return f.Conn.Read(b)
}

// Background does work that no window waits for, and that takes at most so much processor time, or
// returns false if its turn does not come. Its budget is apart, so it never delays the collector's reports.
func (f *frames) Background(most time.Duration, work func()) bool {
	return f.background.run(f.account, most, work)
}

// Idle reports whether Read would wait. If so the caller must return, and resume takes its place when there is news.
func (f *frames) Idle(resume func()) bool {
	if f.socket == nil || len(f.peeked) > 0 {
		return false
	}
	f.socket.peek(true)
	n, err := f.Conn.Read(f.buffer[:])
	f.socket.peek(false)
	if f.peeked = f.buffer[:n]; !errors.Is(err, errIdle) {
		f.err = err
	} else if n == 0 {
		f.socket.park(resume)
		return true
	}
	return false
}

// forgetCertificates empties the parsed certificates that a TLS connection would keep for as long as it lasts.
// They are a third of a link's memory, and most of its pointers. Those of a resumed session may be shared with another.
func forgetCertificates(state tls.ConnectionState) {
	if state.DidResume {
		return
	}
	for _, certificate := range state.PeerCertificates {
		*certificate = x509.Certificate{}
	}
}

// pollPause is for how long links' packets are left to collect, since being woken for each costs more than reading it.
// It is a fiftieth of the time since the close, so that it adds about 1% to the wait for a set.
func (d *server) pollPause() time.Duration {
	const least, most, share = time.Millisecond, 8 * time.Millisecond, 50
	if d.SinceClose == nil {
		return least
	}
	since := d.SinceClose()
	return max(least, min(since/share, most, d.Window-since))
}

// frames hands a collector's socket to the poller, if it is a real one, and returns its link.
func (d *server) frames(c *conn, secure net.Conn) *frames {
	f := &frames{Conn: secure, meter: &c.meter, prefaced: c.prefaced, background: d.background, account: d.connections.backgroundOf(c.who)}
	if conn, ok := secure.(*tls.Conn); ok {
		state := conn.ConnectionState()
		f.validity = [2]time.Time{state.PeerCertificates[0].NotBefore, state.PeerCertificates[0].NotAfter}
		forgetCertificates(state)
	}
	if socket, ok := c.Conn.(*net.TCPConn); ok {
		poller := d.poller()
		c.replaceSocket(func(net.Conn) net.Conn {
			if f.socket = poller.adopt(socket); f.socket == nil {
				return socket
			}
			return f.socket
		})
	}
	return f
}
