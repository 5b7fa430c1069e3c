package placement

import (
	"encoding/binary"
	"fmt"
	"net/netip"
)

// An address is where a line is probed: an IP address in 16 bytes, and a port
// or 0. The zero address is none. It has no pointer for the garbage collector to follow.
type address [18]byte

var broadcast = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// parseAddress reads IP or IP:PORT. Empty text is no address.
func parseAddress(text string) (a address, err error) {
	if text == "" {
		return a, nil
	}
	ip, err := netip.ParseAddr(text)
	if err != nil {
		both, err := netip.ParseAddrPort(text)
		if err != nil || both.Port() == 0 {
			return a, fmt.Errorf("address %.60q is not IP or IP:PORT, like 192.0.2.7 or [2001:db8::7]:443; rename the column if it holds something else", text)
		}
		ip = both.Addr()
		binary.BigEndian.PutUint16(a[16:], both.Port())
	}
	if ip = ip.Unmap(); ip.IsUnspecified() || ip.IsMulticast() || ip == broadcast || ip.Zone() != "" || ip.IsLinkLocalUnicast() {
		return a, fmt.Errorf("address %.60q is not that of one host, the same for every collector; leave it empty if the line has none", text)
	}
	*(*[16]byte)(a[:16]) = ip.As16()
	return a, nil
}

func (a address) ip() [16]byte { return [16]byte(a[:16]) }

func (a address) port() uint16 { return binary.BigEndian.Uint16(a[16:]) }

func (a address) String() string {
	ip := netip.AddrFrom16(a.ip()).Unmap()
	switch {
	case a == address{}:
		return ""
	case a.port() == 0:
		return ip.String()
	}
	return netip.AddrPortFrom(ip, a.port()).String()
}

// Address returns what the inventory lists for an issued line, or last did: IP, IP:PORT or nothing.
func (v *Inventory) Address(id uint32) string { return v.addresses.at(id).String() }

// probed returns where a line is probed. A displaced line is not.
func (v *Inventory) probed(id uint32) address {
	if _, displaced := v.TakenBy(id); displaced {
		return address{}
	}
	return v.addresses.at(id)
}

// Addresses returns where some lines are probed, or nil if none of them is.
func (v *Inventory) Addresses(ids []uint32) []string {
	return gather(ids, func(id uint32) string { return v.probed(id).String() })
}

// AddressesLost counts the active lines that were probed by an earlier inventory, and now are not.
func (v *Inventory) AddressesLost(before *Inventory) (lost int) {
	for id := range uint32(len(before.addresses)) {
		if before.probed(id) != (address{}) && v.Active(id) && v.probed(id) == (address{}) {
			lost++
		}
	}
	return lost
}
