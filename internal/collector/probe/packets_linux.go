package probe

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file makes two system calls directly. Package unix has no recvmmsg, and its
// wrappers allocate and tell the scheduler of each call, which none of these blocks.

func sendTo(fd int, packet []byte, to netip.Addr) error {
	var address unix.RawSockaddrInet6 // It has room for either kind.
	if to.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.As4()}
	} else {
		address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.As16()}
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd),
		uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)), 0, uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address))
	if errno != 0 {
		return errno
	}
	return nil
}

// An inbox receives many packets in one call.
type inbox struct {
	headers [roundProbes]struct {
		unix.Msghdr
		size uint32
	}
	slots [roundProbes]struct {
		vector  unix.Iovec
		control struct {
			unix.Cmsghdr
			unix.Timespec
		}
		from   unix.RawSockaddrInet6 // It has room for either kind.
		packet [60 + echoSize]byte   // with room for an IP header
	}
}

// drain visits the packets that wait at a socket, with the sender and the kernel's time of each.
func (in *inbox) drain(fd, flags int, visit func(packet []byte, from netip.Addr, came time.Time)) {
	for {
		for i := range in.slots {
			h, s := &in.headers[i], &in.slots[i]
			s.vector.Base, s.control.Sec = &s.packet[0], 0
			h.Name, h.Namelen = (*byte)(unsafe.Pointer(&s.from)), unix.SizeofSockaddrInet6
			s.vector.SetLen(len(s.packet))
			h.Iov, h.Iovlen, h.Control = &s.vector, 1, (*byte)(unsafe.Pointer(&s.control))
			h.SetControllen(int(unsafe.Sizeof(s.control)))
		}
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&in.headers)), uintptr(len(in.headers)), uintptr(flags), 0, 0)
		if errno != 0 {
			return
		}
		for i := range count {
			s := &in.slots[i]
			from := netip.AddrFrom16(s.from.Addr)
			if s.from.Family == unix.AF_INET {
				from = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&s.from)).Addr)
			}
			visit(s.packet[:in.headers[i].size], from, time.Unix(s.control.Unix()))
		}
		if int(count) < len(in.headers) {
			return
		}
	}
}
