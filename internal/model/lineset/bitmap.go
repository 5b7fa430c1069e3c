package lineset

import "math/bits"

// Bitmap is a set of ids that come in any order. When a storm or an outage
// involves millions, it puts them in order far sooner than a sort.
type Bitmap []uint64

// NewBitmap returns an empty set with room for the ids below limit.
func NewBitmap(limit int) Bitmap { return make(Bitmap, (limit+63)/64) }

// Add puts ids in the set.
func (b Bitmap) Add(ids ...uint32) {
	for _, id := range ids {
		b[id/64] |= 1 << (id % 64)
	}
}

// AddRange adds the ids from one up to but not including another.
func (b Bitmap) AddRange(from, to uint32) {
	for ; from < to; from = from | 63 + 1 {
		b[from/64] |= rangeMask(from, to)
	}
}

// CountRange counts the ids from one up to but not including another.
func (b Bitmap) CountRange(from, to uint32) (count int) {
	for ; from < to; from = from | 63 + 1 {
		count += bits.OnesCount64(b[from/64] & rangeMask(from, to))
	}
	return count
}

// rangeMask has those ids of a range that are in the word of its first.
func rangeMask(from, to uint32) uint64 { return (1<<min(to-from, 64) - 1) << (from % 64) }

// Has reports whether an id is in the set. One beyond its room is not.
func (b Bitmap) Has(id uint32) bool { return int(id/64) < len(b) && b[id/64]&(1<<(id%64)) != 0 }

// IDs lists the set in ascending order.
func (b Bitmap) IDs() []uint32 {
	size := 0
	for _, word := range b {
		size += bits.OnesCount64(word)
	}
	ids := make([]uint32, 0, size)
	for i, word := range b {
		for ; word != 0; word &= word - 1 {
			ids = append(ids, uint32(64*i+bits.TrailingZeros64(word)))
		}
	}
	return ids
}

// Positions tells where each of a Bitmap's ids comes in ascending order.
type Positions struct {
	set    Bitmap
	before []uint32 // the ids in earlier words, and last the ids in all
}

// Positions indexes the set, which must not change afterwards.
func (b Bitmap) Positions() Positions {
	before := make([]uint32, len(b)+1)
	for i, word := range b {
		before[i+1] = before[i] + uint32(bits.OnesCount64(word))
	}
	return Positions{b, before}
}

// Len returns the size of the set.
func (p Positions) Len() int { return int(p.before[len(p.set)]) }

// Of returns how many of the set's ids are below id.
func (p Positions) Of(id uint32) int {
	return int(p.before[id/64]) + bits.OnesCount64(p.set[id/64]&(1<<(id%64)-1))
}
