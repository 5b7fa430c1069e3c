package lineset

import (
	"encoding/binary"
	"math/bits"
)

// AppendPacked encodes the set as the function of that name does. A storm's is encoded without being listed.
func (b Bitmap) AppendPacked(dst []byte) []byte {
	for len(b) > 0 && b[len(b)-1] == 0 {
		b = b[:len(b)-1]
	}
	var size, runs int
	var carry uint64
	for _, word := range b {
		size, runs, carry = size+bits.OnesCount64(word), runs+bits.OnesCount64(word&^(word<<1|carry)), word>>63
	}
	const longestRun = 2 * binary.MaxVarintLen32
	switch {
	case size > 0 && dense(size, 64*len(b)-1-bits.LeadingZeros64(b[len(b)-1]), func() int { return runs - 1 }):
		dst = appendDenseHeader(dst, size, 8*len(b))
		for _, word := range b {
			dst = binary.LittleEndian.AppendUint64(dst, word)
		}
		return dst
	case (runs+1)*longestRun > size/8: // A Rice code may be shorter.
		return AppendPacked(dst, b.IDs())
	}
	dst = binary.AppendUvarint(append(dst, 0), uint64(size))
	for end := 0; runs > 0; runs-- {
		start := b.next(end, 0)
		gap := start - end
		end = b.next(start, ^uint64(0))
		dst = appendRun(dst, uint64(gap), end-start)
	}
	return dst
}

// next returns the first id from one on that is in the set or, if flip is all ones, that is not.
func (b Bitmap) next(from int, flip uint64) int {
	for ; from/64 < len(b); from = from/64*64 + 64 {
		if word := (b[from/64] ^ flip) >> (from % 64); word != 0 {
			return from + bits.TrailingZeros64(word)
		}
	}
	return 64 * len(b)
}
