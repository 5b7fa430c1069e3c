package facts

import (
	"bytes"
	"encoding/binary"
	"unsafe"
)

// pageLines is small because a change of one line stores its whole page again.
const pageLines = 64

// A page holds the rows of pageLines lines, the same in memory as on disk. So a table is loaded without being
// decoded, and its size does not depend on how often it has changed.
//
// It is the latest revision at which any of its lines was retargeted, and then a cell for each line, after its length.
// A cell is an encoded row, or empty. All numbers are varints. A page with only empty cells is empty.
type page string

func (p page) retargeted() uint64 {
	in := cursor{text: string(p)}
	return in.number()
}

func (p page) cells(yield func(uint32, string) bool) {
	in := cursor{text: string(p)}
	in.number()
	for i := uint32(0); in.text != "" && yield(i, in.counted()); i++ {
	}
}

// from returns the cells from one on.
func (p page) from(first uint32) cursor {
	in := cursor{text: string(p)}
	in.number()
	in.skip(first)
	return in
}

func (p page) cell(wanted uint32) string {
	in := p.from(wanted)
	return in.counted()
}

// A row is all that is kept of a line.
type row struct {
	address Address
	limit   PingLimit
	labels  labelList
	// given is the revision at which it got its address, and retargeted the last at which its Target changed.
	given, retargeted uint64
	standing
	// since is when its lease began.
	since Since
	// retired says that it owns no address. It keeps its Target, since it is watched for a few windows more.
	retired bool
	// shelf takes the place of a retired line's labels.
	shelf string
}

// A standing is how a line's claim to its address has fared. It is zero for the only owner.
type standing struct {
	// takenBy is the id of the line that owns its address, plus one, or 0 if it is not displaced.
	takenBy uint32
	// shared says that other lines own its address too. sharedIP says that a line with another port was given its IP address no earlier.
	shared, sharedIP bool
}

// give makes the line the only owner of an address, until that is settled.
func (r *row) give(address Address, revision uint64) {
	r.address, r.given, r.since = address, revision, 0
	r.standing = standing{}
}

// outdates reports whether a record is of a lease that began before the line's present one.
func (r row) outdates(since Since) bool { return since != 0 && since < r.since }

// redated reports whether a time is news about the line's lease.
func (r row) redated(since Since) bool {
	return since > r.since && r.address != Address{}
}

// competes reports whether the line lays claim to an address.
func (r row) competes() bool { return !r.retired && r.address != Address{} }

// claimed returns the address that it competes for, or zero.
func (r row) claimed() Address {
	if r.retired {
		return Address{}
	}
	return r.address
}

func (r row) target() Target {
	if r.takenBy != 0 {
		return Target{PingLimit: r.limit, Displaced: true}
	}
	return Target{Address: r.address, PingLimit: r.limit, Shared: r.shared, SharedIP: r.sharedIP, Since: r.since}
}

// A row's standing has retired in its lowest bit, then takenBy, and then these. With datedBit, since follows it.
const (
	sharedBit = 1 << (33 + iota)
	sharedIPBit
	datedBit
)

func (r row) encode() string {
	if r == (row{}) {
		return ""
	}
	standing := uint64(r.takenBy) << 1
	if r.retired {
		standing++
	}
	if r.shared {
		standing |= sharedBit
	}
	if r.sharedIP {
		standing |= sharedIPBit
	}
	if r.since != 0 {
		standing |= datedBit
	}
	cell := r.address.appendTo(make([]byte, 0, 128))
	for _, number := range [...]uint64{uint64(r.limit), r.given, r.retargeted, standing} {
		cell = binary.AppendUvarint(cell, number)
	}
	if r.since != 0 {
		cell = binary.AppendUvarint(cell, uint64(r.since))
	}
	return string(append(append(cell, r.labels...), r.shelf...))
}

func decodeRow(cell string) row {
	in := cursor{text: cell}
	r := row{address: in.address(), limit: PingLimit(in.number()), given: in.number(), retargeted: in.number()}
	standing := in.number()
	if r.sharedIP = standing&sharedIPBit != 0; standing&datedBit != 0 {
		r.since = Since(in.number())
	}
	r.takenBy, r.retired, r.labels = uint32(standing>>1), standing&1 != 0, labelList(in.text)
	if r.shared = standing&sharedBit != 0; r.retired {
		r.labels, r.shelf = "", in.text
	}
	return r
}

// claimIn is decodeRow(cell).claimed(), and several times quicker.
func claimIn(cell string) Address {
	in := cursor{text: cell}
	address, at := in.address(), 0
	for before := 3; before > 0 && at < len(in.text); at++ { // The standing is the fourth number.
		before -= int(^in.text[at] >> 7)
	}
	if at < len(in.text) && in.text[at]&1 != 0 {
		return Address{}
	}
	return address
}

// A labelList has, for each label, its name's number and then its value after its length.
type labelList string

func (l labelList) all(yield func(uint64, string) bool) {
	for in := (cursor{text: string(l)}); in.text != "" && yield(in.number(), in.counted()); {
	}
}

// ipv4Prefix is how every IPv4 address begins.
const ipv4Prefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff"

// appendTo writes an address after its length, which is 0, 4 or 16, and 2 more with a port.
func (a Address) appendTo(b []byte) []byte {
	short := bytes.TrimPrefix(a[:], []byte(ipv4Prefix))
	if a == (Address{}) {
		short = nil
	} else if a.port() == 0 {
		short = short[:len(short)-2]
	}
	return append(append(b, byte(len(short))), short...)
}

func appendCounted(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// A cursor reads encoded text. Once that has run short, it returns zeros.
type cursor struct {
	text  string
	short bool
}

func (c *cursor) number() uint64 {
	if c.text != "" && c.text[0] < 0x80 {
		number := c.text[0]
		c.text = c.text[1:]
		return uint64(number)
	}
	number, size := binary.Uvarint(unsafe.Slice(unsafe.StringData(c.text), len(c.text)))
	if size <= 0 {
		*c = cursor{short: true}
		return 0
	}
	c.text = c.text[size:]
	return number
}

func (c *cursor) counted() string {
	size := c.number()
	if size > uint64(len(c.text)) {
		*c = cursor{short: true}
		return ""
	}
	text := c.text[:size]
	c.text = c.text[size:]
	return text
}

func (c *cursor) skip(cells uint32) {
	for ; cells > 0 && c.text != ""; cells-- {
		if size := int(c.text[0]); size < min(0x80, len(c.text)) { // Nearly all are this short.
			c.text = c.text[1+size:]
		} else {
			c.counted()
		}
	}
}

func (c *cursor) address() (a Address) {
	short, at := c.counted(), 0
	if short != "" && len(short) < 16 {
		at = copy(a[:], ipv4Prefix)
	}
	copy(a[at:], short)
	return a
}
