package probe

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// The transports keep their sockets out of Go's poller, which would wake a thread for every answer.
const socketFlags = unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC

func open(method Method) (transport, error) {
	switch method {
	case ICMP:
		return openPinger()
	case TCP:
		poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		return &connector{poller: poller, sockets: map[uint64]int{}}, err
	}
	return nil, fmt.Errorf("%q is not a way to probe: use %s or %s", method, ICMP, TCP)
}

func socketAddress(to netip.AddrPort) (family int, _ unix.Sockaddr) {
	if to.Addr().Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
}

// A connector opens a TCP connection for each probe, and resets it at once.
type connector struct {
	interfaces
	poller  int
	sockets map[uint64]int // by the probe's number
	events  [2 * roundProbes]unix.EpollEvent
}

func (c *connector) send(number uint64, to netip.AddrPort) (time.Time, error) {
	family, address := socketAddress(to)
	fd, err := unix.Socket(family, unix.SOCK_STREAM|socketFlags, 0)
	if err != nil {
		return time.Time{}, err
	}
	c.sockets[number] = fd
	sent := time.Now()
	// A reset leaves no port waiting for a minute, so they never run out.
	if err = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}); err == nil {
		err = unix.Connect(fd, address)
	}
	if err == nil || errors.Is(err, unix.EINPROGRESS) {
		err = unix.EpollCtl(c.poller, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLOUT | unix.EPOLLONESHOT, Fd: int32(number), Pad: int32(number >> 32)})
	}
	if err != nil {
		c.forget(number)
	}
	return sent, err
}

func (c *connector) collect(visit func(answer)) {
	for n := len(c.events); n == len(c.events); {
		n, _ = unix.EpollWait(c.poller, c.events[:], 0) // With no wait, nothing can interrupt it.
		for _, event := range c.events[:max(0, n)] {
			number := uint64(uint32(event.Fd)) | uint64(event.Pad)<<32
			if a, ok := outcome(c.sockets[number], event.Events); ok {
				a.number = number
				visit(a)
			}
			c.forget(number)
		}
	}
}

// outcome reads a socket that has connected or failed. One that the far end has closed since did connect.
func outcome(fd int, events uint32) (_ answer, answered bool) {
	if events&unix.EPOLLERR != 0 {
		failure, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
		if errno := unix.Errno(failure); errno != unix.ECONNRESET && errno != unix.EPIPE {
			return answer{refused: true}, errno == unix.ECONNREFUSED
		}
	}
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return answer{}, true
	}
	return answer{took: time.Duration(info.Rtt) * time.Microsecond}, true
}

func (c *connector) forget(number uint64) {
	if fd, open := c.sockets[number]; open {
		_ = unix.Close(fd)
		delete(c.sockets, number)
	}
}

func (c *connector) close() {
	for number := range c.sockets {
		c.forget(number)
	}
	_ = unix.Close(c.poller)
}
