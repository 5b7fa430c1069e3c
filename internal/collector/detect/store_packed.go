package detect

import (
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
	// mostWords lets a byte be an index that needs no check.
	mostWords = 256
	// These compile only if a series is whole words, and not too many.
	_, _ = -(unsafe.Sizeof(series{}) % 8), mostWords - 1 - maskWords - seriesWords
)

// A packed series lacks only its selector. The nil one is a new series.
type packed []int64

// words gives a series' memory. The words of its two pointers must be neither kept nor written.
func (s *series) words() *[seriesWords]int64 { return (*[seriesWords]int64)(unsafe.Pointer(s)) }

// pack packs a series into a buffer, and leaves the series without its selector and its troubled times.
func (s *series) pack(buffer packed) packed {
	troubled := s.Reader.Troubled[max(len(s.Reader.Troubled)-mostTroubled, 0):]
	s.Selector, s.Reader.Troubled = "", nil
	buffer = slices.Grow(buffer[:0], mostWords)
	to, n := (*[mostWords]int64)(buffer[:mostWords]), uint8(maskWords)
	for part := range maskWords {
		var mask uint64
		take := func(word int64) {
			used := uint64(word|-word) & (1 << 63) // A branch would often be mispredicted.
			to[n], n, mask = word, n+uint8(used>>63), mask>>1|used
		}
		all := s.words()[64*part : min(64*part+64, seriesWords)]
		words := all
		for ; len(words) >= 4; words = words[4:] {
			if words[0]|words[1]|words[2]|words[3] == 0 {
				mask >>= 4
				continue
			}
			take(words[0])
			take(words[1])
			take(words[2])
			take(words[3])
		}
		for _, word := range words {
			take(word)
		}
		to[part] = int64(mask >> (64 - len(all)))
	}
	return append(buffer[:n], troubled...)
}

// unpack overwrites a series, whose troubled times are then valid until p changes.
func (p packed) unpack(s *series) {
	if *s = (series{}); len(p) == 0 {
		return
	}
	words, n := s.words(), int(maskWords)
	for part, mask := range p[:maskWords] {
		for ; mask != 0; mask, n = mask&(mask-1), n+1 {
			words[64*part+bits.TrailingZeros64(uint64(mask))] = p[n]
		}
	}
	if n < len(p) {
		s.Reader.Troubled = p[n:len(p):len(p)]
	}
}

// layout names the fields for peek. It is never written.
var layout series

type scalar interface {
	int64 | seconds | float64 | float32 | uint16 | bool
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
