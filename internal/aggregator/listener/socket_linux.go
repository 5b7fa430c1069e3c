package listener

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket is a connection that a poller watches. It allows one reader and one
// writer at a time. A change of deadline does not reach a call that already waits.
type socket struct {
	poller        *poller
	serial        int32
	local, remote net.Addr
	// mu keeps fd from being closed, and so from being reused, during a system call. It is -1 once closed.
	mu sync.RWMutex
	fd int

	in, out direction
	// unread says that the kernel may have bytes, and ended that a read will not wait.
	unread, ended atomic.Bool
	// peeking makes Read fail with errIdle where it would wait.
	peeking bool
	// reader belongs to whoever clears parked.
	parked atomic.Bool
	reader func()
}

// origin puts deadlines on the monotonic clock.
var origin = time.Now()

type direction struct {
	// signalled says that there is news since the last wait. wake is made by the first wait, which most sockets never have.
	signalled atomic.Bool
	wake      atomic.Pointer[chan struct{}]
	deadline  atomic.Int64 // a time.Duration from origin, or 0
}

func (d *direction) overdue(now time.Time) bool {
	deadline := d.deadline.Load()
	return deadline != 0 && now.Sub(origin) >= time.Duration(deadline)
}

func (d *direction) signal() {
	d.signalled.Store(true)
	if wake := d.wake.Load(); wake != nil {
		select {
		case *wake <- struct{}{}:
		default:
		}
	}
}

// wait may return without news, so its caller must try again.
func (d *direction) wait() error {
	if d.wake.Load() == nil {
		d.wake.Store(new(make(chan struct{}, 1)))
	}
	if d.signalled.Swap(false) {
		return nil
	}
	var expired <-chan time.Time
	if deadline := d.deadline.Load(); deadline != 0 {
		expired = time.After(time.Until(origin.Add(time.Duration(deadline))))
	}
	select {
	case <-*d.wake.Load():
		return nil
	case <-expired:
		return os.ErrDeadlineExceeded
	}
}

func (d *direction) set(deadline time.Time) {
	if d.deadline.Store(0); !deadline.IsZero() {
		d.deadline.Store(int64(max(1, deadline.Sub(origin))))
	}
}

// signal notes what epoll has seen, and reports whether a read has news.
func (s *socket) signal(events uint32) bool {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		s.ended.Store(true)
	}
	if s.out.signal(); events == unix.EPOLLOUT {
		return false
	}
	s.unread.Store(true)
	s.in.signal()
	return true
}

// unpark adds the socket's reader to some jobs, if it is parked.
func (s *socket) unpark(jobs []func()) []func() {
	if s.parked.Swap(false) {
		return append(jobs, s.reader)
	}
	return jobs
}

func (s *socket) resume() { runBatch(s.unpark(nil)) }

// peek implements parkable.
func (s *socket) peek(on bool) { s.peeking = on }

// park implements parkable.
func (s *socket) park(resume func()) {
	s.reader = resume
	s.parked.Store(true)
	if s.unread.Load() || s.ended.Load() {
		s.resume()
	}
}

// call makes a system call that cannot block, and so need not tell Go's scheduler.
func (s *socket) call(number uintptr, b []byte) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	n, _, errno := syscall.RawSyscall(number, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (s *socket) Read(b []byte) (int, error) {
	for len(b) > 0 {
		if s.unread.Swap(false) || s.ended.Load() {
			n, err := s.call(unix.SYS_READ, b)
			if n == len(b) { // A shorter read has taken all.
				s.unread.Store(true)
			}
			if n == 0 && err == nil {
				return 0, io.EOF
			} else if err != unix.EAGAIN { //nolint:errorlint // It is not wrapped.
				return n, err
			}
		}
		if s.peeking && !s.in.overdue(time.Now()) {
			return 0, errIdle
		}
		if err := s.in.wait(); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func (s *socket) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		if n, err = s.call(unix.SYS_WRITE, b[written:]); err == unix.EAGAIN { //nolint:errorlint // It is not wrapped.
			err = s.out.wait()
		}
		written += n
	}
	return written, err
}

func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	s.poller.mu.Lock()
	delete(s.poller.sockets, s.serial)
	s.poller.mu.Unlock()
	err := unix.Close(s.fd)
	s.fd = -1
	s.signal(unix.EPOLLHUP)
	s.resume()
	return err
}

func (s *socket) LocalAddr() net.Addr                { return s.local }
func (s *socket) RemoteAddr() net.Addr               { return s.remote }
func (s *socket) SetReadDeadline(t time.Time) error  { return s.setDeadline(t, &s.in) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.setDeadline(t, &s.out) }
func (s *socket) SetDeadline(t time.Time) error      { return s.setDeadline(t, &s.in, &s.out) }

func (s *socket) setDeadline(t time.Time, directions ...*direction) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	for _, d := range directions {
		d.set(t)
	}
	return nil
}
