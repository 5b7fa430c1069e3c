package uplink

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// oneWayDelay returns half of the quickest round trip that the kernel has seen on a connection, or 0.
func oneWayDelay(conn net.Conn) time.Duration {
	info := tcpInfo(conn)
	if info == nil {
		return 0
	}
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond / 2
}

// acknowledged reports whether the other end's kernel is known to have all that was written.
func acknowledged(conn net.Conn) bool {
	info := tcpInfo(conn)
	return info != nil && info.State == unix.BPF_TCP_ESTABLISHED && info.Unacked == 0 && info.Notsent_bytes == 0
}

// tcpInfo returns nil for a connection that is closed, or is no socket.
func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = got
			}
		})
	}
	return info
}
