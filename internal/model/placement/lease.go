package placement

import (
	"maps"
	"slices"
)

// Addresses are leased. When a line dies, its address goes to another, and the
// operator's records then show it on both. An answer from that address says
// nothing of the dead line. So the line that was given an address last owns it,
// and any other that lists it is displaced: it is not probed, and never reads as healthy.
//
// Lines that were given an address by the same change all own it, since nothing tells them apart.

// A lease orders the lines that list one IP address: a higher one was given it
// later. Only lines that compete have one. Any other counts as 0.
type lease uint32

// follow works out the leases of a new inventory. earlier lists the inventories that it replaces, the latest first.
func (v *Inventory) follow(earlier ...*Inventory) {
	var newest lease
	for _, before := range earlier {
		for _, l := range before.leases {
			newest = max(newest, l)
		}
	}
	v.leases = map[uint32]lease{}
	for id := range uint32(len(v.addresses)) {
		if !v.active[id] || v.addresses[id] == (address{}) {
			continue
		}
		if before, was := v.lastSeen(id, earlier); before == nil || before.addresses.at(was) != v.addresses[id] {
			v.leases[id] = newest + 1
		} else if l := before.leases[was]; l != 0 {
			v.leases[id] = l
		}
	}
	for _, lines := range v.competitors() {
		if !slices.ContainsFunc(lines, func(id uint32) bool { return v.leases[id] != v.leases[lines[0]] }) {
			for _, id := range lines {
				delete(v.leases, id)
			}
		}
	}
	v.leases = maps.Collect(maps.All(v.leases)) // A map keeps the room of what was deleted.
}

// lastSeen returns the first of some inventories in which a line is active, and its id there.
// Ids may differ, since a line that is only staged gets its id anew with each change.
func (v *Inventory) lastSeen(id uint32, earlier []*Inventory) (*Inventory, uint32) {
	for _, before := range earlier {
		if before.Active(id) && before.Name(id) == v.Name(id) {
			return before, id
		}
		if was, known := before.Lookup(v.Name(id)); known && before.Active(was) {
			return before, was
		}
	}
	return nil, 0
}

// competitors returns the active lines of each IP address that has a lease.
func (v *Inventory) competitors() map[[16]byte][]uint32 {
	byIP := map[[16]byte][]uint32{}
	if len(v.leases) == 0 {
		return byIP
	}
	for id := range v.leases {
		byIP[v.addresses.at(id).ip()] = nil
	}
	for id, a := range v.addresses {
		if lines, leased := byIP[a.ip()]; leased && v.active[id] {
			byIP[a.ip()] = append(lines, uint32(id))
		}
	}
	return byIP
}

// findDisplaced compares the lines of each IP address. Two different ports are
// two addresses, as behind a shared gateway. An address with no port covers them all.
func (v *Inventory) findDisplaced() {
	v.takenBy = map[uint32]uint32{}
	for _, lines := range v.competitors() {
		slices.SortStableFunc(lines, func(a, b uint32) int { return int(v.leases[b]) - int(v.leases[a]) })
		latest := map[uint16]uint32{} // by port
		for _, id := range lines {
			port := v.addresses[id].port()
			if _, seen := latest[port]; !seen {
				latest[port] = id
			}
			owner := latest[port]
			if whole, listed := latest[0]; port == 0 {
				owner = lines[0]
			} else if listed && v.leases[whole] > v.leases[owner] {
				owner = whole
			}
			if v.leases[owner] > v.leases[id] {
				v.takenBy[id] = owner
			}
		}
	}
}

// TakenBy returns the line that was given a line's address after it, if there is one.
func (v *Inventory) TakenBy(id uint32) (owner uint32, displaced bool) {
	v.takenOnce.Do(v.findDisplaced)
	owner, displaced = v.takenBy[id]
	return owner, displaced
}

// Displaced lists the lines whose addresses other lines have taken, ascending.
func (v *Inventory) Displaced() []uint32 {
	v.takenOnce.Do(v.findDisplaced)
	return slices.Sorted(maps.Keys(v.takenBy))
}
