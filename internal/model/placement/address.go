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

func (a address) String() string {
	ip, port := netip.AddrFrom16([16]byte(a[:16])).Unmap(), binary.BigEndian.Uint16(a[16:])
	switch {
	case a == address{}:
		return ""
	case port == 0:
		return ip.String()
	}
	return netip.AddrPortFrom(ip, port).String()
}

func (v *Inventory) address(id uint32) address {
	if int(id) >= len(v.addresses) {
		return address{}
	}
	return v.addresses[id]
}

func (v *Inventory) setAddress(id uint32, a address) {
	if a == v.address(id) {
		return
	}
	if short := int(id) + 1 - len(v.addresses); short > 0 {
		v.addresses = append(v.addresses, make([]address, short)...)
	}
	v.addresses[id] = a
}

// Address returns where an issued line is probed, or last was: IP, IP:PORT or nothing.
func (v *Inventory) Address(id uint32) string { return v.address(id).String() }

// Addresses returns those of some lines, or nil if none of them has one.
func (v *Inventory) Addresses(ids []uint32) (all []string) {
	for i, id := range ids {
		if a := v.address(id); a != (address{}) {
			if all == nil {
				all = make([]string, len(ids))
			}
			all[i] = a.String()
		}
	}
	return all
}

// AddressesLost counts the active lines that had an address in an earlier inventory, and now have none.
func (v *Inventory) AddressesLost(before *Inventory) (lost int) {
	for id, a := range before.addresses {
		if a != (address{}) && v.Active(uint32(id)) && v.address(uint32(id)) == (address{}) {
			lost++
		}
	}
	return lost
}
