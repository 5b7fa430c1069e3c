package facts

import (
	"cmp"
	"hash/maphash"
	"iter"
	"maps"
	"math"
	"math/bits"
	"runtime"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Addresses are leased. When a line dies, its address goes to another, and the
// operator's records then show it on both. An answer from that address says
// nothing of the dead line. So the line that was given an address last owns it,
// and any other that lists it is displaced: it is not probed, and never reads as healthy.
//
// Lines that were given an address by the same change share it, since nothing tells them apart.
// Its silence is a fault of them all, but an answer vouches for none.
//
// Putting the address that a line has already changes nothing, since a feed may send all its records again. Only the
// times at which the leases began show that a line has been given its old address back. Where both lines state those, they decide.

// An Index finds the lines that claim an IP address. It follows one table through its amendments,
// and is not safe for concurrent use.
//
// Each such line is in one chain, chosen by a hash of the address. A link is a line's id plus one, and 0 ends a chain.
type Index struct {
	seed  maphash.Seed
	first []uint32 // by chain
	// The lines are in blocks so that the index grows without being copied.
	blocks []*block
	size   int
}

const blockLines = 1 << 12

type block struct {
	next [blockLines]uint32
	// tag is another byte of the hash. It spares reading the rows of nearly all other addresses in a chain.
	tag [blockLines]byte
}

// NewIndex reads a whole table.
func NewIndex(t *Table) *Index {
	size := 0
	for range t.Pages() {
		size += pageLines
	}
	x := emptyIndex(size)
	x.addLines(t, 0, math.MaxUint32)
	return x
}

func emptyIndex(lines int) *Index {
	return &Index{seed: maphash.MakeSeed(), first: make([]uint32, 1<<bits.Len(uint(lines/4)))}
}

// addLines enters those of the pages in [from, to).
func (x *Index) addLines(t *Table, from, to uint32) {
	// Each chain's head misses the processor's cache. In a tight loop, those misses overlap.
	batch := make([]entry, 0, 1024)
	for number := from / pageLines; t != nil && number < min(to/pageLines, uint32(t.pages.Len())); number++ {
		if len(batch)+pageLines > cap(batch) {
			x.add(batch...)
			batch = batch[:0]
		}
		for i, cell := range t.page(number).cells {
			if address := claimIn(cell); address != (Address{}) {
				batch = append(batch, entry{number*pageLines + i, x.slot(address.ip())})
			}
		}
	}
	x.add(batch...)
}

// A slot is where an IP address belongs.
type slot struct {
	chain *uint32
	tag   byte
}

func (x *Index) slot(ip [16]byte) slot {
	hash := maphash.Comparable(x.seed, ip)
	return slot{&x.first[hash&uint64(len(x.first)-1)], byte(hash >> 56)}
}

func (x *Index) after(line uint32) *uint32 { return &x.blocks[line/blockLines].next[line%blockLines] }

func (x *Index) tag(line uint32) *byte { return &x.blocks[line/blockLines].tag[line%blockLines] }

type entry struct {
	line uint32
	slot
}

func (x *Index) add(entries ...entry) {
	for _, e := range entries {
		for int(e.line/blockLines) >= len(x.blocks) {
			x.blocks = append(x.blocks, new(block))
		}
		*x.after(e.line), *x.tag(e.line), *e.chain = *e.chain, e.tag, e.line+1
	}
	x.size += len(entries)
}

// follow enters the ascending lines whose claims a draft has changed, and settles who owns each address that they left or took.
func (x *Index) follow(before *Table, d *Draft, moved []uint32) {
	d.open(noPage)
	// The draft's pages are read only until it is next written.
	was, now := before.Scanning(), (&Table{pages: d.pages}).Scanning()
	const longestChains, rowsPerWalk = 8, 16
	mayBeContested := func([16]byte) bool { return true }
	// Windows wait for this, and a walk of one chain takes as long as reading many rows in order.
	if x.size+len(moved) > longestChains*len(x.first) || rowsPerWalk*len(moved) > pageLines*d.pages.Len() {
		*x = *NewIndex(now)
		mayBeContested = x.contested(now)
	} else {
		x.relink(was, now, moved)
	}
	x.settle(d, func(yield func([16]byte) bool) {
		for _, line := range moved {
			for _, address := range [...]Address{was.row(line).claimed(), now.row(line).claimed()} {
				if address != (Address{}) && mayBeContested(address.ip()) && !yield(address.ip()) {
					return
				}
			}
		}
	})
}

// eachChain visits the slots of some IP addresses, in order. A visit returns true if a repeat of it would be costly, and then gets none.
//
// Nearly every link misses the processor's cache. So it first walks many chains side by side, where those misses overlap.
func (x *Index) eachChain(ips iter.Seq[[16]byte], visit func(ip [16]byte, at slot) (costly bool)) {
	batch, done := make([][16]byte, 0, chainsAtOnce), map[[16]byte]bool{}
	var slots [chainsAtOnce]slot
	var firsts [chainsAtOnce]uint32
	flush := func() {
		for i, ip := range batch {
			slots[i] = x.slot(ip)
		}
		for i := range batch {
			firsts[i] = *slots[i].chain
		}
		x.fetch(firsts[:len(batch)])
		for i, ip := range batch {
			if !done[ip] && visit(ip, slots[i]) {
				done[ip] = true
			}
		}
		batch = batch[:0]
	}
	for ip := range ips {
		if batch = append(batch, ip); len(batch) == chainsAtOnce {
			flush()
		}
	}
	flush()
}

// chainsAtOnce are walked side by side.
const chainsAtOnce = 128

// longChain is longer than chance makes nearly any.
const longChain = 16

// fetch reads the first links of some chains, one link of each at a time.
func (x *Index) fetch(firsts []uint32) {
	links := append(make([]uint32, 0, chainsAtOnce), firsts...)
	var tags byte
	for range longChain {
		links = slices.DeleteFunc(links, func(link uint32) bool { return link == 0 })
		for i, link := range links {
			links[i], tags = *x.after(link - 1), tags^*x.tag(link - 1)
		}
	}
	runtime.KeepAlive(tags)
}

// contested returns a test that every IP address passes for which settle could change a row, and few others.
func (x *Index) contested(t *Table) func(ip [16]byte) bool {
	size := min(32*(x.size+1), 1<<30)
	bit := func(ip [16]byte) uint32 { return uint32(maphash.Comparable(x.seed, ip) % uint64(size)) }
	claimed, contested := lineset.NewBitmap(size), lineset.NewBitmap(size)
	for _, r := range t.rows {
		if !r.competes() {
			continue
		}
		at := bit(r.address.ip())
		if claimed.Has(at) || r.standing != (standing{}) {
			contested.Add(at)
		}
		claimed.Add(at)
	}
	return func(ip [16]byte) bool { return contested.Has(bit(ip)) }
}

// MarkSharing marks the lines that share an address, at a revision. Every later amendment keeps those marks true.
// A cluster's first table has none, and nor has one of 0.5.0 or earlier.
func (t *Table) MarkSharing(x *Index, revision uint64) Amendment {
	d, concerned := newDraft(t), map[[16]byte]bool{}
	d.header.Revision, d.header.SharingMarked = revision, true
	for _, link := range x.first {
		var tagged [256]bool
		for ; link != 0; link = *x.after(link - 1) {
			if tag := *x.tag(link - 1); tagged[tag] {
				concerned[t.row(link-1).address.ip()] = true
			} else {
				tagged[tag] = true
			}
		}
	}
	x.settle(d, maps.Keys(concerned))
	t.markRetired(d)
	return d.amendment()
}

// markRetired marks the retired lines that had shared an IP address, so that they keep their claims if they return.
func (t *Table) markRetired(d *Draft) {
	// Lines share one if a single change gave it to them, or if each has a port.
	type group struct {
		ip     [16]byte
		given  uint64
		byPort bool
	}
	groups := func(r row) [2]group {
		both := [2]group{{ip: r.address.ip(), given: r.given}, {ip: r.address.ip(), byPort: true}}
		if r.address.port() == 0 {
			both[1] = both[0]
		}
		return both
	}
	retired := map[group][]uint32{}
	for line, r := range t.rows {
		if r.retired && r.address != (Address{}) {
			for _, g := range groups(r) {
				retired[g] = append(retired[g], line)
			}
		}
	}
	for other, r := range t.rows {
		for _, g := range groups(r) {
			if len(retired[g]) == 0 {
				continue
			}
			retired[g] = slices.DeleteFunc(retired[g], func(line uint32) bool {
				marked := d.row(line)
				marked.sharedIP = marked.sharedIP || line != other
				d.set(line, marked)
				return marked.sharedIP
			})
		}
	}
}

// settle works out who owns each of some IP addresses.
func (x *Index) settle(d *Draft, concerned iter.Seq[[16]byte]) {
	var claims []claim
	var outcomes []outcome
	x.eachChain(concerned, func(ip [16]byte, at slot) bool {
		links := 0
		claims = claims[:0]
		for link := *at.chain; link != 0; link, links = *x.after(link - 1), links+1 {
			if *x.tag(link - 1) != at.tag {
				continue
			}
			if r := d.row(link - 1); r.address.ip() == ip {
				claims = append(claims, claim{line: link - 1, row: r})
			}
		}
		if len(claims) > 1 || len(claims) == 1 && claims[0].standing != (standing{}) {
			outcomes = d.judge(outcomes, claims)
		}
		return len(claims) > 1 || links > longChain
	})
	slices.SortFunc(outcomes, func(a, b outcome) int { return cmp.Compare(a.line, b.line) }) // So each page is written once.
	for _, o := range outcomes {
		r := d.row(o.line)
		r.standing = o.standing
		d.set(o.line, r)
	}
}

// relink walks the chain of each address that was left once, however many of the lines behind one gateway move.
func (x *Index) relink(was, now *Table, moved []uint32) {
	left := func(yield func([16]byte) bool) {
		for _, line := range moved {
			if r := was.row(line); r.competes() && !yield(r.address.ip()) {
				return
			}
		}
	}
	leaves := func(line uint32) bool {
		if line < moved[0] || line > moved[len(moved)-1] {
			return false
		}
		_, found := slices.BinarySearch(moved, line)
		return found
	}
	x.eachChain(left, func(_ [16]byte, at slot) bool {
		links := 0
		for link := at.chain; *link != 0; links++ {
			if leaves(*link - 1) {
				*link = *x.after(*link - 1)
				x.size--
			} else {
				link = x.after(*link - 1)
			}
		}
		return links > longChain
	})
	entries := make([]entry, 0, len(moved))
	for _, line := range moved {
		if r := now.row(line); r.competes() {
			entries = append(entries, entry{line, x.slot(r.address.ip())})
		}
	}
	x.add(entries...)
}

// An outcome is a line's new standing.
type outcome struct {
	line uint32
	standing
}

type claim struct {
	line uint32
	row
	// rank is the revision from which the claim counts.
	rank uint64
	// lostTo is what its takenBy is to be.
	lostTo uint32
}

// compare is positive if the claim is the later one.
func (c claim) compare(other claim) int {
	return cmp.Or(cmp.Compare(c.rank, other.rank), cmp.Compare(c.since, other.since))
}

// sortClaims puts the latest first. A dated lease outranks all that began before it, whenever those were put.
func sortClaims(claims []claim) {
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(b.given, a.given)) })
	var dated uint64
	for i, c := range claims {
		if claims[i].rank = c.given; c.since != 0 {
			dated = max(dated, c.given)
			claims[i].rank = dated
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(b.compare(a), cmp.Compare(a.line, b.line)) })
}

// judge compares all the claims to one IP address, and appends the standings that change. Two different ports are
// two addresses, as behind a shared gateway, except to a ping. An address with no port covers them all.
func (d *Draft) judge(outcomes []outcome, claims []claim) []outcome {
	sortClaims(claims)
	latest := map[uint16]claim{} // by port
	ownersOf, owners := map[uint16]int{}, 0
	for i, c := range claims {
		port := c.address.port()
		if _, seen := latest[port]; !seen {
			latest[port] = c
		}
		owner := latest[port]
		if bare, claimed := latest[0]; port == 0 {
			owner = claims[0]
		} else if claimed && bare.compare(owner) > 0 {
			owner = bare
		}
		if claims[i].lostTo = owner.line + 1; owner.compare(c) == 0 {
			claims[i].lostTo = 0
			ownersOf[port]++
			owners++
		}
	}
	tied := len(claims) > 1 && claims[0].compare(claims[1]) == 0
	for i, c := range claims {
		rivals := owners
		if port := c.address.port(); port != 0 {
			rivals = ownersOf[port] + ownersOf[0]
		}
		s := standing{takenBy: c.lostTo}
		s.shared = d.header.SharingMarked && s.takenBy == 0 && rivals > 1
		s.sharedIP = d.header.SharingMarked && s.takenBy == 0 && !s.shared && (i > 0 || tied)
		if s != c.standing {
			outcomes = append(outcomes, outcome{c.line, s})
		}
	}
	return outcomes
}
