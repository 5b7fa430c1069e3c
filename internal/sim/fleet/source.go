package fleet

import (
	"net"
	"runtime"
	"strings"
	"syscall"
)

// bindAddressNoPort is Linux's IP_BIND_ADDRESS_NO_PORT. It leaves the choice of a port
// until the connection is made, so that sockets from different addresses can share one.
const bindAddressNoPort = 24

// sourceFor returns how a member dials an address. On Linux's loopback each has a
// source address of its own, as a real collector does. From one address, the kernel's
// search for a free port takes most of a large fleet's time.
func sourceFor(member uint32, address string) *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1}
	if runtime.GOOS == "linux" && strings.HasPrefix(address, "127.") {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 128|byte(member>>16), byte(member>>8), byte(member))}
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) })
		}
	}
	return dialer
}
