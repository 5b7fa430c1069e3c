package lineset

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// denseTag starts a packed set that is a bitmap. The varints of its size and of its
// length in bytes follow, and then bit id%8 of byte id/8 for each id. The length is a multiple of 8.
const denseTag = 255

// dense reports whether a bitmap is the best form for a set: an eighth of the
// ids up to the last are in it, and its runs would take more room. breaks counts the gaps between them.
func dense(size, last int, breaks func() int) bool {
	const few = 1024
	return size >= few && last/8 <= size && 2*breaks() > last/8
}

func isDense(ids []uint32) bool {
	return len(ids) > 0 && dense(len(ids), int(ids[len(ids)-1]), func() (breaks int) {
		for i, id := range ids[1:] {
			breaks += int(min(id-ids[i]-1, 1))
		}
		return breaks
	})
}

func appendDenseHeader(dst []byte, size, length int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(dst, denseTag), uint64(size)), uint64(length))
}

func appendDense(dst []byte, ids []uint32) []byte {
	length := 8 * (int(ids[len(ids)-1])/64 + 1)
	dst = appendDenseHeader(dst, len(ids), length)
	dst = append(dst, make([]byte, length)...)
	bitmap, word, at := dst[len(dst)-length:], uint64(0), uint32(0)
	for _, id := range ids {
		if id/64 != at {
			binary.LittleEndian.PutUint64(bitmap[8*at:], word)
			word, at = 0, id/64
		}
		word |= 1 << (id % 64)
	}
	binary.LittleEndian.PutUint64(bitmap[8*at:], word)
	return dst
}

func countBits(bitmap []byte) (n int) {
	for ; len(bitmap) >= 8; bitmap = bitmap[8:] {
		n += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap))
	}
	return n
}

// cutDense checks a dense set of ids below limit, and returns its bitmap.
func cutDense(data []byte, limit int) (bitmap []byte, size int, rest []byte, _ error) {
	count, bitmap, rest, err := cutCode(data)
	if err != nil || len(bitmap)%8 != 0 || len(bitmap) > 1<<29 || count > uint64(limit) || countBits(bitmap) != int(count) {
		return nil, 0, nil, ErrMalformed
	}
	if used := bytes.TrimRight(bitmap, "\x00"); len(used) > 0 && 8*(len(used)-1)+bits.Len8(used[len(used)-1]) > limit {
		return nil, 0, nil, ErrMalformed
	}
	return bitmap, int(count), rest, nil
}

func decodeDense(buf []uint32, data []byte, limit int) (ids []uint32, rest []byte, err error) {
	bitmap, size, rest, err := cutDense(data, limit)
	if err != nil {
		return nil, nil, err
	}
	ids, n := slices.Grow(buf[:0], size)[:size], 0
	for at := 0; at < len(bitmap); at += 8 {
		for word := binary.LittleEndian.Uint64(bitmap[at:]); word != 0; word &= word - 1 {
			ids[n] = uint32(8*at + bits.TrailingZeros64(word))
			n++
		}
	}
	return ids, rest, nil
}

func findDense(data []byte, id uint32) (position, size int, rest []byte, err error) {
	total, bitmap, rest, err := cutCode(data)
	at := int(id / 64 * 8)
	if err != nil || at+8 > len(bitmap) {
		return -1, int(total), rest, err
	}
	word := binary.LittleEndian.Uint64(bitmap[at:])
	if word>>(id%64)&1 == 0 {
		return -1, int(total), rest, nil
	}
	if position = countBits(bitmap[:at]) + bits.OnesCount64(word&(1<<(id%64)-1)); position >= int(total) {
		return -1, 0, nil, ErrMalformed
	}
	return position, int(total), rest, nil
}
