package lineset

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// DecodePackedSet is DecodePacked for a Set. It never lists the ids of a storm.
func DecodePackedSet(data []byte, limit int) (s Set, rest []byte, err error) {
	return s.AppendDecoded(data, limit)
}

// AppendDecoded is DecodePackedSet into the room of an empty set.
func (s Set) AppendDecoded(data []byte, limit int) (_ Set, rest []byte, err error) {
	switch {
	case len(data) > 0 && data[0] == 0:
		return s.appendPlain(data[1:], limit)
	case len(data) > 0 && data[0] == denseTag:
		bitmap, _, rest, err := cutDense(data, limit)
		s = slices.Grow(s, len(bitmap)/8)
		for at := range len(bitmap) / 8 {
			s.pushWord(uint32(at), binary.LittleEndian.Uint64(bitmap[8*at:]))
		}
		return s, rest, err
	}
	r, rest, err := cutRice(data)
	if err != nil || r.size > uint64(limit) {
		return nil, nil, ErrMalformed
	}
	s = slices.Grow(s, min(int(r.size), limit/64+1))
	left := r.size
	for _, id := range r.all() {
		if id >= uint64(limit) {
			break
		}
		s.Push(uint32(id))
		left--
	}
	if left > 0 {
		return nil, nil, ErrMalformed
	}
	return s, rest, nil
}

// AppendPacked encodes the set as the function of that name does. A storm's is encoded without being listed.
func (s Set) AppendPacked(dst []byte) []byte {
	if s.Len() > 2*s.Words() {
		return s.Bitmap().AppendPacked(dst)
	}
	return AppendPacked(dst, s.IDs())
}

// Indexed is a Set in which the id at any position is found at once.
type Indexed struct {
	set Set
	// before counts the ids in earlier blocks, and last those in all.
	before []uint32
	// starts has the block of every 64th id.
	starts []uint32
}

// Indexed indexes the set.
func (s Set) Indexed() Indexed {
	x := Indexed{set: s, before: make([]uint32, len(s)+1), starts: make([]uint32, 0, (s.Len()+63)/64)}
	for i, b := range s {
		x.before[i+1] = x.before[i] + uint32(bits.OnesCount64(b.ids))
		if 64*len(x.starts) < int(x.before[i+1]) {
			x.starts = append(x.starts, uint32(i))
		}
	}
	return x
}

// At returns the id that has so many below it.
func (x *Indexed) At(position int) uint32 {
	i := x.starts[position/64]
	for x.before[i+1] <= uint32(position) {
		i++
	}
	return 64*x.set[i].at + nthBit(x.set[i].ids, uint32(position)-x.before[i])
}

// nthBit returns the place of the set bit that has n below it.
func nthBit(word uint64, n uint32) (place uint32) {
	if word&(word+1) == 0 { // It has no gap.
		return n
	}
	for width := uint32(32); width > 0; width /= 2 {
		lower := uint32(bits.OnesCount64(word >> place & (1<<width - 1)))
		past := uint32(int32(lower-n-1) >> 31) // All ones if lower <= n. A branch would be mispredicted half the time.
		place, n = place+width&past, n-lower&past
	}
	return place
}
