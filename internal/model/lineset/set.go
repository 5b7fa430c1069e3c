package lineset

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"
)

// Set is a bitmap without its empty words. It is small both for a few ids and for a storm's
// millions, and is combined 64 ids at a time. Only Push changes a Set, so others may share memory.
type Set []block

// block holds the ids from 64*at on. A Set's blocks ascend, and none is empty.
type block struct {
	at  uint32
	ids uint64
}

// Mask gives the word of a bitmap that holds the ids from 64*at on.
type Mask func(at int) uint64

// Word is the bitmap's Mask.
func (b Bitmap) Word(at int) uint64 {
	if at >= len(b) {
		return 0
	}
	return b[at]
}

// SetOf returns the set of some ascending ids.
func SetOf(ids ...uint32) (s Set) {
	for _, id := range ids {
		s.Push(id)
	}
	return s
}

// Select returns the ids that a mask has, in the words that hold those below limit.
func Select(limit int, mask Mask) (s Set) {
	for at := range (limit + 63) / 64 {
		s.pushWord(uint32(at), mask(at))
	}
	return s
}

// Push adds an id that is above all others, to a Set that is still being built.
func (s *Set) Push(id uint32) { s.pushWord(id/64, 1<<(id%64)) }

func (s *Set) pushWord(at uint32, ids uint64) {
	if last := len(*s) - 1; last >= 0 && (*s)[last].at == at {
		(*s)[last].ids |= ids
	} else if ids != 0 {
		*s = append(*s, block{at, ids})
	}
}

// Len returns the number of ids.
func (s Set) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount64(b.ids)
	}
	return n
}

// First returns the least id of a set that is not empty.
func (s Set) First() uint32 { return 64*s[0].at + uint32(bits.TrailingZeros64(s[0].ids)) }

// Word is the set's Mask.
func (s Set) Word(at int) uint64 {
	i, found := slices.BinarySearchFunc(s, uint32(at), func(b block, at uint32) int { return cmp.Compare(b.at, at) })
	if !found {
		return 0
	}
	return s[i].ids
}

// Has reports whether an id is in the set.
func (s Set) Has(id uint32) bool { return s.Word(int(id/64))>>(id%64)&1 != 0 }

// All yields the ids in ascending order.
func (s Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, b := range s {
			for ids := b.ids; ids != 0; ids &= ids - 1 {
				if !yield(64*b.at + uint32(bits.TrailingZeros64(ids))) {
					return
				}
			}
		}
	}
}

// Ranges cuts the ids at each multiple of size, which is a multiple of 64. It yields each range that has
// some, with its start. Appending the pieces to each other gives the set again.
func (s Set) Ranges(size uint32) iter.Seq2[uint32, Set] {
	return func(yield func(uint32, Set) bool) {
		for rest := s; len(rest) > 0; {
			start := rest.First() / size * size
			end := sort.Search(len(rest), func(i int) bool { return 64*rest[i].at-start >= size })
			if !yield(start, rest[:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// IDs lists the set in ascending order.
func (s Set) IDs() []uint32 {
	if len(s) == 0 {
		return nil
	}
	return s.AppendIDs(make([]uint32, 0, s.Len()))
}

// AppendIDs appends the ids in ascending order.
func (s Set) AppendIDs(dst []uint32) []uint32 {
	for _, b := range s {
		for ids := b.ids; ids != 0; ids &= ids - 1 {
			dst = append(dst, 64*b.at+uint32(bits.TrailingZeros64(ids)))
		}
	}
	return dst
}

// In returns the ids that a mask has too.
func (s Set) In(mask Mask) (in Set) {
	for _, b := range s {
		in.pushWord(b.at, b.ids&mask(int(b.at)))
	}
	return in
}

// CountIn returns how many of the ids a mask has.
func (s Set) CountIn(mask Mask) (n int) {
	for _, b := range s {
		n += bits.OnesCount64(b.ids & mask(int(b.at)))
	}
	return n
}

// Where returns the ids that pass a test.
func (s Set) Where(test func(id uint32) bool) (passed Set) {
	for id := range s.All() {
		if test(id) {
			passed.Push(id)
		}
	}
	return passed
}

// Union returns the ids that are in either set.
func (s Set) Union(other Set) Set {
	if len(s) == 0 {
		return other
	}
	if len(other) == 0 {
		return s
	}
	both := make(Set, 0, max(len(s), len(other)))
	for len(s)+len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].at < s[0].at {
			s, other = other, s
		}
		both.pushWord(s[0].at, s[0].ids)
		s = s[1:]
	}
	return both
}

// Without returns the ids that are not in another set.
func (s Set) Without(other Set) (rest Set) {
	if len(other) == 0 {
		return s
	}
	if len(other) > 16*len(s) { // A small set need not walk through a storm's.
		return s.In(func(at int) uint64 { return ^other.Word(at) })
	}
	rest = slices.Grow(rest, max(0, len(s)-len(other)))
	for _, b := range s {
		for len(other) > 0 && other[0].at < b.at {
			other = other[1:]
		}
		if len(other) > 0 && other[0].at == b.at {
			b.ids &^= other[0].ids
		}
		rest.pushWord(b.at, b.ids)
	}
	return rest
}

// Words returns the length of a bitmap with room for its last id.
func (s Set) Words() int {
	if len(s) == 0 {
		return 0
	}
	return int(s[len(s)-1].at) + 1
}

// Bitmap returns the set as a bitmap with room for its last id.
func (s Set) Bitmap() Bitmap {
	if len(s) == 0 {
		return nil
	}
	b := make(Bitmap, s.Words())
	b.Include(s)
	return b
}

// Include adds a set's ids to the bitmap.
func (b Bitmap) Include(s Set) {
	for _, block := range s {
		b[block.at] |= block.ids
	}
}

// Exclude takes a set's ids out of the bitmap.
func (b Bitmap) Exclude(s Set) {
	for _, block := range s {
		b[block.at] &^= block.ids
	}
}

// Append encodes the set as the function of that name does.
func (s Set) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(s.Len()))
	var written, start, end uint64 // the end of the last run written, and the run that is still growing
	flush := func() {
		if end > start {
			dst, written = appendRun(dst, start-written, int(end-start)), end
		}
	}
	for _, b := range s {
		for b.ids != 0 {
			skipped := bits.TrailingZeros64(b.ids)
			run := bits.TrailingZeros64(^(b.ids >> skipped))
			if first := 64*uint64(b.at) + uint64(skipped); first != end {
				flush()
				start, end = first, first
			}
			end += uint64(run)
			b.ids &= ^uint64(0) << (skipped + run)
		}
	}
	flush()
	return dst
}

// DecodeSet is Decode for a Set.
func DecodeSet(data []byte, limit int) (s Set, rest []byte, err error) {
	return s.appendPlain(data, limit)
}

func (s Set) appendPlain(data []byte, limit int) (_ Set, rest []byte, err error) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(limit) {
		return nil, nil, ErrMalformed
	}
	s, rest = slices.Grow(s, int(size+63)/64), data[n:]
	for next := uint64(0); size > 0; {
		gap, run, n := readRun(rest, uint64(limit))
		if next += gap; n <= 0 || run > size || next+run > uint64(limit) {
			return nil, nil, ErrMalformed
		}
		rest, size = rest[n:], size-run
		for run > 0 {
			some := min(run, 64-next%64)
			s.pushWord(uint32(next/64), (1<<some-1)<<(next%64))
			next, run = next+some, run-some
		}
	}
	return s, rest, nil
}

// readRun is the inverse of appendRun. It returns the bytes read, or 0 if they are no run within limit.
func readRun(data []byte, limit uint64) (gap, run uint64, n int) {
	head, n := binary.Uvarint(data)
	if n <= 0 || head>>1 >= limit {
		return 0, 0, 0
	}
	if head&1 == 0 {
		return head >> 1, 1, n
	}
	extra, more := binary.Uvarint(data[n:])
	if more <= 0 || extra > limit {
		return 0, 0, 0
	}
	return head >> 1, extra + 2, n + more
}
