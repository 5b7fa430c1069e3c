package lineset

import (
	"encoding/binary"
	"math"
	"sort"
)

// runsPerMark is how many runs Has reads at most.
const runsPerMark = 32

// Frozen is a set that stays encoded. A scattered id takes two bytes of it, and sixteen of a Set. A nil Frozen is empty.
type Frozen struct {
	encoded []byte
	size    int
	marks   []mark
}

// A mark lets a reader begin in the middle: the run at an offset counts its gap from the id next.
type mark struct{ next, offset uint32 }

// Freeze takes over what Append wrote, for ids below limit.
func Freeze(encoded []byte, limit int) (*Frozen, error) {
	size, offset := binary.Uvarint(encoded)
	if offset <= 0 || size > uint64(limit) {
		return nil, ErrMalformed
	}
	if size == 0 {
		return nil, nil
	}
	f := &Frozen{size: int(size)}
	for next, runs := uint64(0), 0; size > 0; runs++ {
		if runs%runsPerMark == 0 {
			f.marks = append(f.marks, mark{uint32(next), uint32(offset)})
		}
		gap, run, n := readRun(encoded[offset:], uint64(limit))
		next += gap + run
		if n <= 0 || run > size || next > uint64(limit) {
			return nil, ErrMalformed
		}
		offset, size = offset+n, size-run
	}
	f.encoded = encoded[:offset]
	return f, nil
}

// Encoded returns the bytes that it was made of. They must not be changed.
func (f *Frozen) Encoded() []byte {
	if f == nil {
		return Append(nil, nil)
	}
	return f.encoded
}

// Len returns the number of ids.
func (f *Frozen) Len() int {
	if f == nil {
		return 0
	}
	return f.size
}

// All yields the ids in order.
func (f *Frozen) All(yield func(uint32) bool) {
	if f == nil {
		return
	}
	for from, to := range f.runsFrom(f.marks[0]) {
		for id := from; id < to; id++ {
			if !yield(id) {
				return
			}
		}
	}
}

// Has reports whether an id is in the set.
func (f *Frozen) Has(id uint32) bool {
	if f == nil {
		return false
	}
	after := sort.Search(len(f.marks), func(i int) bool { return f.marks[i].next > id })
	for from, to := range f.runsFrom(f.marks[after-1]) {
		if id < to {
			return from <= id
		}
	}
	return false
}

// runsFrom yields each run as the ids [from, to).
func (f *Frozen) runsFrom(m mark) func(yield func(from, to uint32) bool) {
	return func(yield func(from, to uint32) bool) {
		for rest, next := f.encoded[m.offset:], m.next; len(rest) > 0; {
			gap, run, n := readRun(rest, math.MaxUint32)
			from := next + uint32(gap)
			rest, next = rest[n:], from+uint32(run)
			if !yield(from, next) {
				return
			}
		}
	}
}
