package raftlog

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/support/quiet"
)

// echo finds out whether this process is behind with its sockets. Go reads them
// in the order in which they became ready, so a heartbeat can wait behind a whole
// fleet's reports, while timers fire on time. A byte sent through a pipe waits in the same queue.
type echo struct {
	in  io.WriteCloser
	out io.ReadCloser
	// away is set from a byte's sending, at sent, until it has been read.
	away atomic.Bool
	sent time.Time
}

func newEcho(pipe func() (io.ReadCloser, io.WriteCloser, error)) (*echo, error) {
	if pipe == nil {
		pipe = quiet.Pipe
	}
	out, in, err := pipe()
	return &echo{in: in, out: out}, err
}

// listen takes the bytes until close.
func (e *echo) listen() {
	defer e.out.Close()
	for one := make([]byte, 1); ; e.away.Store(false) {
		if _, err := e.out.Read(one); err != nil {
			return
		}
	}
}

func (e *echo) close() { _ = e.in.Close() }

// spare notes that a heartbeat, or the answer to one, has just been read. That shows as much as a byte's return would, so the next byte can wait.
func (e *echo) spare(now time.Time) {
	if !e.away.Load() {
		e.sent = now
	}
}

// overdue reports whether a byte has been away for an interval, and sends the next when that is due.
func (e *echo) overdue(now time.Time, interval time.Duration) bool {
	if now.Sub(e.sent) < interval {
		return false
	}
	if e.away.Swap(true) {
		return true
	}
	e.sent = now
	if _, err := e.in.Write([]byte{0}); err != nil {
		e.away.Store(false)
	}
	return false
}
