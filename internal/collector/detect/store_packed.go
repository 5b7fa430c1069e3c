package detect

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// A series has room for every kind of metric and for every stage of a fault, so most of a calm one is zero.
// At rest it is packed: a mask says which of its words are not zero, those follow, and last come its troubled times.
// That loses nothing, and a series pays for a field only while it uses it. No packed series leaves the process.

const (
	seriesWords = unsafe.Sizeof(series{}) / 8
	maskWords   = (seriesWords + 63) / 64
	// This compiles only if a series is whole words.
	_ = -(unsafe.Sizeof(series{}) % 8)
)

// A packed series lacks only its selector. The nil one is a new series.
type packed []int64

// words gives a series' memory. The words of its two pointers must be neither kept nor written.
func (s *series) words() *[seriesWords]int64 { return (*[seriesWords]int64)(unsafe.Pointer(s)) }

// A shape says which of a series' words are not zero.
type shape [maskWords]uint64

// strip takes a series' pointers away, so that its words can be packed. It returns its troubled times.
func (s *series) strip() (troubled []int64) {
	troubled = s.Reader.Troubled[max(len(s.Reader.Troubled)-mostTroubled, 0):]
	s.Selector, s.Reader.Troubled = "", nil
	return troubled
}

// sameAs reports whether two series would be packed alike. It spoils the other.
func (s *series) sameAs(other *series) bool {
	selector, troubled := s.Selector, s.Reader.Troubled
	same := slices.Equal(s.strip(), other.strip()) && *s.words() == *other.words()
	s.Selector, s.Reader.Troubled = selector, troubled
	return same
}

// find makes this the shape of a series that has been stripped, and returns how long that is when it is packed.
func (used *shape) find(s *series) (size int) {
	for part := range used {
		words, mask := s.words()[64*part:min(64*part+64, int(seriesWords))], uint64(0)
		for len(words)%8 != 0 {
			words, mask = words[:len(words)-1], shiftIn(mask, words[len(words)-1])
		}
		for at := len(words) - 8; at >= 0; at -= 8 {
			w := (*[8]int64)(words[at:])
			mask = shiftIn(shiftIn(shiftIn(shiftIn(mask, w[7]), w[6]), w[5]), w[4])
			mask = shiftIn(shiftIn(shiftIn(shiftIn(mask, w[3]), w[2]), w[1]), w[0])
		}
		used[part], size = mask, size+1+bits.OnesCount64(mask)
	}
	return size
}

// shiftIn appends a bit to a mask, which says whether a word is used. It does so by the carry, since a branch would often be mispredicted.
func shiftIn(mask uint64, word int64) uint64 {
	_, used := bits.Add64(uint64(word), math.MaxUint64, 0)
	mask, _ = bits.Add64(mask, mask, used)
	return mask
}

// fill makes p a series that has been stripped. It must have just the room for that.
func (p packed) fill(s *series, used *shape, troubled []int64) {
	rest := p[maskWords:]
	for part, mask := range used {
		p[part], rest = int64(mask), gather(rest, s.words()[64*part:], mask)
	}
	if len(troubled) > 0 {
		copy(rest, troubled)
	}
}

// gather begins a list with the words that a mask picks, and returns the rest of it. Inlined, its loop would run out of registers.
//
//go:noinline
func gather(list, words []int64, mask uint64) (rest []int64) {
	n := 0
	for ; mask != 0; mask, n = mask&(mask-1), n+1 {
		list[n] = words[bits.TrailingZeros64(mask)]
	}
	return list[n:]
}

// scatter is the inverse of gather.
//
//go:noinline
func scatter(list, words []int64, mask uint64) (rest []int64) {
	n := 0
	for ; mask != 0; mask, n = mask&(mask-1), n+1 {
		words[bits.TrailingZeros64(mask)] = list[n]
	}
	return list[n:]
}

// unpack overwrites a series, whose troubled times are then valid until p changes.
func (p packed) unpack(s *series) {
	s.strip()
	clear(s.words()[:])
	if len(p) == 0 {
		return
	}
	rest := p[maskWords:]
	for part, mask := range p[:maskWords] {
		rest = scatter(rest, s.words()[64*part:], uint64(mask))
	}
	if len(rest) > 0 {
		s.Reader.Troubled = slices.Clip(rest)
	}
}

// layout names the fields for peek. It is never written.
var layout series

type scalar interface {
	int64 | seconds | reach | float64 | float32 | uint16 | bool
}

// peek reads one field of a packed series, as in peek(p, &layout.Until).
func peek[T scalar](p packed, field *T) (value T) {
	if at := find(p, field); at != nil {
		return *at
	}
	return value
}

// find returns where a field is in a packed series, or nil if its whole word is zero.
func find[T scalar](p packed, field *T) *T {
	offset := uintptr(unsafe.Pointer(field)) - uintptr(unsafe.Pointer(&layout))
	part, bit := offset/8/64, uint64(1)<<(offset/8%64)
	if len(p) == 0 || uint64(p[part])&bit == 0 {
		return nil
	}
	n := int(maskWords) + bits.OnesCount64(uint64(p[part])&(bit-1))
	for _, mask := range p[:part] {
		n += bits.OnesCount64(uint64(mask))
	}
	return (*T)(unsafe.Add(unsafe.Pointer(&p[n]), offset%8))
}
