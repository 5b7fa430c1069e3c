// Package lineset orders, compares and encodes sets of line ids or positions.
//
// An encoded set is its size followed by its runs of consecutive ids. A run is the
// varint gap<<1|long, where gap counts the ids skipped since the last run; a
// long run is followed by its length less two. Scattered ids cost a byte or
// two each, and a storm or a flood a few bytes in all.
package lineset

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed reports bytes that are not a set of ids under the given limit.
var ErrMalformed = errors.New("malformed line set, or a line out of range")

// Append encodes ids, which must be strictly ascending.
func Append(dst []byte, ids []uint32) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ids)))
	next := uint64(0)
	for len(ids) > 0 {
		run := 1
		for run < len(ids) && ids[run] == ids[run-1]+1 {
			run++
		}
		gap := uint64(ids[0]) - next
		dst = appendRun(dst, gap, run)
		next += gap + uint64(run)
		ids = ids[run:]
	}
	return dst
}

func appendRun(dst []byte, gap uint64, run int) []byte {
	if run == 1 {
		return binary.AppendUvarint(dst, gap<<1)
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, gap<<1|1), uint64(run-2))
}

// Decode reads one set of ids below limit, reusing buf, and returns the bytes
// that follow it. It never allocates more than limit ids.
func Decode(buf []uint32, data []byte, limit int) (ids []uint32, rest []byte, err error) {
	end := uint64(limit)
	size, n := binary.Uvarint(data)
	if n <= 0 || size > end {
		return nil, nil, ErrMalformed
	}
	data = data[n:]
	ids = slices.Grow(buf[:0], int(size))[:size]
	next := uint64(0)
	for left := ids; len(left) > 0; {
		head, n := binary.Uvarint(data)
		if n <= 0 || head>>1 >= end {
			return nil, nil, ErrMalformed
		}
		data = data[n:]
		next += head >> 1
		run := uint64(1)
		if head&1 == 1 {
			extra, n := binary.Uvarint(data)
			if n <= 0 || extra > end {
				return nil, nil, ErrMalformed
			}
			data, run = data[n:], extra+2
		}
		if run > uint64(len(left)) || next+run > end {
			return nil, nil, ErrMalformed
		}
		countFrom(left[:run], uint32(next))
		left, next = left[run:], next+run
	}
	return ids, data, nil
}

// Skip returns the size of one set and the bytes that follow it, or nothing if it is cut short.
func Skip(data []byte) (size int, rest []byte) {
	next := func() (number uint64, ok bool) {
		number, n := binary.Uvarint(data)
		data = data[max(n, 0):]
		return number, n > 0 && number < 1<<30
	}
	total, ok := next()
	for skipped := uint64(0); ok && skipped < total; skipped++ {
		var head, extra uint64
		if head, ok = next(); ok && head&1 == 1 {
			extra, ok = next()
			skipped += extra + 1
		}
	}
	if !ok {
		return 0, nil
	}
	return int(total), data
}

// counting has the first ids. A storm's report is one run of its committee's positions, and copying that is far quicker than counting.
var counting = func() (ids [1 << 13]uint32) {
	for id := range ids {
		ids[id] = uint32(id)
	}
	return ids
}()

func countFrom(ids []uint32, id uint32) {
	if len(ids) > 16 && int(id)+len(ids) <= len(counting) {
		copy(ids, counting[id:])
		return
	}
	for ; len(ids) >= 8; ids, id = ids[8:], id+8 {
		ids[0], ids[1], ids[2], ids[3], ids[4], ids[5], ids[6], ids[7] = id, id+1, id+2, id+3, id+4, id+5, id+6, id+7
	}
	for i := range ids {
		ids[i] = id + uint32(i)
	}
}

// Xor returns the ids that are in exactly one of two ascending sets.
func Xor(a, b []uint32) []uint32 {
	var out []uint32
	if 2*min(len(a), len(b)) < max(len(a), len(b)) { // Then at least a third of them are.
		out = make([]uint32, 0, len(a)+len(b))
	}
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			out, a = append(out, a[0]), a[1:]
		case a[0] > b[0]:
			out, b = append(out, b[0]), b[1:]
		default:
			a, b = a[1:], b[1:]
		}
	}
	return append(append(out, a...), b...)
}

// Include adds ids to an ascending set that has none of them, in its own memory if there is room.
func Include(set, ids []uint32) []uint32 {
	old := len(set)
	set = append(set, ids...)
	for at := len(set) - 1; old > 0 && len(ids) > 0; at-- {
		if last := ids[len(ids)-1]; last > set[old-1] {
			set[at], ids = last, ids[:len(ids)-1]
		} else {
			set[at], old = set[old-1], old-1
		}
	}
	copy(set, ids) // Any that are left come before all of the set.
	return set
}

// Disjoint reports whether two ascending sets share no id.
func Disjoint(a, b []uint32) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			a = a[1:]
		case a[0] > b[0]:
			b = b[1:]
		default:
			return false
		}
	}
	return true
}

// Within reports whether every id of one ascending set is in another.
func Within(some, all []uint32) bool {
	for _, id := range all {
		if len(some) > 0 && some[0] == id {
			some = some[1:]
		}
	}
	return len(some) == 0
}

// Without returns the ids of one ascending set that are not in another.
func Without(ids, others []uint32) (left []uint32) {
	for i, id := range ids {
		for len(others) > 0 && others[0] < id {
			others = others[1:]
		}
		if len(others) == 0 || others[0] != id {
			if left == nil {
				left = make([]uint32, 0, len(ids)-i)
			}
			left = append(left, id)
		}
	}
	return left
}
