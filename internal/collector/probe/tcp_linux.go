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

// askAgain is when TCP repeats a request to connect.
const askAgain = time.Second

func open(method Method) (Transport, error) {
	switch method {
	case ICMP:
		return openPinger()
	case TCP:
		poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		return &connector{poller: poller, sockets: map[uint64]connection{}}, err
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
	sockets map[uint64]connection // by the probe's number
	events  [2 * roundProbes]unix.EpollEvent
}

type connection struct {
	fd int
	to netip.Addr
}

func (c *connector) Send(number uint64, to netip.AddrPort) error {
	family, address := socketAddress(to)
	fd, err := unix.Socket(family, unix.SOCK_STREAM|socketFlags, 0)
	if err != nil {
		return err
	}
	c.sockets[number] = connection{fd, to.Addr().WithZone("")}
	// A reset leaves no port waiting for a minute, so they never run out.
	if err = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}); err == nil {
		err = unix.Connect(fd, address)
	}
	if err == nil || errors.Is(err, unix.EINPROGRESS) {
		err = unix.EpollCtl(c.poller, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLOUT | unix.EPOLLONESHOT, Fd: int32(number), Pad: int32(number >> 32)})
	}
	if err != nil {
		c.Forget(number)
	}
	return err
}

func (c *connector) Collect(visit func(Answer)) {
	for n := len(c.events); n == len(c.events); {
		n, _ = unix.EpollWait(c.poller, c.events[:], 0) // With no wait, nothing can interrupt it.
		for _, event := range c.events[:max(0, n)] {
			number := uint64(uint32(event.Fd)) | uint64(event.Pad)<<32
			if a, ok := outcome(c.sockets[number].fd, event.Events); ok {
				a.Number, a.From = number, c.sockets[number].to
				visit(a)
			}
			c.Forget(number)
		}
	}
}

// outcome reads a socket that has connected or failed. One that the far end has closed since did connect.
func outcome(fd int, events uint32) (_ Answer, answered bool) {
	if events&unix.EPOLLERR != 0 {
		failure, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
		if errno := unix.Errno(failure); errno != unix.ECONNRESET && errno != unix.EPIPE {
			return Answer{Refused: true}, errno == unix.ECONNREFUSED
		}
	}
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Answer{}, true
	}
	// TCP asks again after a second. If it was the second request that was answered, the first was lost.
	took := time.Duration(info.Rtt) * time.Microsecond
	return Answer{Took: took, Repeated: info.Total_retrans > 0 && took < askAgain}, true
}

func (c *connector) Forget(number uint64) {
	if conn, open := c.sockets[number]; open {
		_ = unix.Close(conn.fd)
		delete(c.sockets, number)
	}
}

func (c *connector) Close() {
	for number := range c.sockets {
		c.Forget(number)
	}
	_ = unix.Close(c.poller)
}
