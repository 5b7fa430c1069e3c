// Package varints reads the numbers and texts of a stored inventory, without trusting them.
package varints

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
)

// ErrMalformed is what End returns.
var ErrMalformed = errors.New("the inventory is malformed")

// Reader reads a body. After a failure it returns zeros.
type Reader struct {
	body *bufio.Reader
	// size is at least the body's.
	size   int
	failed bool
}

// NewReader takes a body, and a number that is at least its size.
func NewReader(body *bufio.Reader, size int) *Reader { return &Reader{body: body, size: size} }

// Fail marks the body as malformed, for what only the caller can check.
func (d *Reader) Fail() { d.failed = true }

// Failed reports whether anything so far was malformed.
func (d *Reader) Failed() bool { return d.failed }

// Number reads a value from 0 to limit.
func (d *Reader) Number(limit int) int {
	value, err := d.uvarint()
	if d.failed = d.failed || err != nil || value > uint64(limit); d.failed {
		return 0
	}
	return int(value)
}

// Count reads a number of items, each of which takes at least a byte.
func (d *Reader) Count() int { return d.Number(d.size) }

// Fill reads as many bytes as there is room for.
func (d *Reader) Fill(into []byte) {
	_, err := io.ReadFull(d.body, into)
	d.failed = d.failed || err != nil
}

// Take reads so many bytes.
func (d *Reader) Take(n int) []byte {
	if d.failed = d.failed || n > d.size; d.failed {
		return nil
	}
	taken := make([]byte, n)
	d.Fill(taken)
	return taken
}

// Borrow is Take, for bytes that are not used after the next read.
func (d *Reader) Borrow(n int) []byte {
	if d.failed || n > d.body.Buffered() {
		return d.Take(n)
	}
	borrowed, _ := d.body.Peek(n) // This reads nothing, so it cannot fail.
	d.Skip(n)
	return borrowed
}

// Text reads what AppendText wrote.
func (d *Reader) Text() string { return string(d.Take(d.Count())) }

// End fails unless all was well, and all has been read.
func (d *Reader) End() error {
	if _, end := d.body.ReadByte(); d.failed || !errors.Is(end, io.EOF) {
		return ErrMalformed
	}
	return nil
}

// uvarint is quick for the numbers of one byte, which most are.
func (d *Reader) uvarint() (uint64, error) {
	if first, err := d.body.ReadByte(); first < 0x80 {
		return uint64(first), err
	}
	_ = d.body.UnreadByte() // It has just been read.
	return binary.ReadUvarint(d.body)
}

// Step reads a value below limit, which is stored as a step from the last.
func (d *Reader) Step(last uint32, limit int) uint32 {
	folded, err := d.uvarint()
	value := int64(last) + unfold(folded)
	if d.failed = d.failed || err != nil || value < 0 || value >= int64(limit); d.failed {
		return 0
	}
	return uint32(value)
}

// unfold returns a number whose sign is stored in the lowest bit.
func unfold(folded uint64) int64 { return int64(folded>>1) ^ -int64(folded&1) }

// Numbers fills a list as calls of Number would, several times sooner. The limit must fit in 32 bits.
func (d *Reader) Numbers(into []uint32, limit int) {
	for rest := into; len(rest) > 0 && !d.failed; {
		if rest = rest[d.shortNumbers(rest):]; len(rest) > 0 {
			rest[0], rest = uint32(d.Number(math.MaxUint32)), rest[1:]
		}
	}
	if len(into) > 0 && int(slices.Max(into)) > limit {
		d.Fail()
	}
	if d.failed {
		clear(into)
	}
}

// shortNumbers reads numbers for as long as they are in the buffer and have two bytes at most. It returns how many.
func (d *Reader) shortNumbers(into []uint32) (count int) {
	buffered, _ := d.body.Peek(d.body.Buffered()) // This reads nothing, so it cannot fail.
	at := 0
	for ; count < len(into) && at+1 < len(buffered); count++ {
		first, second := uint32(buffered[at]), uint32(buffered[at+1])
		if first < 0x80 {
			into[count], at = first, at+1
		} else if second < 0x80 {
			into[count], at = first&0x7f|second<<7, at+2
		} else {
			break
		}
	}
	d.Skip(at)
	return count
}

// Steps fills a list as calls of Step would, several times sooner. The limit must fit in 31 bits.
func (d *Reader) Steps(into []uint32, last uint32, limit int) {
	d.Numbers(into, math.MaxUint32)
	value := int64(last)
	for i, folded := range into {
		if value += unfold(uint64(folded)); value < 0 || value >= int64(limit) {
			d.Fail()
		}
		into[i] = uint32(value)
	}
	if d.failed {
		clear(into)
	}
}

// Skip passes over so many bytes.
func (d *Reader) Skip(bytes int) {
	_, err := d.body.Discard(bytes)
	d.failed = d.failed || err != nil
}

// SkipTexts passes over so many texts.
func (d *Reader) SkipTexts(count int) {
	for range count {
		d.Skip(d.Count())
	}
}

// AppendText appends a text after its length.
func AppendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}
