package probe

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// Interface asks the kernel, as `ip route get` does.
func (interfaces) Interface(to netip.Addr) string {
	if to.Zone() != "" {
		return to.Zone()
	}
	for _, attribute := range routeTo(to.Unmap()) {
		if attribute.Attr.Type != unix.RTA_OIF || len(attribute.Value) < 4 {
			continue
		}
		if link, err := net.InterfaceByIndex(int(binary.NativeEndian.Uint32(attribute.Value))); err == nil {
			return link.Name
		}
	}
	return ""
}

// routeTo returns nil if there is no route, or the kernel cannot be asked.
func routeTo(to netip.Addr) []syscall.NetlinkRouteAttr {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil
	}
	defer unix.Close(socket)
	if unix.Sendto(socket, routeRequest(to), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return nil
	}
	answer := make([]byte, 4096)
	size, _, err := unix.Recvfrom(socket, answer, unix.MSG_DONTWAIT) // The kernel answers within the send.
	if err != nil {
		return nil
	}
	messages, _ := syscall.ParseNetlinkMessage(answer[:size])
	if len(messages) == 0 || messages[0].Header.Type != unix.RTM_NEWROUTE {
		return nil
	}
	attributes, _ := syscall.ParseNetlinkRouteAttr(&messages[0])
	return attributes
}

func routeRequest(to netip.Addr) []byte {
	address, family := to.AsSlice(), uint8(unix.AF_INET6)
	if to.Is4() {
		family = unix.AF_INET
	}
	attributeSize := unix.SizeofRtAttr + len(address)
	request, _ := binary.Append(nil, binary.NativeEndian, struct { // This type always encodes.
		Header    unix.NlMsghdr
		Route     unix.RtMsg
		Attribute unix.RtAttr
	}{
		unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + unix.SizeofRtMsg + attributeSize), Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST},
		unix.RtMsg{Family: family, Dst_len: uint8(to.BitLen())},
		unix.RtAttr{Len: uint16(attributeSize), Type: unix.RTA_DST},
	})
	return append(request, address...)
}
