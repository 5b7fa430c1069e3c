package listener

import (
	"context"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A poller takes so many sockets at a time, so that other work never queues behind a whole fleet's.
	pollBatch = 128
	// sweepEvery is how often the deadlines of parked sockets are looked at.
	sweepEvery = 10 * time.Second
)

// A poller watches collectors' sockets in place of Go's own, so that an idle one needs no goroutine.
type poller struct {
	// epoll is -1 once the poller has stopped.
	epoll int
	gate  *gate
	mu    sync.Mutex
	// sockets is keyed by a serial number, since an event can outlive its file descriptor.
	sockets map[int32]*socket
	serial  int32
}

// startPoller returns a poller that runs until ctx ends, or nil if it cannot. It pauses after each batch that is not full.
func startPoller(ctx context.Context, pause func() time.Duration) *poller {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	gate, err := newGate(epoll)
	if err != nil {
		unix.Close(epoll)
		return nil
	}
	p := &poller{epoll: epoll, gate: gate, sockets: map[int32]*socket{}}
	go p.run(ctx, pause)
	return p
}

func (p *poller) run(ctx context.Context, pause func() time.Duration) {
	events, swept := make([]unix.EpollEvent, pollBatch), time.Now()
	for ctx.Err() == nil {
		n := readyEvents(p.epoll, events)
		jobs := make([]func(), 0, n)
		p.mu.Lock()
		for _, event := range events[:n] {
			if s := p.sockets[event.Fd]; s != nil && s.signal(event.Events) {
				jobs = s.unpark(jobs)
			}
		}
		p.mu.Unlock()
		runBatch(jobs)
		if time.Since(swept) >= sweepEvery {
			swept = p.sweep()
		}
		switch {
		case n == pollBatch:
			runtime.Gosched()
		case n > 0:
			time.Sleep(pause())
		default:
			p.gate.await(swept.Add(sweepEvery))
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gate.close()
	unix.Close(p.epoll)
	p.epoll = -1
}

func (p *poller) sweep() time.Time {
	p.mu.Lock()
	sockets := slices.Collect(maps.Values(p.sockets))
	p.mu.Unlock()
	now := time.Now()
	for _, s := range sockets {
		if s.in.overdue(now) {
			s.resume()
		}
	}
	return now
}

// adopt takes over a TCP connection, or returns nil and leaves it as it is.
func (p *poller) adopt(conn *net.TCPConn) parkable {
	raw, err := conn.SyscallConn()
	if p == nil || err != nil {
		return nil
	}
	s := &socket{poller: p, fd: -1, local: conn.LocalAddr(), remote: conn.RemoteAddr()}
	if raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.serial++; p.sockets[p.serial] != nil; {
		p.serial++
	}
	s.serial = p.serial
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: s.serial}
	if unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, s.fd, &event) != nil {
		unix.Close(s.fd)
		return nil
	}
	p.sockets[s.serial] = s
	conn.Close()
	return s
}
