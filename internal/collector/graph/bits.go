package graph

import (
	"encoding/binary"
	"math/bits"
)

// A bitWriter packs numbers, most significant bit first.
type bitWriter struct {
	data []byte
	free int // bits of the last byte
}

func (w *bitWriter) put(x uint64, size int) {
	for size > 0 {
		if w.free == 0 {
			w.data, w.free = append(w.data, 0), 8
		}
		n := min(size, w.free)
		size, w.free = size-n, w.free-n
		w.data[len(w.data)-1] |= byte(x>>size) & (1<<n - 1) << w.free
	}
}

// putInt writes an exponential Golomb code: 0 takes one bit, ±1 three, ±3 five, and so on.
func (w *bitWriter) putInt(n int) {
	x := uint64(int64(n)<<1^int64(n)>>63) + 1
	w.put(x, 2*bits.Len64(x)-1)
}

// A bitReader reads what a bitWriter wrote. Past the end it reads zeros.
type bitReader struct {
	data []byte
	at   int // in bits
}

// peekBits is how many bits of peek's result are sure to be the data's.
const peekBits = 57

func (r *bitReader) peek() uint64 {
	var word [8]byte
	copy(word[:], r.data[min(r.at/8, len(r.data)):])
	return binary.BigEndian.Uint64(word[:]) << (r.at % 8)
}

func (r *bitReader) take(size int) uint64 {
	x := r.peek() >> (64 - size)
	r.at += size
	return x
}

func (r *bitReader) takeInt() int {
	x := r.take(min(2*bits.LeadingZeros64(r.peek())+1, peekBits)) - 1
	return int(x>>1) ^ -int(x&1)
}
