package listener

import (
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// capacity returns how many connections may be open, leaving the rest of this
// process's files to its disk and its log.
func capacity() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32
	}
	files := int(min(limit.Cur, math.MaxInt32))
	return files - min(files/4, 400)
}

// ErrNoFiles refuses a dial that could leave the disk without files.
var ErrNoFiles = errors.New("too many connections are open: raise the limit of open files")

// Sockets counts a process's connections, accepted and dialled, against its limit
// of open files. A leader whose peers are slow dials hundreds, and its store stops at the first file that it cannot open.
type Sockets struct {
	capacity int
	open     atomic.Int64
}

// NewSockets returns a count of none.
func NewSockets() *Sockets { return &Sockets{capacity: capacity()} }

func (s *Sockets) room() int { return s.capacity - int(s.open.Load()) }

// Dial counts a connection until it is closed. It may go a little past the capacity, which a queue of unauthenticated callers can fill.
func (s *Sockets) Dial(dial func() (net.Conn, error)) (net.Conn, error) {
	release := sync.OnceFunc(func() { s.open.Add(-1) })
	if s.open.Add(1); s.room() < -min(s.capacity/12, 100) {
		release()
		return nil, ErrNoFiles
	}
	conn, err := dial()
	if err != nil {
		release()
		return nil, err
	}
	return &counted{conn, release}, nil
}

type counted struct {
	net.Conn
	release func()
}

func (c *counted) Close() error {
	defer c.release()
	return c.Conn.Close()
}
