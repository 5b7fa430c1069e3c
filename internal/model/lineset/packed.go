package lineset

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// A packed set is for storage, where scattered ids are worth a fifth less. It is
// a zero byte and a plain set, if that is shorter. Otherwise it is the byte k+1,
// the varints of its size and of its length in bytes, and a Rice code of the
// gaps, lowest bit first: for each, gap>>k zeros, a one, and the gap's low k bits.
// A set that is dense and scattered is a bitmap instead, which is quicker: see denseTag.

// AppendPacked encodes ids, which must be strictly ascending.
func AppendPacked(dst []byte, ids []uint32) []byte {
	if isDense(ids) {
		return appendDense(dst, ids)
	}
	plain := Append(append(dst, 0), ids)
	if len(plain)-len(dst) <= max(len(ids)/8, 4) {
		return plain
	}
	meanGap := uint64(ids[len(ids)-1]) / uint64(len(ids))
	k := bits.Len64(meanGap * 48 / 100) // The best for geometric gaps.
	code := riceCode(ids, k)
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{byte(k + 1)}, uint64(len(ids))), uint64(len(code)))
	if len(plain)-len(dst) <= len(header)+len(code) {
		return plain
	}
	return append(append(dst, header...), code...)
}

func riceCode(ids []uint32, k int) []byte {
	const word = 8
	code := make([]byte, (len(ids)*(k+1)+int(ids[len(ids)-1]>>k))/8+word)
	var at, next uint64
	for _, id := range ids {
		gap := uint64(id) - next
		at += gap >> k
		field := (gap&(1<<k-1)<<1 | 1) << (at % 8)
		binary.LittleEndian.PutUint64(code[at/8:], binary.LittleEndian.Uint64(code[at/8:])|field)
		at, next = at+uint64(k)+1, uint64(id)+1
	}
	return code[:(at+7)/8]
}

// rice is a packed set that is not plain.
type rice struct {
	k, size uint64
	code    []byte
}

func cutRice(data []byte) (r rice, rest []byte, err error) {
	if len(data) == 0 || data[0] > 32 {
		return r, nil, ErrMalformed
	}
	r.k = uint64(data[0] - 1)
	r.size, r.code, rest, err = cutCode(data)
	return r, rest, err
}

// cutCode splits what follows a set's first byte: its size, and a code of a given length.
func cutCode(data []byte) (size uint64, code, rest []byte, err error) {
	size, n := binary.Uvarint(data[1:])
	if n <= 0 {
		return 0, nil, nil, ErrMalformed
	}
	length, m := binary.Uvarint(data[1+n:])
	if m <= 0 || length > uint64(len(data)-1-n-m) || size > 8*length {
		return 0, nil, nil, ErrMalformed
	}
	rest = data[1+n+m:]
	return size, rest[:length], rest[length:], nil
}

// peek returns at least 57 bits from a position on, with zeros past the end.
func (r rice) peek(at uint64) uint64 {
	rest := r.code[min(at/8, uint64(len(r.code))):]
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		return binary.LittleEndian.Uint64(padded[:]) >> (at % 8)
	}
	return binary.LittleEndian.Uint64(rest) >> (at % 8)
}

// all yields each id and its position. It ends early if the code does.
func (r rice) all() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		var at, next uint64
		end := 8 * uint64(len(r.code))
		for i := 0; i < int(r.size) && at < end && next < 1<<32; {
			// After this many zeros, the one and the low bits still lie within a peek.
			const mostZeros = 24
			window := r.peek(at)
			zeros := uint64(bits.TrailingZeros64(window | 1<<mostZeros))
			if at, next = at+zeros, next+zeros<<r.k; zeros == mostZeros {
				continue
			}
			id := next + window>>(zeros+1)&(1<<r.k-1)
			if at += r.k + 1; at > end || !yield(i, id) {
				return
			}
			i, next = i+1, id+1
		}
	}
}

// DecodePacked is Decode for a packed set.
func DecodePacked(buf []uint32, data []byte, limit int) (ids []uint32, rest []byte, err error) {
	if len(data) > 0 && data[0] == 0 {
		return Decode(buf, data[1:], limit)
	}
	if len(data) > 0 && data[0] == denseTag {
		return decodeDense(buf, data, limit)
	}
	r, rest, err := cutRice(data)
	if err != nil || r.size > uint64(limit) {
		return nil, nil, ErrMalformed
	}
	ids = slices.Grow(buf[:0], int(r.size))
	for _, id := range r.all() {
		if id >= uint64(limit) {
			break
		}
		ids = append(ids, uint32(id))
	}
	if len(ids) != int(r.size) {
		return nil, nil, ErrMalformed
	}
	return ids, rest, nil
}

// FindPacked is Find for a packed set.
func FindPacked(data []byte, id uint32) (position, size int, rest []byte, err error) {
	if len(data) > 0 && data[0] == 0 {
		return Find(data[1:], id)
	}
	if len(data) > 0 && data[0] == denseTag {
		return findDense(data, id)
	}
	r, rest, err := cutRice(data)
	position = -1
	for i, member := range r.all() {
		if member == uint64(id) {
			position = i
		}
		if member >= uint64(id) {
			break
		}
	}
	return position, int(r.size), rest, err
}
