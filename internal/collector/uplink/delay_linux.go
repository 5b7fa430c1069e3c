package uplink

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// oneWayDelay returns half of the quickest round trip that the kernel has seen on a connection, or 0.
func oneWayDelay(conn net.Conn) (delay time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed connection tells nothing.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delay = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond / 2
			}
		})
	}
	return delay
}
