package anchor

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// A line's anchors are written as their number, and then for each, in order:
//
//	uvarint  its metric's place in a table of names, from 1; or 0, a length byte and the name
//	uvarint  flags, which say what follows, and hold its kind and marks
//	4 bytes  its labels, if they are not those of the anchor before
//	4 bytes  its level, if it has a kind
//	1 byte   for each size that is not zero: see sizeCode
//
// That is 2 to 7 bytes for a link, and about 11 for a level.

const (
	// MaxSeries is how many anchors a line may have.
	MaxSeries = 1024
	// maxNames bounds a table of names. Any further name is written in full wherever it is used.
	maxNames = 1024
	maxName  = 255
)

// The flags, from the lowest bit. The usual ones fit in two bytes.
const (
	newLabels  = 1
	kindShift  = 1
	marksShift = 3
	sizesShift = marksShift + 6
	flagBits   = sizesShift + SizeCount
)

// ErrMalformed reports bytes that no encoder wrote.
var ErrMalformed = errors.New("malformed anchors")

// sizeCode is a size's logarithm, in quarters of an octave from 2^-24 to 2^40. Anything smaller is 0.
func sizeCode(size float32) byte {
	if !(size > 0) {
		return 0
	}
	return byte(min(max(math.Round(4*(math.Log2(float64(size))+24)), 0), 255))
}

var sizeOfCode = func() (sizes [256]float32) {
	for code := 1; code < len(sizes); code++ {
		sizes[code] = float32(math.Exp2(float64(code)/4 - 24))
	}
	return sizes
}()

// Names is a table of metrics' names, which only grows. Its zero value is empty.
type Names struct {
	list   []string
	places map[string]int
}

// Add takes in the names of some anchors, and reports whether the table has grown.
func (n *Names) Add(anchors []Anchor) (grown bool) {
	for i := range anchors {
		if name := anchors[i].Metric; n.places[name] == 0 && len(n.list) < maxNames {
			n.add(name)
			grown = true
		}
	}
	return grown
}

func (n *Names) add(name string) {
	if n.places == nil {
		n.places = map[string]int{}
	}
	n.list = append(n.list, name)
	n.places[name] = len(n.list)
}

// Encode returns the table as ReadNames reads it.
func (n *Names) Encode() []byte {
	data := binary.AppendUvarint(nil, uint64(len(n.list)))
	for _, name := range n.list {
		data = appendName(data, name)
	}
	return data
}

func appendName(data []byte, name string) []byte {
	return append(append(data, byte(len(name))), name...)
}

// ReadNames reads a table. No bytes are an empty one.
func ReadNames(data []byte) (*Names, error) {
	if len(data) == 0 {
		return new(Names), nil
	}
	r := reader{data: data}
	return r.names(), r.end()
}

// Append writes a line's anchors, which must be as Sort leaves them.
func (n *Names) Append(data []byte, anchors []Anchor) []byte {
	data = binary.AppendUvarint(data, uint64(len(anchors)))
	labels := uint32(0)
	for i := range anchors {
		a := &anchors[i]
		place := n.places[a.Metric]
		if data = binary.AppendUvarint(data, uint64(place)); place == 0 {
			data = appendName(data, a.Metric)
		}
		flags, rest := uint64(a.Kind)<<kindShift|uint64(a.Marks)<<marksShift, make([]byte, 0, 8+SizeCount)
		if a.Labels != labels {
			flags, rest, labels = flags|newLabels, binary.BigEndian.AppendUint32(rest, a.Labels), a.Labels
		}
		if a.Kind != NoLevel {
			rest = binary.BigEndian.AppendUint32(rest, math.Float32bits(a.Level))
		}
		for which, size := range a.Sizes {
			if code := sizeCode(size); code != 0 {
				flags, rest = flags|1<<(sizesShift+which), append(rest, code)
			}
		}
		data = append(binary.AppendUvarint(data, flags), rest...)
	}
	return data
}

// Read is the inverse of Append.
func (n *Names) Read(data []byte) ([]Anchor, error) { return n.ReadInto(nil, data) }

// ReadInto is Read that reuses an earlier result's memory.
func (n *Names) ReadInto(room []Anchor, data []byte) ([]Anchor, error) {
	r := reader{data: data, read: room[:0]}
	return r.anchors(n), r.end()
}

// A reader gives zeros after its first error.
type reader struct {
	data   []byte
	failed bool
	// read holds the anchors of the lines so far.
	read []Anchor
}

func (r *reader) fail() { r.data, r.failed = nil, true }

func (r *reader) end() error {
	if r.failed || len(r.data) > 0 {
		return ErrMalformed
	}
	return nil
}

func (r *reader) number(most uint64) uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 || value > most {
		r.fail()
		return 0
	}
	r.data = r.data[size:]
	return value
}

func (r *reader) bytes(size int) []byte {
	if size > len(r.data) {
		r.fail()
		return make([]byte, size)
	}
	taken := r.data[:size]
	r.data = r.data[size:]
	return taken
}

func (r *reader) name() string { return string(r.bytes(int(r.bytes(1)[0]))) }

func (r *reader) names() *Names {
	n := new(Names)
	for left := r.number(maxNames); left > 0 && !r.failed; left-- {
		n.add(r.name())
	}
	return n
}

func (r *reader) anchors(n *Names) []Anchor {
	before := len(r.read)
	r.read = append(r.read, make([]Anchor, int(r.number(uint64(min(MaxSeries, len(r.data)/2)))))...)
	anchors, labels := slices.Clip(r.read[before:]), uint32(0)
	for i := range anchors {
		a := &anchors[i]
		if place := r.number(uint64(len(n.list))); place > 0 {
			a.Metric = n.list[place-1]
		} else {
			a.Metric = r.name()
		}
		flags := r.number(1<<flagBits - 1)
		if flags&newLabels != 0 {
			labels = binary.BigEndian.Uint32(r.bytes(4))
		}
		a.Labels, a.Kind, a.Marks = labels, Kind(flags>>kindShift&3), Marks(flags&(1<<sizesShift-1)>>marksShift)
		if a.Kind != NoLevel {
			a.Level = math.Float32frombits(binary.BigEndian.Uint32(r.bytes(4)))
		}
		for which := range a.Sizes {
			if flags>>(sizesShift+which)&1 == 1 {
				a.Sizes[which] = sizeOfCode[r.bytes(1)[0]]
			}
		}
		if !(math.Abs(float64(a.Level)) <= math.MaxFloat32) || i > 0 && anchors[i-1].Compare(a.Key) >= 0 {
			r.fail()
		}
		if r.failed {
			return nil
		}
	}
	return anchors
}
