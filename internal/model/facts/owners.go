package facts

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
)

// Addresses are leased. When a line dies, its address goes to another, and the
// operator's records then show it on both. An answer from that address says
// nothing of the dead line. So the line that was given an address last owns it,
// and any other that lists it is displaced: it is not probed, and never reads as healthy.
//
// Lines that were given an address by the same change all own it, since nothing tells them apart.

// An Index finds the lines that claim an IP address. It follows one table through its amendments,
// and is not safe for concurrent use.
//
// Each such line is in one chain, chosen by a hash of the address. A link is a line's id plus one, and 0 ends a chain.
type Index struct {
	seed  maphash.Seed
	first []uint32 // by chain
	// next is by line. It is in blocks so that it grows without being copied.
	next [][]uint32
	size int
}

const linksPerBlock = 1 << 12

// NewIndex reads a whole table.
func NewIndex(t *Table) *Index {
	size := 0
	for range t.Pages() {
		size += pageLines
	}
	x := &Index{seed: maphash.MakeSeed(), first: make([]uint32, 1<<bits.Len(uint(size/4)))}
	// Each chain's head misses the processor's cache. In a tight loop, those misses overlap.
	batch := make([]entry, 0, 1024)
	for line, r := range t.rows {
		if len(batch) == cap(batch) {
			x.add(batch...)
			batch = batch[:0]
		}
		if r.competes() {
			batch = append(batch, entry{line, x.chain(r.address.ip())})
		}
	}
	x.add(batch...)
	return x
}

func (x *Index) chain(ip [16]byte) *uint32 {
	return &x.first[maphash.Comparable(x.seed, ip)&uint64(len(x.first)-1)]
}

func (x *Index) after(line uint32) *uint32 {
	for int(line/linksPerBlock) >= len(x.next) {
		x.next = append(x.next, make([]uint32, linksPerBlock))
	}
	return &x.next[line/linksPerBlock][line%linksPerBlock]
}

type entry struct {
	line  uint32
	chain *uint32
}

func (x *Index) add(entries ...entry) {
	for _, e := range entries {
		*x.after(e.line), *e.chain = *e.chain, e.line+1
	}
	x.size += len(entries)
}

// A move is a change in what a line claims. A zero address is none.
type move struct{ from, to Address }

// follow enters the moves that a draft has made, and settles who owns each address that they concern.
func (x *Index) follow(d *Draft, moves map[uint32]move) {
	concerned := make(map[[16]byte]bool, 2*len(moves))
	for _, m := range moves {
		concerned[m.from.ip()], concerned[m.to.ip()] = true, true
	}
	delete(concerned, [16]byte{})
	const longestChains = 8
	if x.size+len(moves) > longestChains*len(x.first) {
		d.open(noPage)
		*x = *NewIndex(&Table{pages: d.pages.List})
	} else {
		x.relink(concerned, moves)
	}
	for ip := range concerned {
		var claims []claim
		for link := *x.chain(ip); link != 0; link = *x.after(link - 1) {
			if r := d.row(link - 1); r.address.ip() == ip {
				claims = append(claims, claim{link - 1, r})
			}
		}
		d.settle(claims)
	}
}

// relink walks each address's chain once, however many of the lines behind one gateway move.
func (x *Index) relink(concerned map[[16]byte]bool, moves map[uint32]move) {
	for ip := range concerned {
		for link := x.chain(ip); *link != 0; {
			if _, moved := moves[*link-1]; moved {
				*link = *x.after(*link - 1)
				x.size--
			} else {
				link = x.after(*link - 1)
			}
		}
	}
	for line, m := range moves {
		if m.to != (Address{}) {
			x.add(entry{line, x.chain(m.to.ip())})
		}
	}
}

type claim struct {
	line uint32
	row
}

// settle compares all the claims to one IP address. Two different ports are
// two addresses, as behind a shared gateway. An address with no port covers them all.
func (d *Draft) settle(claims []claim) {
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(cmp.Compare(b.given, a.given), cmp.Compare(a.line, b.line)) })
	latest := map[uint16]claim{} // by port
	for _, c := range claims {
		port := c.address.port()
		if _, seen := latest[port]; !seen {
			latest[port] = c
		}
		owner := latest[port]
		if whole, listed := latest[0]; port == 0 {
			owner = claims[0]
		} else if listed && whole.given > owner.given {
			owner = whole
		}
		if c.takenBy = 0; owner.given > c.given {
			c.takenBy = owner.line + 1
		}
		d.set(c.line, c.row)
	}
}
